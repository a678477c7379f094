package io.slicewatch.server.delivery;

import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A destination's alerts of violations, kept in the verdict log for its next courier as deflated
 * JSON.
 */
final class StoredAlerts {
  /** With the most destinations, the log's values still have room for their cursors. */
  private static final int MAX_BYTES = 8 << 10;

  /**
   * What may be firing, oldest first.
   *
   * @param singles the last 24 bits of the IDs of violations that have alerts of their own
   * @param over the last 64 bits of those whose alerts were ended. Null below the fourth level
   */
  record Contents(List<GroupedAlert> groups, List<Integer> singles, @Nullable List<Long> over) {}

  private final VerdictLog log;
  private final String key;

  StoredAlerts(VerdictLog log, String destination) {
    this.log = log;
    this.key = key(destination);
  }

  static String key(String destination) {
    return "fired-alerts/" + destination;
  }

  Contents read() {
    byte[] value = log.get(key);
    if (value == null) {
      return new Contents(List.of(), List.of(), null);
    }
    InflaterInputStream json = new InflaterInputStream(new ByteArrayInputStream(value));
    return Answer.JSON.readValue(json, Contents.class);
  }

  /**
   * Stores as many of the newest as fit, or nothing if there is no group and none is over. Returns
   * false if the log cannot be reached.
   */
  boolean write(Contents all) {
    Contents kept = all;
    byte[] value = deflated(kept);
    while (value.length > MAX_BYTES) {
      kept =
          kept.over == null || kept.over.isEmpty()
              ? new Contents(withoutOldest(kept.groups), withoutOldest(kept.singles), null)
              : new Contents(kept.groups, kept.singles, withoutOldest(kept.over));
      value = deflated(kept);
    }
    try {
      log.put(key, all.groups.isEmpty() && all.over == null ? null : value);
      return true;
    } catch (HttpFailure unavailable) {
      return false;
    }
  }

  private static <T> List<T> withoutOldest(List<T> all) {
    return all.subList(Math.ceilDiv(all.size(), 4), all.size());
  }

  private static byte[] deflated(Contents contents) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Answer.JSON.writeValue(new DeflaterOutputStream(bytes), contents);
    return bytes.toByteArray();
  }
}
