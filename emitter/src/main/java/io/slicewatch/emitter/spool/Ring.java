package io.slicewatch.emitter.spool;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writers' side of a spool. Any number of threads append, and none ever waits for another.
 *
 * <p>A writer claims its bytes with one atomic add on the {@link TailWord}, and publishes the
 * record by storing its length. So records are in order of their claims, and their stamps only
 * nearly so: the sender raises each to the one before it. A lock would keep stamps in order, but
 * its holder can be descheduled while every other thread of the application waits.
 *
 * <p>The ring is a chain of chunks and not one circle, which over time would touch every page of
 * even an idle source's spool. A writer that finds the last chunk full takes a free one, writes in
 * it which chunk it follows, and moves the tail there by compare-and-set. The chain is thus always
 * whole when read back from the tail, wherever the process is killed.
 *
 * <p>When no chunk can be had, a writer only marks the tail as <em>blind</em>, which says that
 * events were dropped with no record of their keys. Whoever moves the tail next starts the new
 * chunk with a record for that stretch.
 */
public final class Ring {
  /** What became of a record. */
  public enum Outcome {
    STORED,
    /** There was no room. The event is covered by a blind stretch. */
    BLIND,
    CLOSED
  }

  /** A body is copied in whole words, so its array needs this much more after it. */
  public static final int SLACK_BYTES = Long.BYTES - 1;

  private static final int BLIND_RECORD_BYTES = Records.HEADER_BYTES + Long.BYTES;
  private static final int HURRY_BYTES = 1 << 20;
  private static final long RESERVED_BYTES = 4 << 20;

  /** With this much spare, nothing is likely to use it all up before the next tick. */
  private static final long PLENTY_BYTES = 1 << 30;

  private final Spool spool;
  private final ByteBuffer buffer;
  private final SpoolLayout layout;
  private final int limit;
  private final int hurryChunks;
  private final ChunkPool pool;
  private final LongSupplier latestStamp;
  private final LongSupplier moment;
  private final Runnable hurry;
  private final AtomicLong dropsInARow = new AtomicLong();
  private final AtomicLong blindDrops = new AtomicLong();

  /**
   * Which chunks are known to have memory. Only the thread that has taken a chunk sets its flag.
   */
  private final boolean[] hasMemory;

  private volatile boolean memoryIsShort;
  private volatile int eventChunks;
  private volatile boolean resting;

  /** Whether a resting ring is to give its blind stretch so far a record. */
  private volatile boolean owesRecord;

  /** A claim's numbers, its body and the next such array. Changes hold the pool's monitor. */
  @SuppressWarnings("VolatileArrayField") // The arrays never change.
  private volatile Object @Nullable [] unfinished;

  /**
   * A chunk whose writer an error stopped, with its count of {@link #releases}, and the next such
   * array. Changes hold the pool's monitor.
   */
  @SuppressWarnings("VolatileArrayField") // The arrays never change.
  private volatile Object @Nullable [] abandoned;

  /** By chunk, how often the sender has taken it back. */
  private final int[] releases;

  private int usableChunks;
  private int touchedChunks;
  private int chunksAtLastTouch;

  /**
   * Starts writing to a new spool.
   *
   * @param latestStamp gives a stamp that no event so far is later than
   * @param moment gives the origin that goes with it
   * @param hurry tells the sender not to wait for its next tick; it must not block
   */
  public Ring(Spool spool, LongSupplier latestStamp, LongSupplier moment, Runnable hurry) {
    this.spool = spool;
    this.buffer = spool.buffer;
    this.layout = spool.layout();
    this.limit = spool.chunkLimit();
    this.hurryChunks =
        Math.max(2, Math.min(layout.eventChunks() / 4, HURRY_BYTES / layout.chunkBytes()));
    this.pool = new ChunkPool(layout.totalChunks());
    this.hasMemory = new boolean[layout.totalChunks()];
    Arrays.fill(hasMemory, 0, Spool.LEAST_CHUNKS, true);
    this.releases = new int[layout.totalChunks()];
    this.latestStamp = latestStamp;
    this.moment = moment;
    this.hurry = hurry;
    pool.take();
    touchAhead();
  }

  /**
   * Returns whether there is room for events, and not only for records of drops.
   *
   * <p>After an overflow there is none until three quarters of the buffer are free. A drop with
   * keys costs the cluster more than an event, so a source that alternated between them would keep
   * it overloaded. One long run of drops ends in a blind stretch, which costs next to nothing. The
   * sender may {@linkplain #setResting prolong} that.
   */
  public boolean hasRoom() {
    int chunks = eventChunks;
    return isOverflowing()
        ? !resting && pool.inUse() <= Math.max(1, chunks / 4)
        : pool.inUse() <= chunks;
  }

  /** Returns whether events have been turned away since there last was room. */
  public boolean isOverflowing() {
    return dropsInARow.get() != 0;
  }

  /** Returns whether this overflow is past the drops that are sure to keep their keys. */
  public boolean hasDroppedBlindly() {
    return dropsInARow.get() > layout.knownDrops();
  }

  /**
   * For the sender: makes an overflow go on however much is free, or lets it end.
   *
   * @param wantsRecord whether the blind stretch so far is to get a record even so
   */
  public void setResting(boolean rests, boolean wantsRecord) {
    resting = rests;
    owesRecord = rests && wantsRecord;
    endOverflow();
  }

  public boolean isResting() {
    return resting;
  }

  /** Returns whether drops at the ring's end have no record. */
  public boolean isBlind() {
    return TailWord.has(spool.tail(), TailWord.BLIND);
  }

  /** Returns whether so much is unacknowledged that the sender should not be lazy. */
  public boolean isFilling() {
    return pool.inUse() >= hurryChunks;
  }

  /** Appends a record for an event that {@link #hasRoom} turned away. */
  public Outcome appendOverflow(
      int shape, long stamp, long origin, long causeNs, byte[] keys, int from, int to) {
    dropsInARow.incrementAndGet();
    return append(shape, stamp, origin, causeNs, keys, from, to);
  }

  /**
   * Appends a record whose body is {@code body[from..to)}. If this throws, as when the caller's
   * stack overflows, the sender may finish the record, so the array must not be used again.
   */
  public Outcome append(
      int shape, long stamp, long origin, long causeNs, byte[] body, int from, int to) {
    int claim = Records.align(Records.HEADER_BYTES + to - from);
    while (true) {
      long tail = spool.tail();
      if (TailWord.offset(tail) <= limit) {
        long claimed = AtomicWords.getAndAdd(buffer, Spool.TAIL, claim);
        try {
          if (fill(claimed, shape, stamp, origin, causeNs, body, from, to)) {
            return Outcome.STORED;
          }
        } catch (Error e) {
          // The sender waits at a claim until it is filled. Any call, even of a constructor, could
          // overflow the stack again.
          long[] numbers = {claimed, shape, stamp, origin, causeNs, from, to};
          synchronized (pool) {
            unfinished = new Object[] {numbers, body, unfinished};
          }
          throw e;
        }
      } else if (TailWord.has(tail, TailWord.CLOSED)) {
        return Outcome.CLOSED;
      } else if (!tryNextChunk(tail)
          && AtomicWords.compareAndSet(
              buffer, Spool.TAIL, tail, TailWord.with(tail, TailWord.BLIND))) {
        blindDrops.incrementAndGet();
        return Outcome.BLIND;
      }
    }
  }

  /** Writes a record where the tail was, and returns false if it does not fit in that chunk. */
  private boolean fill(
      long claimed,
      int shape,
      long stamp,
      long origin,
      long causeNs,
      byte[] body,
      int from,
      int to) {
    int length = Records.HEADER_BYTES + to - from;
    if (TailWord.offset(claimed) + Records.align(length) > limit) {
      markEnd(claimed);
      return false;
    }
    int at = addressOf(claimed);
    begin(at, length, shape, stamp, origin, causeNs);
    AtomicWords.copy(body, from, to, buffer, at + Records.HEADER_BYTES);
    AtomicWords.publishInt(buffer, at, length);
    return true;
  }

  /** For the sender: fills the claims of writers that an error stopped, and frees their chunks. */
  public void finishForWriters() {
    if (unfinished == null && abandoned == null) {
      return;
    }
    synchronized (pool) {
      for (Object[] claim = unfinished; claim != null; claim = unfinished) {
        long[] n = (long[]) claim[0];
        fill(n[0], (int) n[1], n[2], n[3], n[4], (byte[]) claim[1], (int) n[5], (int) n[6]);
        unfinished = (Object[]) claim[2];
      }
      for (Object[] left = abandoned; left != null; left = abandoned) {
        int[] n = (int[]) left[0];
        // The error may have come after the tail had moved there.
        if (releases[n[0]] == n[1] && !isInChain(n[0])) {
          release(n[0]);
        }
        abandoned = (Object[]) left[1];
      }
    }
  }

  private boolean isInChain(int chunk) {
    int each = TailWord.chunk(spool.tail());
    while (each != chunk && each != spool.headChunk()) {
      each = buffer.getInt(spool.chunkAddress(each));
    }
    return each == chunk;
  }

  private int addressOf(long tail) {
    return spool.chunkAddress(TailWord.chunk(tail)) + TailWord.offset(tail);
  }

  /** Marks the chunk's end, if the caller is the one who took the tail past it. */
  private void markEnd(long tailBefore) {
    if (TailWord.offset(tailBefore) <= limit) {
      AtomicWords.publishInt(buffer, addressOf(tailBefore), Records.END_OF_CHUNK);
    }
  }

  private void begin(int at, int length, int shape, long stamp, long origin, long causeNs) {
    buffer.putInt(at, -length);
    VarHandle.storeStoreFence();
    buffer.putInt(at + Records.SHAPE, shape);
    buffer.putLong(at + Records.TIME, stamp).putLong(at + Records.CAUSE, causeNs);
    buffer.putLong(at + Records.ORIGIN, origin);
  }

  /** Tries to move on from a full chunk. Returns false only if there is none to move to. */
  private boolean tryNextChunk(long tail) {
    boolean isForRecordAlone = owesRecord && TailWord.has(tail, TailWord.BLIND);
    int chunk = hasRoom() || !hasDroppedBlindly() || isForRecordAlone ? pool.take() : -1;
    if (chunk < 0) {
      return false;
    }
    int released = releases[chunk];
    try {
      return tryMoveTo(chunk, tail, isForRecordAlone);
    } catch (Error e) {
      synchronized (pool) {
        abandoned = new Object[] {new int[] {chunk, released}, abandoned};
      }
      throw e;
    }
  }

  /** Moves the tail to a chunk, or gives that back. Returns false if it has no memory. */
  private boolean tryMoveTo(int chunk, long tail, boolean isForRecordAlone) {
    if (!hasMemory[chunk]) {
      if (memoryIsShort && !spool.reserveChunk(chunk)) {
        pool.limitTo(chunk);
        pool.release(chunk);
        return false;
      }
      hasMemory[chunk] = true;
    }
    int address = spool.chunkAddress(chunk);
    int offset = Spool.FIRST_RECORD;
    buffer.putInt(address, TailWord.chunk(tail));
    if (TailWord.has(tail, TailWord.BLIND)) {
      // A drop after this stamp changes the tail, and so fails the compare-and-set below.
      int shape = Records.shape(Records.BLIND, -1);
      begin(
          address + offset,
          BLIND_RECORD_BYTES,
          shape,
          latestStamp.getAsLong(),
          moment.getAsLong(),
          0);
      buffer.putInt(address + offset, BLIND_RECORD_BYTES);
      offset += BLIND_RECORD_BYTES;
    }
    if (isForRecordAlone) {
      buffer.putInt(address + offset, Records.END_OF_CHUNK);
    }
    long moved = TailWord.movedTo(tail, chunk, isForRecordAlone ? layout.chunkBytes() : offset);
    if (!AtomicWords.compareAndSet(buffer, Spool.TAIL, tail, moved)) {
      for (int i = 0; i <= offset; i += Long.BYTES) {
        buffer.putLong(address + i, 0);
      }
      pool.release(chunk);
    } else if (isForRecordAlone) {
      owesRecord = false;
    } else if (pool.inUse() % hurryChunks == 0 && hasRoom()) {
      hurry.run();
    }
    return true;
  }

  /** Refuses all records from now on. Those already claimed will still be finished. */
  public void close() {
    if (resting) {
      owesRecord = true;
      endBlindStretch();
    }
    long tail;
    long closed;
    do {
      tail = spool.tail();
      int toEnd = TailWord.offset(tail) <= limit ? layout.chunkBytes() : 0;
      closed = TailWord.with(tail + toEnd, TailWord.CLOSED);
    } while (!AtomicWords.compareAndSet(buffer, Spool.TAIL, tail, closed));
    markEnd(tail);
  }

  /** Returns a number that changes whenever something is appended or dropped. */
  public long activity() {
    return spool.tail();
  }

  /** Returns how many events have been dropped without a record of their own. */
  public long blindDrops() {
    return blindDrops.get();
  }

  /** For the sender: takes back a chunk, and ends a blind stretch if that makes room. */
  public void release(int chunk) {
    spool.zeroChunk(chunk);
    pool.release(chunk);
    endOverflow();
  }

  private void endOverflow() {
    if (isOverflowing() && hasRoom()) {
      dropsInARow.set(0);
    }
  }

  /** For the sender: ends a blind stretch that no later event has ended, if there is room. */
  public void endBlindStretch() {
    long tail = spool.tail();
    if (TailWord.has(tail, TailWord.BLIND) && !TailWord.has(tail, TailWord.CLOSED)) {
      tryNextChunk(tail);
    }
  }

  /** For the sender: takes the page faults of the chunks that writers will want next. */
  public void touchAhead() {
    int used = pool.everUsed();
    int growth = chunksAtLastTouch == 0 ? 0 : used - chunksAtLastTouch;
    limitToSpareMemory(used);
    // A slow writer may have counted its drop after the last release.
    endOverflow();
    int wanted = Math.min(usableChunks, used + 1 + Math.min(2 * growth, 4 * hurryChunks));
    chunksAtLastTouch = used;
    for (; !memoryIsShort && touchedChunks < wanted; touchedChunks++) {
      for (int page = 0; page < layout.chunkBytes(); page += Spool.PAGE_BYTES) {
        AtomicWords.getAndAdd(buffer, spool.chunkAddress(touchedChunks) + page, 0);
      }
    }
  }

  /**
   * Until the next tick, this ring may grow by only a share of what is spare, and beyond that it
   * drops. Other rings grow too, so unless there is plenty, each chunk's memory is reserved first.
   */
  private void limitToSpareMemory(int used) {
    long spareBytes = spool.spareBytes();
    memoryIsShort = spareBytes < PLENTY_BYTES;
    long growth = Math.max(0, spareBytes - RESERVED_BYTES) / 4 / layout.chunkBytes();
    int owned = Math.max(Spool.LEAST_CHUNKS, Math.max(used, touchedChunks));
    int usable = (int) Math.min(layout.totalChunks(), owned + growth);
    usableChunks = usable;
    pool.limitTo(usable);
    // The last event that finds room may need one chunk more.
    int forEvents = usable == layout.totalChunks() ? usable : usable - Math.max(1, usable / 4);
    eventChunks = Math.min(layout.eventChunks(), forEvents);
  }
}
