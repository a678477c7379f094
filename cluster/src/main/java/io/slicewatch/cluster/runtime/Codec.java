package io.slicewatch.cluster.runtime;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Turns records into CBOR and back, for messages and for small stored state.
 *
 * <p>Components travel by name, and unknown ones are skipped, so adding a component is compatible.
 * A message's class name is its type on the wire, so renaming one is a change of format. Whoever
 * frames or stores the bytes adds the version and the checksum.
 */
public final class Codec {
  private static final String PACKAGE = "io.slicewatch.cluster.";
  private static final Map<String, Class<? extends Message>> TYPES = new ConcurrentHashMap<>();
  private static final CBORMapper CBOR =
      CBORMapper.builder()
          .changeDefaultVisibility(
              visible -> visible.withVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    return CBOR.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, bytes.length, type);
  }

  public static <T> T decode(byte[] bytes, int offset, int length, Class<T> type) {
    return CBOR.readValue(bytes, offset, length, type);
  }

  /** The name under which a message travels. */
  public static String typeName(Message message) {
    return message.getClass().getName().substring(PACKAGE.length());
  }

  /** The message class with this name, or null if this version has none. */
  public static @Nullable Class<? extends Message> messageType(String typeName) {
    return TYPES.computeIfAbsent(typeName, Codec::load);
  }

  private static @Nullable Class<? extends Message> load(String typeName) {
    try {
      return Class.forName(PACKAGE + typeName, false, Codec.class.getClassLoader())
          .asSubclass(Message.class);
    } catch (ClassNotFoundException | ClassCastException notAMessage) {
      return null;
    }
  }
}
