package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class Utf8StatesTest {
  /** The bytes on each side of every limit in the standard's table. */
  private static final byte[] EDGES =
      HexFormat.of().parseHex("007f808f909fa0bfc0c1c2dfe0e1ecedeeeff0f1f3f4f5ff");

  @Test
  void everyRunOfFourEdgeBytesIsValidExactlyIfTheJdkKeepsIt() {
    SplittableRandom random = new SplittableRandom(1);
    int valid = 0;
    for (int run = 0; run < Math.pow(EDGES.length, 4); run++) {
      byte[] bytes = new byte[16 + random.nextInt(12)];
      int ascii = random.nextInt(12);
      Arrays.fill(bytes, (byte) 0x80);
      Arrays.fill(bytes, 1, 1 + ascii, (byte) 'a');
      for (int i = 0, rest = run; i < 4; i++, rest /= EDGES.length) {
        bytes[1 + ascii + i] = EDGES[rest % EDGES.length];
      }
      for (int length = ascii; length <= ascii + 4; length++) {
        byte[] text = Arrays.copyOfRange(bytes, 1, 1 + length);
        boolean isKept = Arrays.equals(new String(text, UTF_8).getBytes(UTF_8), text);
        if (Utf8.isValid(bytes, 1, length) != isKept) {
          throw new AssertionError(HexFormat.of().formatHex(text));
        }
        valid += isKept && length == ascii + 4 ? 1 : 0;
      }
    }

    assertThat(valid).isGreaterThan(1_000);
  }
}
