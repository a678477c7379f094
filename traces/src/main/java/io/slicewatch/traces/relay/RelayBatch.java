package io.slicewatch.traces.relay;

import io.slicewatch.wire.Protocol;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The next stretch of a {@link RelayedLog}. The cluster takes it only if it starts at the position
 * where the last one ended, so no record counts twice, whoever sends it and however often.
 *
 * <p>It is encoded as its header in JSON, and then each record's time and value. The header and the
 * values have a 32-bit length first.
 */
public record RelayBatch(Header header, List<Entry> records) {
  /** The most that an encoded batch may take. */
  public static final int MAX_BYTES = 4 << 20;

  /** Stands for the position of a log that the cluster has never had. */
  public static final long NO_POSITION = -1;

  /** Stands for the time of a backlog that is known to be needed. */
  public static final long ANY_TIME = Long.MAX_VALUE;

  /**
   * All but the records.
   *
   * @param from the position of its start. {@link #NO_POSITION} only asks for the cluster's
   * @param next the position after its end, which has advanced by at least one for each record
   * @param errorNs how wrong its records' times may be, either way
   * @param promiseNs a time that the records of later batches are later than
   * @param mostImpliedNs up to this time, its last records promise their own times less the delay
   * @param closes whether the log ends here
   * @param bookmark what the cluster is to keep with the next position, or null
   * @param backlogNs null unless a backlog is being worked off that keeps the promise from rising.
   *     It is then the time that this has got to, or {@link #ANY_TIME}. The log is not silent,
   *     unless that time has long been judged
   * @param ids if given, the receipt names the records that are gaps
   * @param errorOfSecondsNs null unless a time that is a whole second stands for any moment in that
   *     second. It is then how wrong the clock may be, and takes the place of {@code errorNs},
   *     which release 0.2.0 goes by
   */
  public record Header(
      RelayedLog log,
      long from,
      long next,
      long errorNs,
      long promiseNs,
      long mostImpliedNs,
      List<Loss> losses,
      boolean closes,
      @Nullable Long bookmark,
      @Nullable Long backlogNs,
      @Nullable Ids ids,
      @Nullable Long errorOfSecondsNs) {
    public Header(
        RelayedLog log,
        long from,
        long next,
        long errorNs,
        long promiseNs,
        long mostImpliedNs,
        List<Loss> losses,
        boolean closes,
        @Nullable Long bookmark,
        @Nullable Long backlogNs,
        @Nullable Ids ids) {
      this(
          log,
          from,
          next,
          errorNs,
          promiseNs,
          mostImpliedNs,
          losses,
          closes,
          bookmark,
          backlogNs,
          ids,
          null);
    }

    public Header(
        RelayedLog log,
        long from,
        long next,
        long errorNs,
        long promiseNs,
        long mostImpliedNs,
        List<Loss> losses,
        boolean closes,
        @Nullable Long bookmark) {
      this(
          log, from, next, errorNs, promiseNs, mostImpliedNs, losses, closes, bookmark, null, null);
    }

    public Header(
        RelayedLog log,
        long from,
        long next,
        long errorNs,
        long promiseNs,
        long mostImpliedNs,
        List<Loss> losses,
        boolean closes) {
      this(log, from, next, errorNs, promiseNs, mostImpliedNs, losses, closes, null);
    }

    /** The same, for records whose times may be cut to the second, besides their error. */
    public Header inWholeSecondsIf(boolean areCut) {
      return !areCut
          ? this
          : new Header(
              log,
              from,
              next,
              Protocol.MAX_ERROR_NS,
              promiseNs,
              mostImpliedNs,
              losses,
              closes,
              bookmark,
              backlogNs,
              ids,
              errorNs);
    }

    /** The same, with this loss alone. */
    public Header with(Loss loss) {
      return new Header(
          log,
          from,
          next,
          errorNs,
          promiseNs,
          mostImpliedNs,
          List.of(loss),
          closes,
          bookmark,
          backlogNs,
          ids,
          errorOfSecondsNs);
    }
  }

  /**
   * Tells repeats from new records, in all of a lane's logs that have one incarnation. The bookmark
   * of such a log is no earlier than any of its records.
   *
   * @param hashes for each record, what its repeats share. There are none if positions are enough
   * @param forgottenUntilNs the relay has left out its own repeats of records later than this
   * @param version of the way in which hashes are made. Release 0.3.0 gives none
   * @param unnamed the indexes of the records with no identity, whose repeats may have other
   *     hashes. Releases before 0.5.0 neither give nor read it
   */
  public record Ids(
      List<Long> hashes,
      long forgottenUntilNs,
      @Nullable Integer version,
      @Nullable Set<Integer> unnamed) {
    public static final int VERSION = 2;
    public static final Ids NONE = new Ids(List.of(), 0, VERSION, null);

    public boolean hasIdentity(int record) {
      return unnamed == null || !unnamed.contains(record);
    }
  }

  /** One JSON object, and the time that it has unless it gives its own. */
  public record Entry(long timeNs, byte[] value) {}

  /**
   * A stretch of time whose records will never be relayed.
   *
   * @param fromNs a time, or how {@link #sinceThePromise} and {@link #sinceAnyTime} are sent
   * @param spelling the type of the lost records as they spell it, or null if they may have any.
   *     Release 0.4.0 takes every loss for one of any type
   */
  public record Loss(Cause cause, long fromNs, long untilNs, @Nullable String spelling) {
    public Loss(Cause cause, long fromNs, long untilNs) {
      this(cause, fromNs, untilNs, null);
    }

    /**
     * For records that are known to be lost, and may be of any age. It can withdraw any violation.
     */
    public static Loss sinceAnyTime(Cause cause, long untilNs) {
      return new Loss(cause, 1, untilNs);
    }

    /** From a time that a clock gave. One that is not after 1970 says nothing. */
    public static Loss since(Cause cause, long fromNs, long untilNs) {
      return fromNs > 0 ? new Loss(cause, fromNs, untilNs) : sinceAnyTime(cause, untilNs);
    }

    /** If the log has made no promise, it starts after all that has been judged. */
    public static Loss sinceThePromise(Cause cause, long untilNs) {
      return new Loss(cause, 0, untilNs);
    }
  }

  /** Why records are lost. */
  public enum Cause {
    /** They were passed over, or deleted before they were read. */
    LATE,
    /** The log had no room for them. */
    OVERFLOW,
    /** The log's host went down. */
    DIED,
    /** Their producers leave records out without a word. Only such a loss may end in the future. */
    SAMPLED
  }

  /**
   * The cluster's answer.
   *
   * @param position where the next batch must start
   * @param refused how many events were late or in the future
   * @param malformed how many records could not be read
   * @param firstMalformed the index of the first of those, and {@code problem} is what was wrong
   * @param bookmark if the batch did not start at the position, what is kept with that
   * @param uncounted the indexes of the records that are refused or malformed. It is given for a
   *     batch that had IDs and was taken, by a cluster that compares IDs
   * @param undeclared some types of its records that no rule file declares, if the call asked
   */
  public record Receipt(
      long position,
      int refused,
      int ignored,
      int malformed,
      int firstMalformed,
      @Nullable String problem,
      @Nullable Long bookmark,
      @Nullable Set<Integer> uncounted,
      @Nullable Set<String> undeclared) {
    public Receipt(
        long position,
        int refused,
        int ignored,
        int malformed,
        int firstMalformed,
        @Nullable String problem,
        @Nullable Long bookmark) {
      this(position, refused, ignored, malformed, firstMalformed, problem, bookmark, null, null);
    }

    public Receipt(
        long position,
        int refused,
        int ignored,
        int malformed,
        int firstMalformed,
        @Nullable String problem) {
      this(position, refused, ignored, malformed, firstMalformed, problem, null);
    }
  }

  /** The cluster's time at some moment while a node was asked for it. */
  public record Time(long timeNs, long errorNs) {}

  public byte[] encode() {
    byte[] json = JsonMapper.shared().writeValueAsBytes(header);
    int size = Integer.BYTES + json.length;
    for (Entry entry : records) {
      size += sizeOf(entry);
    }
    ByteBuffer bytes = ByteBuffer.allocate(size).putInt(json.length).put(json);
    records.forEach(
        entry -> bytes.putLong(entry.timeNs).putInt(entry.value.length).put(entry.value));
    return bytes.array();
  }

  /** What a record adds to an encoded batch. */
  public static int sizeOf(Entry entry) {
    return Long.BYTES + Integer.BYTES + entry.value.length;
  }

  /**
   * Reads what {@link #encode} gave.
   *
   * @throws IllegalArgumentException if the bytes are anything else
   */
  public static RelayBatch decode(byte[] encoded) {
    ByteBuffer bytes = ByteBuffer.wrap(encoded);
    try {
      Header header = JsonMapper.shared().readValue(sized(bytes), Header.class);
      List<Entry> records = new ArrayList<>();
      while (bytes.hasRemaining()) {
        records.add(new Entry(bytes.getLong(), sized(bytes)));
      }
      return new RelayBatch(header, records);
    } catch (JacksonException | BufferUnderflowException e) {
      throw new IllegalArgumentException("this is not a batch of a relayed log", e);
    }
  }

  private static byte[] sized(ByteBuffer bytes) {
    int length = bytes.getInt();
    if (length < 0 || length > bytes.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] value = new byte[length];
    bytes.get(value);
    return value;
  }
}
