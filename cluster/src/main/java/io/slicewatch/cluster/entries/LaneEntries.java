package io.slicewatch.cluster.entries;

/** Reads the committed entries of one lane, from its trim point on. */
public interface LaneEntries {
  void read(byte[] entry, LaneRecords visitor);
}
