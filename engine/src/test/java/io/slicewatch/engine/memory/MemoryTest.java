package io.slicewatch.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryTest {
  @Test
  void aCopyOfAnyLengthTouchesNothingBesideItsTarget() {
    try (Slabs slabs = new Slabs()) {
      long from = slabs.address(slabs.allocate());
      long to = from + 300;
      byte[] ones = new byte[200];
      Arrays.fill(ones, (byte) 1);
      Memory.write(from, ones, 0, ones.length);
      for (int length = 0; length <= 150; length++) {
        Memory.zero(to, 200);

        Memory.copy(from + 16, to + 16, length);

        byte[] expected = new byte[200];
        Arrays.fill(expected, 16, 16 + length, (byte) 1);
        assertThat(Memory.matches(to, expected, 0, 200)).as("length %d", length).isTrue();
      }
    }
  }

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
