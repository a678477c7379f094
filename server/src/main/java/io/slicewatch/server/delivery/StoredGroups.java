package io.slicewatch.server.delivery;

import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A destination's grouped alerts, kept in the verdict log for its next courier as deflated JSON. */
final class StoredGroups {
  /** With the most destinations, the log's 2 MiB of values still has room for their cursors. */
  private static final int MAX_BYTES = 8 << 10;

  private final VerdictLog log;
  private final String key;

  StoredGroups(VerdictLog log, String destination) {
    this.log = log;
    this.key = key(destination);
  }

  static String key(String destination) {
    return "grouped-alerts/" + destination;
  }

  List<GroupedAlert> read() {
    byte[] value = log.get(key);
    if (value == null) {
      return List.of();
    }
    InflaterInputStream json = new InflaterInputStream(new ByteArrayInputStream(value));
    return List.of(Answer.JSON.readValue(json, GroupedAlert[].class));
  }

  /** Stores as many of the last groups as fit. Returns false if the log cannot be reached. */
  boolean write(List<GroupedAlert> groups) {
    List<GroupedAlert> kept = groups;
    byte[] value = deflated(kept);
    while (value.length > MAX_BYTES) {
      kept = kept.subList(kept.size() / 4 + 1, kept.size());
      value = deflated(kept);
    }
    try {
      log.put(key, kept.isEmpty() ? null : value);
      return true;
    } catch (HttpFailure unavailable) {
      return false;
    }
  }

  private static byte[] deflated(List<GroupedAlert> groups) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Answer.JSON.writeValue(new DeflaterOutputStream(bytes), groups);
    return bytes.toByteArray();
  }
}
