package io.slicewatch.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryTest {
  @Test
  void valuesOfEveryLengthAreCopiedWholeAndDifferInAnyByte() {
    try (Slabs slabs = new Slabs()) {
      long address = slabs.address(slabs.allocate()) + 3;
      for (int length = 0; length <= 100; length++) {
        byte[] value = new byte[length];
        new SplittableRandom(length).nextBytes(value);
        Memory.zero(address, 200);
        Memory.write(address, value, 0, length);
        byte[] read = new byte[length + 1];
        Memory.read(address, read, 0, length);

        assertThat(read).isEqualTo(Arrays.copyOf(value, length + 1));
        assertThat(Memory.getLong(address + length)).isZero();
        assertThat(Memory.matches(address, value, 0, length)).isTrue();
        for (int i = 0; i < length; i++) {
          byte[] other = value.clone();
          other[i] ^= 1;
          assertThat(Memory.matches(address, other, 0, length)).isFalse();
        }
      }
    }
  }
}
