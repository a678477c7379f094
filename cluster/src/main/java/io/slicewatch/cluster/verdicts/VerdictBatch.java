package io.slicewatch.cluster.verdicts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Walks a batch of verdicts, which is what shards publish and what the log stores.
 *
 * <p>A batch is a format byte and then, for each verdict, its ID (16 bytes), its time (8), the
 * length of its binary form (4) and that form. So the log removes repeats without decoding any.
 */
public final class VerdictBatch {
  static final byte FORMAT = 1;

  private static final int HEADER_BYTES = 28;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private int start;
  private int end = 1;

  public VerdictBatch(byte[] bytes) {
    if (bytes[0] != FORMAT) {
      throw new IllegalArgumentException("unknown format of a verdict batch: " + bytes[0]);
    }
    this.bytes = bytes;
  }

  /** Tells a batch from the other entries of the verdict log. */
  static boolean isBatch(byte[] entry) {
    return entry[0] == FORMAT;
  }

  /** Moves to the next verdict, or returns false if there is none. */
  public boolean next() {
    if (end == bytes.length) {
      return false;
    }
    start = end;
    end = offset() + length();
    return true;
  }

  public long idHigh() {
    return (long) LONG.get(bytes, start);
  }

  public long idLow() {
    return (long) LONG.get(bytes, start + 8);
  }

  public long timeNs() {
    return (long) LONG.get(bytes, start + 16);
  }

  /** Where the verdict's binary form starts in the batch. */
  public int offset() {
    return start + HEADER_BYTES;
  }

  public int length() {
    return (int) INT.get(bytes, start + 24);
  }

  /** Collects verdicts into a batch. */
  static final class Builder {
    private byte[] bytes = new byte[512];
    private int size = 1;

    void add(long idHigh, long idLow, long timeNs, byte[] from, int offset, int length) {
      int end = size + HEADER_BYTES + length;
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
      }
      LONG.set(bytes, size, idHigh);
      LONG.set(bytes, size + 8, idLow);
      LONG.set(bytes, size + 16, timeNs);
      INT.set(bytes, size + 24, length);
      System.arraycopy(from, offset, bytes, size + HEADER_BYTES, length);
      size = end;
    }

    void addCurrent(VerdictBatch from) {
      add(from.idHigh(), from.idLow(), from.timeNs(), from.bytes, from.offset(), from.length());
    }

    boolean isEmpty() {
      return size == 1;
    }

    int sizeBytes() {
      return size;
    }

    /** Returns the batch, and starts an empty one. */
    byte[] take() {
      byte[] batch = Arrays.copyOf(bytes, size);
      batch[0] = FORMAT;
      size = 1;
      return batch;
    }
  }
}
