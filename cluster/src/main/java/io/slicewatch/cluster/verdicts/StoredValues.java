package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.verdicts.VerdictMessage.Put;
import io.slicewatch.cluster.verdicts.VerdictMessage.Value;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The small values that live in the verdict log, such as how far a webhook has been delivered. */
final class StoredValues {
  private static final String EXPIRED_KEY = "verdicts/expired-end";
  private static final byte FORMAT = 2;
  private static final int MAX_KEY_CHARS = 256;
  private static final int MAX_VALUE_BYTES = 64 << 10;
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  private final TreeMap<String, byte[]> values = new TreeMap<>();

  static boolean isPut(byte[] entry) {
    return entry[0] == FORMAT;
  }

  static byte[] entryFor(Put put) {
    byte[] encoded = Codec.encode(put);
    return ByteBuffer.allocate(1 + encoded.length).put(FORMAT).put(encoded).array();
  }

  /** The entry which says that the verdicts below an offset have expired, trimmed or not. */
  static byte[] entryForExpiry(long end) {
    return entryFor(new Put(EXPIRED_KEY, ByteBuffer.allocate(Long.BYTES).putLong(end).array()));
  }

  long expiredEnd() {
    byte[] value = values.get(EXPIRED_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Why a value cannot be stored, if it cannot. */
  Optional<String> refusal(Put put) {
    byte[] value = put.value();
    if (put.key().length() > MAX_KEY_CHARS || (value != null && value.length > MAX_VALUE_BYTES)) {
      return Optional.of("a key has at most 256 characters, and a value at most 64 KiB");
    }
    long otherBytes =
        values.entrySet().stream()
            .filter(other -> !other.getKey().equals(put.key()))
            .mapToLong(other -> (long) other.getKey().length() + other.getValue().length)
            .sum();
    return value != null && otherBytes + value.length > MAX_TOTAL_BYTES
        ? Optional.of("the stored values would exceed 4 MiB in all")
        : Optional.empty();
  }

  void apply(byte[] entry) {
    Put put = Codec.decode(entry, 1, entry.length - 1, Put.class);
    values.compute(put.key(), (_, _) -> put.value());
  }

  Value get(String key) {
    return new Value(key, values.get(key));
  }

  Map<String, byte[]> all() {
    return values;
  }
}
