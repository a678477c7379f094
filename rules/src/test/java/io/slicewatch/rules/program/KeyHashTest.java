package io.slicewatch.rules.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyHashTest {
  @Test
  void agreesWithTheLibraryAtEveryLengthAndSeed() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      Program program = Program.of(List.of(), round == 0 ? 0 : random.nextLong());
      KeyHash hash = program.keyHash();
      for (int length = 1; length <= 40; length++) {
        int at = random.nextInt(3);
        byte[] bytes = new byte[at + length];
        random.nextBytes(bytes);
        assertThat(hash.of(bytes, at, length))
            .isEqualTo(program.keyHasher().hashBytesToLong(bytes, at, length));
      }
    }
  }
}
