package io.slicewatch.emitter.spool;

import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import io.slicewatch.wire.WireException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The sender's side of a spool: it numbers the records, and frees their chunks once they are
 * acknowledged.
 *
 * <p>While writers live, a cursor stops at a record that is still being written. In a dead
 * process's spool it skips such a record, whose {@code emit} never returned.
 */
public final class SpoolReader {
  private final Spool spool;
  private final ByteBuffer buffer;
  private final boolean writersAreDead;
  private final int headerBytes;

  /** The chunks in use that have been seen so far, oldest first. */
  private final List<Integer> chain = new ArrayList<>();

  /** How many chunks came before the chain's first. */
  private long freedChunks;

  private final Cursor acknowledged = new Cursor();

  /**
   * Starts at the first record that was never acknowledged.
   *
   * @throws WireException if the spool is damaged
   */
  public SpoolReader(Spool spool, boolean writersAreDead) {
    this.spool = spool;
    this.buffer = spool.buffer;
    this.writersAreDead = writersAreDead;
    this.headerBytes = spool.hasOrigins() ? Records.HEADER_BYTES : Records.V1_HEADER_BYTES;
    chain.add(requireChunk(spool.headChunk(), 0));
    acknowledged.enter(0);
    acknowledged.sequence = spool.headSequence();
    acknowledged.firstInChunk = acknowledged.sequence;
    if (!acknowledged.skipTo(spool.acknowledgedSequence())) {
      throw new WireException("the spool lacks records that it counts as acknowledged");
    }
  }

  /** Returns the cursor at the first unacknowledged record. Call {@link #free} after moving it. */
  public Cursor acknowledged() {
    return acknowledged;
  }

  /** Returns a new cursor at the first unacknowledged record. */
  public Cursor cursor() {
    Cursor cursor = new Cursor();
    cursor.moveTo(acknowledged);
    return cursor;
  }

  /** Records what is acknowledged, and hands over the chunks that lie wholly before it. */
  public void free(IntConsumer release) {
    spool.setAcknowledgedSequence(acknowledged.sequence);
    acknowledged.hasRecord();
    List<Integer> done = chain.subList(0, (int) (acknowledged.ordinal - freedChunks));
    if (!done.isEmpty()) {
      spool.setHead(chain.get(done.size()), acknowledged.firstInChunk);
      done.forEach(release::accept);
      freedChunks = acknowledged.ordinal;
      done.clear();
    }
  }

  /** Returns the position that a cursor has once it is past all that has been claimed so far. */
  public long tailPosition() {
    long tail = spool.tail();
    extendChain(tail);
    return position(freedChunks + chain.size() - 1, TailWord.offset(tail));
  }

  /** Returns whether events have been dropped that no record covers yet. */
  public boolean isBlind() {
    return TailWord.has(spool.tail(), TailWord.BLIND);
  }

  private long position(long ordinal, int offset) {
    int chunkBytes = spool.layout().chunkBytes();
    return ordinal * chunkBytes + (offset > spool.chunkLimit() ? chunkBytes : offset);
  }

  private void extendChain(long tail) {
    int last = chain.get(chain.size() - 1);
    if (TailWord.chunk(tail) == last) {
      return;
    }
    // They are added at once, so that a lack of memory leaves the chain as it was.
    Deque<Integer> newer = new ArrayDeque<>();
    for (int chunk = TailWord.chunk(tail); chunk != last; ) {
      newer.addFirst(requireChunk(chunk, chain.size() + newer.size()));
      chunk = buffer.getInt(spool.chunkAddress(chunk));
    }
    chain.addAll(newer);
  }

  private int requireChunk(int chunk, int others) {
    int chunks = spool.layout().totalChunks();
    if (chunk < 0 || chunk >= chunks || others >= chunks) {
      throw new WireException("the spool's chain of chunks is broken");
    }
    return chunk;
  }

  /** A place in the ring, and a view of the record there once {@link #hasRecord} is true. */
  public final class Cursor {
    private long ordinal;
    private int chunkAddress;
    private int offset;
    private long sequence;
    private long firstInChunk;
    private int length;

    private Cursor() {}

    /** Moves up to the next whole record, if there is one, and returns whether there is. */
    public boolean hasRecord() {
      while (offset <= spool.chunkLimit() || enterNextChunk()) {
        length = AtomicWords.getInt(buffer, at());
        if (length == Records.END_OF_CHUNK) {
          offset = spool.layout().chunkBytes();
        } else if (Math.abs(length) > spool.chunkLimit() - offset
            || (length > 0 && length < headerBytes)) {
          throw new WireException("the spool holds a damaged record");
        } else if (length > 0) {
          return true;
        } else if (writersAreDead) {
          offset += Math.max(Long.BYTES, Records.align(-length));
        } else {
          return false;
        }
      }
      return false;
    }

    private boolean enterNextChunk() {
      if (ordinal + 1 == freedChunks + chain.size()) {
        extendChain(spool.tail());
      }
      if (ordinal + 1 == freedChunks + chain.size()) {
        return false;
      }
      enter(ordinal + 1);
      firstInChunk = sequence;
      return true;
    }

    private void enter(long chunkOrdinal) {
      ordinal = chunkOrdinal;
      chunkAddress = spool.chunkAddress(chain.get((int) (ordinal - freedChunks)));
      offset = Spool.FIRST_RECORD;
    }

    /** Moves past the current record. */
    public void advance() {
      offset += Records.align(length);
      sequence++;
    }

    /** Moves forward to a sequence number, and returns false if the records end before it. */
    public boolean skipTo(long target) {
      while (sequence < target && hasRecord()) {
        advance();
      }
      return sequence >= target;
    }

    public void moveTo(Cursor other) {
      ordinal = other.ordinal;
      chunkAddress = other.chunkAddress;
      offset = other.offset;
      sequence = other.sequence;
      firstInChunk = other.firstInChunk;
    }

    /** Returns whether nothing has been claimed or dropped beyond this cursor. */
    public boolean isAtTail() {
      long tail = spool.tail();
      extendChain(tail);
      long end = SpoolReader.this.position(freedChunks + chain.size() - 1, TailWord.offset(tail));
      return position() >= end && !TailWord.has(tail, TailWord.BLIND);
    }

    /** Returns a count of bytes that only grows along the ring. */
    public long position() {
      return SpoolReader.this.position(ordinal, offset);
    }

    public long sequence() {
      return sequence;
    }

    /** Returns one of the kinds in {@link Records}. */
    public int kind() {
      return Records.kind(shape());
    }

    public int schemaIndex() {
      return Records.schemaIndex(shape());
    }

    public DropReason reason() {
      return Records.reason(shape());
    }

    /** Returns the final time of a sealed record, and the writer's stamp until then. */
    public long timeNs() {
      return buffer.getLong(at() + Records.TIME);
    }

    /** Returns the event's tag, or the start of a sealed blind stretch. */
    public long causeNs() {
      return buffer.getLong(at() + Records.CAUSE);
    }

    /** Returns the giver of the event's tag, or {@link Tags#NOBODY}. */
    public long tagGiver() {
      long giver = Tags.NOBODY;
      for (int i = 0; i < giverBytes(); i++) {
        giver = giver << Byte.SIZE | Byte.toUnsignedInt(buffer.get(at() + headerBytes + i));
      }
      return giver;
    }

    private int giverBytes() {
      return spool.hasOrigins() && (shape() & Records.HAS_GIVER) != 0 ? Long.BYTES : 0;
    }

    /** Returns the time of a sealed record, or the start of its blind stretch. */
    public long beganNs() {
      return kind() == Records.BLIND ? causeNs() : timeNs();
    }

    /** Returns the origin of a record that is not sealed, or 0 if the spool has none. */
    public long origin() {
      return spool.hasOrigins() ? buffer.getLong(at() + Records.ORIGIN) : 0;
    }

    public boolean isSealed() {
      return spool.hasOrigins()
          ? origin() > Records.MAX_ORIGIN_NS
          : (shape() & Records.V1_SEALED) != 0;
    }

    /** Returns a sealed record's early bound, without its lift. */
    public long earlyNs() {
      return spool.hasOrigins() ? Records.earlyNs(origin()) : Protocol.V2_ERROR_NS;
    }

    public long lateNs() {
      return spool.hasOrigins() ? Records.lateNs(origin()) : Protocol.V2_ERROR_NS;
    }

    public long liftNs() {
      return isTentative() ? 0 : Records.liftNs(origin());
    }

    /** Returns whether it is sealed, but has no {@link #lateNs} yet. */
    public boolean isTentative() {
      return Records.isTentative(origin());
    }

    /** Returns when a tentative record happened by the monotonic clock, rounded up. */
    public long tentativeMonotonicNs(long nowNs) {
      return Records.tentativeMonotonicNs(origin(), nowNs);
    }

    public boolean isFuture() {
      return (shape() & Records.FUTURE) != 0;
    }

    /** Of a jump: see {@link Records#WAS_BEHIND}. */
    public boolean wasBehind() {
      return (shape() & Records.WAS_BEHIND) != 0;
    }

    public int bodyLength() {
      return length - headerBytes - giverBytes();
    }

    /** Copies the body, and returns the offset after it. */
    public int copyBody(byte[] target, int to) {
      buffer.get(at() + headerBytes + giverBytes(), target, to, bodyLength());
      return to + bodyLength();
    }

    public long blindDrops() {
      return buffer.getLong(at() + headerBytes);
    }

    public void describeBlindStretch(long fromNs, long drops) {
      buffer.putLong(at() + Records.CAUSE, fromNs).putLong(at() + headerBytes, drops);
    }

    public void markFuture() {
      AtomicWords.publishInt(buffer, at() + Records.SHAPE, shape() | Records.FUTURE);
    }

    /** Replaces a provisional stamp. */
    public void restamp(long stampNs, long origin) {
      if (spool.hasOrigins()) {
        AtomicWords.publishLong(buffer, at() + Records.ORIGIN, origin);
      }
      AtomicWords.publishLong(buffer, at() + Records.TIME, stampNs);
    }

    /**
     * Fixes the record's time and its rounded bounds. If the process dies midway, an adopter comes
     * to the same time.
     */
    public void seal(long finalNs, long earlyNs, long lateNs, long liftNs) {
      AtomicWords.publishLong(buffer, at() + Records.TIME, finalNs);
      if (spool.hasOrigins()) {
        AtomicWords.publishLong(
            buffer, at() + Records.ORIGIN, Records.bounds(earlyNs, lateNs, liftNs));
      } else {
        AtomicWords.publishInt(buffer, at() + Records.SHAPE, shape() | Records.V1_SEALED);
      }
    }

    /** Fixes its time and early bound, and keeps what is needed to {@link #seal} it later. */
    public void sealTentatively(long finalNs, long earlyNs, long monotonicNs) {
      AtomicWords.publishLong(buffer, at() + Records.TIME, finalNs);
      AtomicWords.publishLong(
          buffer, at() + Records.ORIGIN, Records.tentative(earlyNs, monotonicNs));
    }

    private int shape() {
      return buffer.getInt(at() + Records.SHAPE);
    }

    private int at() {
      return chunkAddress + offset;
    }
  }
}
