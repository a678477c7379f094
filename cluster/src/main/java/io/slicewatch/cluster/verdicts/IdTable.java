package io.slicewatch.cluster.verdicts;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** One page of an {@link IdIndex} in memory: a set of its keys, of fixed size. */
final class IdTable {
  private static final int SLOTS = 1 << 13;
  private static final int KEY_BYTES = 2 * Long.BYTES;
  private static final int SAMPLE = 65;

  static final int MAX_KEYS = SLOTS / 4 * 3;
  static final int MEMORY_BYTES = SLOTS * KEY_BYTES;
  static final int MAX_STORED_BYTES = Integer.BYTES + MAX_KEYS * KEY_BYTES;

  /** A verdict's time, and 64 bits of its ID that are never 0. */
  record IdKey(long timeNs, long hash) implements Comparable<IdKey> {
    static final IdKey LEAST = new IdKey(Long.MIN_VALUE, Long.MIN_VALUE);

    static IdKey of(VerdictBatch verdict) {
      return of(verdict.timeNs(), verdict.idHigh(), verdict.idLow());
    }

    static IdKey of(long timeNs, long idHigh, long idLow) {
      long hash = idHigh * 0x9E3779B97F4A7C15L + idLow;
      return new IdKey(timeNs, hash == 0 ? 1 : hash ^ (hash >>> 32));
    }

    @Override
    public int compareTo(IdKey other) {
      return timeNs == other.timeNs
          ? Long.compare(hash, other.hash)
          : Long.compare(timeNs, other.timeNs);
    }
  }

  /** A hash and then a time in each slot. */
  private final long[] slots = new long[2 * SLOTS];

  private int size;

  /** Adds what {@link #toBytes} wrote, or returns false if that has been damaged. */
  boolean addAll(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (bytes.length % KEY_BYTES != Integer.BYTES || in.getInt() != checksum(bytes)) {
      return false;
    }
    while (in.hasRemaining()) {
      add(in.getLong(), in.getLong());
    }
    return true;
  }

  void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }

  /** Returns false if the key was there already. The table must not be full. */
  boolean add(long hash, long timeNs) {
    int mask = slots.length - 1;
    for (int at = ((int) hash << 1) & mask; ; at = (at + 2) & mask) {
      if (slots[at] == 0) {
        slots[at] = hash;
        slots[at + 1] = timeNs;
        size++;
        return true;
      } else if (slots[at] == hash && slots[at + 1] == timeNs) {
        return false;
      }
    }
  }

  boolean isFull() {
    return size == MAX_KEYS;
  }

  /** A key near the middle. Slots are chosen by hash, so the first few are a fair sample. */
  IdKey median() {
    List<IdKey> sample = new ArrayList<>();
    for (int at = 0; sample.size() < Math.min(size, SAMPLE); at += 2) {
      if (slots[at] != 0) {
        sample.add(new IdKey(slots[at + 1], slots[at]));
      }
    }
    sample.sort(null);
    return sample.get(sample.size() / 2);
  }

  /** Copies the keys below a border to one table, and the others to another. */
  void divide(IdKey border, IdTable lower, IdTable upper) {
    for (int at = 0; at < slots.length; at += 2) {
      if (slots[at] != 0) {
        boolean isLower = new IdKey(slots[at + 1], slots[at]).compareTo(border) < 0;
        (isLower ? lower : upper).add(slots[at], slots[at + 1]);
      }
    }
  }

  byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + size * KEY_BYTES).position(Integer.BYTES);
    for (int at = 0; at < slots.length; at += 2) {
      if (slots[at] != 0) {
        out.putLong(slots[at]).putLong(slots[at + 1]);
      }
    }
    return out.putInt(0, checksum(out.array())).array();
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
