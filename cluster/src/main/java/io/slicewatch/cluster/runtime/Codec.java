package io.slicewatch.cluster.runtime;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.cbor.CBORWriteFeature;

/**
 * Turns records into CBOR and back, for messages and for small stored state.
 *
 * <p>Components travel by name, and unknown ones are skipped, so adding a component is compatible.
 * Whoever frames or stores the bytes adds the version and the checksum.
 */
public final class Codec {
  private static final int MOST_PLAIN_BYTES = 4 << 20;

  /** How gzip starts, and no record in CBOR does. */
  private static final byte GZIP = 0x1f;

  /** Half of a surrogate pair is written as U+FFFD, so that no text is fatal to its sender. */
  private static final CBORMapper CBOR =
      CBORMapper.builder()
          .changeDefaultVisibility(
              visible -> visible.withVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(CBORWriteFeature.LENIENT_UTF_ENCODING)
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    return CBOR.writeValueAsBytes(value);
  }

  /** Encodes a record for {@link #unpack}, and compresses it if it might not fit in a message. */
  public static byte[] pack(Object value) {
    byte[] plain = encode(value);
    if (plain.length <= MOST_PLAIN_BYTES) {
      return plain;
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** Reads what {@link #pack} or {@link #encode} gave. */
  public static <T> T unpack(byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || bytes[0] != GZIP) {
      return decode(bytes, type);
    }
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return CBOR.readValue(in, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, bytes.length, type);
  }

  public static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    return CBOR.readValue(bytes, offset, length, type);
  }
}
