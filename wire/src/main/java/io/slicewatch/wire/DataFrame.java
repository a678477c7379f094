package io.slicewatch.wire;

import java.util.zip.CRC32C;

/**
 * A reusable view of the frame that carries a source's records and its promise. It allocates
 * nothing.
 *
 * <pre>
 * type:1  stampNs:8  handle:4  firstSequence:8  count:4  promiseNs:8  asks:1  block  [arrival]  crc:4
 * arrival = earliestNs:8  lengthNs:4
 * </pre>
 *
 * <p>The block, which {@link EventCursor} walks, stands alone and can be logged as it is.
 */
public final class DataFrame {
  /** Whether a frame asks for a {@link Reply.Ack}. The order is part of the format. */
  public enum Asks {
    NOTHING,
    /** About once a second, to free the spool and to learn that the lane is there. */
    ROUTINELY,
    /** Something waits for it, such as a flush or a filling buffer. */
    URGENTLY,
    /** Routinely, but one for the frames before this will do, if that can be given at once. */
    FOR_EARLIER_FRAMES
  }

  /** The bytes before the block. */
  public static final int HEADER_BYTES = 34;

  /** The bytes after the block, unless the frame is tentative. */
  public static final int TRAILER_BYTES = Checksums.BYTES;

  private static final byte TYPE = 1;
  private static final int STAMP = 1;
  private static final int HANDLE = 9;
  private static final int FIRST_SEQUENCE = 13;
  private static final int COUNT = 21;
  private static final int PROMISE = 25;
  private static final int ASKS = 33;
  private static final int OUT_OF_CREDIT = 0x10;
  private static final int TENTATIVE = 0x20;
  private static final int FLAGS = OUT_OF_CREDIT | TENTATIVE;
  private static final int ARRIVAL_BYTES = Long.BYTES + Integer.BYTES;

  private final CRC32C crc = new CRC32C();
  private byte[] bytes = new byte[HEADER_BYTES];
  private int offset;
  private int blockLength;

  /** Returns whether a payload from an emitter is a data frame rather than a {@link Request}. */
  public static boolean isData(byte[] bytes, int offset, int length) {
    return length > 0 && bytes[offset] == TYPE;
  }

  /**
   * Points this view at a payload.
   *
   * @throws WireException if its checksum or header is wrong. The block is not examined
   */
  public DataFrame read(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    blockLength = Checksums.verify(crc, bytes, offset, length) - blockOffset();
    blockLength -= blockLength >= 0 && isTentative() ? ARRIVAL_BYTES : 0;
    if (blockLength < 0
        || bytes[offset] != TYPE
        || (handle() | firstSequence() | count() | (firstSequence() + count())) < 0
        || count() > blockLength
        || (count() == 0) != (blockLength == 0)) {
      throw new WireException("a data frame's header is malformed");
    }
    return this;
  }

  /** Starts a payload at {@code offset}. Its block goes at {@link #blockOffset}. */
  public DataFrame begin(byte[] target, int offset, long stampNs, int handle, long firstSequence) {
    this.bytes = target;
    this.offset = offset;
    target[offset] = TYPE;
    target[offset + ASKS] = 0;
    BigEndian.putLong(target, offset + STAMP, stampNs);
    BigEndian.putInt(target, offset + HANDLE, handle);
    BigEndian.putLong(target, offset + FIRST_SEQUENCE, firstSequence);
    return this;
  }

  /**
   * Makes the frame <em>tentative</em>: its promise and bounds hold only if it reaches the lane
   * between two cluster times. Returns what to pass to {@link #finish} as the block's end.
   */
  public int expectArrival(int blockEnd, long earliestNs, long latestNs) {
    bytes[offset + ASKS] = TENTATIVE;
    BigEndian.putLong(bytes, blockEnd, earliestNs);
    BigEndian.putInt(
        bytes,
        blockEnd + Long.BYTES,
        (int) Math.max(-1, Math.min(latestNs - earliestNs, Integer.MAX_VALUE)));
    return blockEnd + ARRIVAL_BYTES;
  }

  /** Completes the payload whose block ends at {@code blockEnd}; returns the offset after it. */
  public int finish(int blockEnd, int count, long promiseNs, Asks asks) {
    return finish(blockEnd, count, promiseNs, asks, false);
  }

  /** The same, for a source that may have records which its {@link Reply.Credit} does not cover. */
  public int finish(int blockEnd, int count, long promiseNs, Asks asks, boolean outOfCredit) {
    BigEndian.putInt(bytes, offset + COUNT, count);
    BigEndian.putLong(bytes, offset + PROMISE, promiseNs);
    bytes[offset + ASKS] |= (byte) (asks.ordinal() | (outOfCredit ? OUT_OF_CREDIT : 0));
    return Checksums.append(crc, bytes, offset, blockEnd);
  }

  public long stampNs() {
    return BigEndian.getLong(bytes, offset + STAMP);
  }

  public int handle() {
    return BigEndian.getInt(bytes, offset + HANDLE);
  }

  public long firstSequence() {
    return BigEndian.getLong(bytes, offset + FIRST_SEQUENCE);
  }

  /** Returns the number of records, each of which takes one sequence number. It may be 0. */
  public int count() {
    return BigEndian.getInt(bytes, offset + COUNT);
  }

  /**
   * Returns a time that every record after this frame's will be later than. It counts once all
   * records up to this frame's end are committed. It may be earlier than those records.
   */
  public long promiseNs() {
    return BigEndian.getLong(bytes, offset + PROMISE);
  }

  /** Returns whether the emitter wants a {@link Reply.Ack}. A lane need send no other. */
  public boolean wantsAck() {
    return (bytes[offset + ASKS] & ~FLAGS) != Asks.NOTHING.ordinal();
  }

  public boolean takesEarlierAck() {
    return (bytes[offset + ASKS] & ~FLAGS) == Asks.FOR_EARLIER_FRAMES.ordinal();
  }

  public boolean isAwaited() {
    return (bytes[offset + ASKS] & ~FLAGS) == Asks.URGENTLY.ordinal();
  }

  /** Returns whether the source has more records, and waits only for the credit to send them. */
  public boolean isOutOfCredit() {
    return (bytes[offset + ASKS] & OUT_OF_CREDIT) != 0;
  }

  /** See {@link #expectArrival}. */
  public boolean isTentative() {
    return (bytes[offset + ASKS] & TENTATIVE) != 0;
  }

  /**
   * Returns whether a tentative frame's arrival proves its bounds. One that is late may have been
   * stamped by a clock that had stopped, and one that is early by a clock that ran fast.
   */
  public boolean arrivedAsExpected(ClockReading arrival) {
    return afterEarliestNs(arrival) >= 0 && overdueNs(arrival) <= 0;
  }

  /** Returns how much later a tentative frame arrived than it said that it would at the latest. */
  public long overdueNs(ClockReading arrival) {
    return afterEarliestNs(arrival)
        - BigEndian.getInt(bytes, blockOffset() + blockLength + Long.BYTES);
  }

  private long afterEarliestNs(ClockReading arrival) {
    long earliestNs = BigEndian.getLong(bytes, blockOffset() + blockLength);
    return arrival.receivedNs() + arrival.errorNs() - earliestNs;
  }

  public int blockOffset() {
    return offset + HEADER_BYTES;
  }

  public int blockLength() {
    return blockLength;
  }
}
