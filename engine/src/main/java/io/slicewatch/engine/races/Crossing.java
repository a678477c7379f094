package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What {@link Margins} remembers of the sums that took one binding over a threshold.
 *
 * @param latestNs the last of them had happened by then
 * @param slack how far each variable may be off, since a failure did not add what a sum would have
 * @param refused fingerprints of the last few that failed and changed nothing
 */
record Crossing(long latestNs, long[] slack, List<Long> refused) {
  private static final int MOST_REFUSED = 16;

  /** The memory of a binding that has had no such failure. */
  static Crossing none(int variables) {
    return new Crossing(Long.MIN_VALUE, new long[variables], List.of());
  }

  boolean hasSlack() {
    return Arrays.stream(slack).anyMatch(amount -> amount != 0);
  }

  Crossing withoutSlack() {
    return new Crossing(latestNs, new long[slack.length], refused);
  }

  Crossing alsoAt(long timeNs) {
    return new Crossing(Math.max(latestNs, timeNs), slack, refused);
  }

  Crossing widenedBy(long[] amounts) {
    long[] wider = new long[slack.length];
    Arrays.setAll(
        wider, i -> (long) Math.min((double) slack[i] + Math.abs((double) amounts[i]), 0x1p61));
    return new Crossing(latestNs, wider, refused);
  }

  Crossing refusing(long fingerprint) {
    List<Long> more = new ArrayList<>(refused);
    more.add(fingerprint);
    return new Crossing(
        latestNs, slack, more.subList(Math.max(0, more.size() - MOST_REFUSED), more.size()));
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter(64);
    out.writeLong(latestNs);
    out.writeVarint(slack.length);
    Arrays.stream(slack).forEach(out::writeVarint);
    out.writeAll(refused, (fingerprint, to) -> to.writeLong(fingerprint));
    return out.toArray();
  }

  static Crossing fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    long latestNs = in.readLong();
    long[] slack = new long[in.readCount()];
    Arrays.setAll(slack, _ -> in.readVarint());
    return new Crossing(latestNs, slack, in.readAll(ByteReader::readLong));
  }
}
