package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class KeysTest {
  private static final String[] ALPHABETS = {
    "0123456789",
    "0123456789abcdef",
    "09afAF-",
    "abcXYZ_-09",
    "a:/ @`gG",
    "aé日😀\u007f\u0080\u07ff\u0800"
  };

  private final Random random = new Random(1);

  @Test
  void commonKeysAreShort() {
    assertThat(Keys.pack("123e4567-e89b-12d3-a456-426614174000")).hasSize(17);
    assertThat(Keys.pack("123E4567-E89B-12D3-A456-426614174000")).hasSize(17);
    assertThat(Keys.pack("4bf92f3577b34da6a3ce929d0e0e4736")).hasSize(17);
    assertThat(Keys.pack("acct_1A2b3C4d5E6f7G")).hasSize(16);
    assertThat(Keys.pack("042")).hasSize(3).isNotEqualTo(Keys.pack("42"));
  }

  @Test
  void refusesWhatIsNoKey() {
    byte[] target = new byte[Keys.MAX_PACKED_BYTES];
    assertThat(Keys.pack("x".repeat(512), target, 0)).isEqualTo(514);
    for (String bad : new String[] {"", "x".repeat(513), "é".repeat(257), "a\ud800"}) {
      assertThat(Keys.pack(bad, target, 0)).isEqualTo(-1);
    }
    assertThat(Keys.pack(new byte[] {(byte) 0xC0, (byte) 0x80}, 0, 2, target, 0)).isEqualTo(-1);
  }

  @Test
  void everyKeyComesBackAndPacksAlikeFromTextAndBytes() {
    for (int i = 0; i < 50_000; i++) {
      String key = randomKey();
      byte[] packed = Keys.pack(key);
      byte[] utf8 = key.getBytes(UTF_8);
      byte[] fromBytes = new byte[utf8.length + 2];
      int end = Keys.pack(utf8, 0, utf8.length, fromBytes, 0);
      assertThat(Arrays.copyOf(fromBytes, end)).isEqualTo(packed);
      assertThat(Keys.unpack(packed, 0)).isEqualTo(key);
      assertThat(Keys.validate(packed, 0, packed.length)).isEqualTo(packed.length);
      assertThat(Keys.validate(packed, 0, packed.length - 1)).isEqualTo(-1);
    }
  }

  @Test
  void bytesThatValidateAreTheOnlyFormOfTheirKey() {
    for (int i = 0; i < 200_000; i++) {
      byte[] bytes = Arrays.copyOf(Keys.pack(randomKey()), Keys.MAX_PACKED_BYTES);
      bytes[random.nextInt(4)] = (byte) random.nextInt();
      int length = Keys.validate(bytes, 0, bytes.length);
      if (length > 0) {
        assertThat(Keys.pack(Keys.unpack(bytes, 0))).isEqualTo(Arrays.copyOf(bytes, length));
      }
    }
  }

  @Test
  void aUuidInTheSixBitFormIsNotCanonical() {
    byte[] text = "123e4567-e89b-12d3-a456-426614174000".getBytes(UTF_8);
    byte[] word = new byte[28];
    word[0] = 36;
    KeySymbols.pack(text, 0, 36, 6, word, 1);
    assertThat(Keys.validate(word, 0, word.length)).isEqualTo(-1);
  }

  private String randomKey() {
    int[] alphabet = ALPHABETS[random.nextInt(ALPHABETS.length)].codePoints().toArray();
    StringBuilder key = new StringBuilder();
    if (random.nextInt(3) == 0) {
      String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
      key.append(random.nextBoolean() ? uuid : uuid.toUpperCase(Locale.ROOT));
      if (random.nextBoolean()) {
        key.setCharAt(random.nextInt(36), (char) random.nextInt(128));
      }
      return key.toString();
    }
    for (int n = 1 + random.nextInt(random.nextBoolean() ? 5 : 128); n > 0; n--) {
      key.appendCodePoint(alphabet[random.nextInt(alphabet.length)]);
    }
    return key.toString();
  }
}
