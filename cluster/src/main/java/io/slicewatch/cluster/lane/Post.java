package io.slicewatch.cluster.lane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toMap;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Events that came over HTTP. A lane takes all of them or none, and it is safe to send again. The
 * answer is {@link Taken}, {@link Busy}, {@link Stale} or {@link Conflict}.
 *
 * @param schemas the types that records refer to by index
 * @param values the records' trace IDs and field values
 * @param arrival when the post reached its node. It is null if the events come with a promise, or
 *     count as happening when the lane takes them
 * @param relay null unless the post relays a log
 * @param loan null if the client numbers the events
 * @param batching null unless events may have their own times without a promise
 */
public record Post(
    List<EventSchema> schemas,
    List<Part> parts,
    byte[] values,
    @Nullable Arrival arrival,
    @Nullable Relay relay,
    @Nullable Loan loan,
    @Nullable Batching batching) {
  /** Makes a post as it reaches its node's desk. */
  public Post(
      List<EventSchema> schemas,
      List<Part> parts,
      byte[] values,
      @Nullable Arrival arrival,
      @Nullable Relay relay) {
    this(schemas, parts, values, arrival, relay, null, null);
  }

  /** Makes a post that relays no log. */
  public Post(
      List<EventSchema> schemas, List<Part> parts, byte[] values, @Nullable Arrival arrival) {
    this(schemas, parts, values, arrival, null);
  }

  /** Stands for a time, tag or promise that is not given. */
  public static final long ABSENT = Long.MIN_VALUE;

  /**
   * A stretch of cluster time in which a post reached a node.
   *
   * @param earliestNs the last moment at which the node knows that it had not arrived
   * @param readNs when the node read it
   * @param errorNs how wrong the node's clock may have been about both
   */
  public record Arrival(long earliestNs, long readNs, long errorNs) {
    long latestNs() {
      return readNs + errorNs;
    }
  }

  /**
   * The incarnation and numbers that a node lends to the events of one post after another, so that
   * posts do not each make new sources for shards to know.
   *
   * @param afterNs no event that has had this incarnation is later
   */
  public record Loan(long incarnation, long firstSequence, long afterNs) {}

  /**
   * What a post says of the log that it relays. Its first part has the log's name and promise, and
   * the position that it starts at as its first sequence number. A further part with no lines, at
   * the end, stands for a backlog that is being worked off, and has its time as its promise. See
   * {@link Relays}.
   *
   * @param next the position after the post
   * @param delayNs how long after their times its events reach the log
   * @param isOneSource whether the events without a source are in one emitter's order
   * @param undeclared the names of types that were left out, so that a later rule knows their past
   * @param host the host that the log ends with, or null if there is none
   * @param bookmark what to keep with the next position, for the log's next relay
   */
  public record Relay(
      long next,
      long delayNs,
      boolean isOneSource,
      List<Loss> losses,
      Set<String> undeclared,
      @Nullable String host,
      @Nullable Long bookmark) {}

  /**
   * A stretch of a relayed log whose events will never be known.
   *
   * @param types none for all that the log has
   * @param fromNs how {@link #start} is sent
   * @param isGuess whether the times are only those that the log gave its records, which need not
   *     be near their events'
   */
  public record Loss(
      Gap.Reason reason, List<String> types, long fromNs, long untilNs, boolean isGuess) {
    public Loss(Gap.Reason reason, List<String> types, long fromNs, long untilNs) {
      this(reason, types, fromNs, untilNs, false);
    }

    /** What a relay knows of where a loss starts. */
    public sealed interface Start {
      /** No lost event is earlier. */
      record At(long timeNs) implements Start {}

      /** It knows no time, but all that its log has promised has been relayed. */
      record SinceThePromise() implements Start {}
    }

    public static Loss sinceThePromise(Gap.Reason reason, List<String> types, long untilNs) {
      return new Loss(reason, types, 0, untilNs);
    }

    public Start start() {
      return fromNs > 0 ? new Start.At(fromNs) : new Start.SinceThePromise();
    }
  }

  /** Rules wait for as long, and shards keep all their events meanwhile. */
  public static final long MAX_DELAY_MS = 900_000;

  /**
   * What a sender says of the times that it gives without a promise. See {@link SenderDelays}.
   *
   * @param maxDelayNs how long after an event its post may reach a node
   * @param errorNs how wrong the times may be, either way
   */
  public record Batching(long maxDelayNs, long errorNs) {}

  /** Who chose a part's incarnation and sequence numbers. */
  public enum Numbering {
    /** The client. Its posts must follow one another with no number missing. */
    CLIENT,
    /**
     * They stand for an idempotency key: the incarnation is the key's hash, and the first sequence
     * number is the body's.
     */
    KEY,
    /** The same. Only nodes up to release 0.3.0 send it. */
    ANOTHERS_KEY,
    /** The receiving node, so that it can send the post again. See {@link PostDesk}. */
    NODE
  }

  /**
   * What a source that gives its own times says of them.
   *
   * @param errorNs how wrong they may be, either way
   * @param promiseNs a time that all of its later events are later than, or {@link #ABSENT}
   * @param types those that it says it has, or null for all that are ever declared
   * @param pauses whether it stops here, and leaves the rest to a successor. See {@link Bridges}
   */
  public record OwnTimes(
      long errorNs, long promiseNs, boolean closes, @Nullable List<String> types, boolean pauses) {
    /** For a source that does not pause. */
    public OwnTimes(long errorNs, long promiseNs, boolean closes, @Nullable List<String> types) {
      this(errorNs, promiseNs, closes, types, false);
    }

    /** For a source that has just the types of its posts. */
    public OwnTimes(long errorNs, long promiseNs, boolean closes) {
      this(errorNs, promiseNs, closes, List.of());
    }
  }

  /**
   * One source's share of a post.
   *
   * @param ownTimes null if the cluster stamps its events. Otherwise rules wait for the source
   */
  public record Part(
      String source,
      Numbering numbering,
      long incarnation,
      long firstSequence,
      @Nullable OwnTimes ownTimes,
      List<Line> lines) {
    Part withoutLines() {
      return with(List.of());
    }

    Part with(List<Line> newLines) {
      return new Part(source, numbering, incarnation, firstSequence, ownTimes, newLines);
    }

    /** How many records its lines come from. The events of one record have one number. */
    int records() {
      return recordsOf(lines.size());
    }

    /** How many records its first few lines come from. */
    int recordsOf(int count) {
      int records = 0;
      for (int line = 0; line < count; line++) {
        records += startsRecord(line) ? 1 : 0;
      }
      return records;
    }

    /** How many lines its first few records have. */
    int linesOf(long records) {
      int line = 0;
      for (long left = records; line < lines.size() && (!startsRecord(line) || left-- > 0); ) {
        line++;
      }
      return line;
    }

    private boolean startsRecord(int line) {
      return line == 0 || lines.get(line).number != lines.get(line - 1).number;
    }

    Part numbered(long newIncarnation, long newFirstSequence) {
      return new Part(source, numbering, newIncarnation, newFirstSequence, ownTimes, lines);
    }

    /**
     * For events that may come from many producers, so that the lines' order says nothing of
     * theirs. Each is placed by its time and tag alone, and races with those that it is close to.
     */
    Part unordered(ToLongFunction<Line> timeNs) {
      List<Line> byTime =
          lines.stream()
              .sorted(comparingLong(line -> Math.max(timeNs.applyAsLong(line), line.tagNs + 1)))
              .toList();
      return new Part(
          source, numbering, Sources.unordered(incarnation), firstSequence, ownTimes, byTime);
    }
  }

  /**
   * One event.
   *
   * @param number its place in the whole post, from 0
   * @param lost whether it has only its keys
   * @param traceOffset where its trace ID is among the values, or negative. See {@link
   *     #isOfOneObjectWith}
   * @param offset where its values are. In a refused post it is -1 if not even the keys could be
   *     read, and the line may then stand for many events
   * @param tagGiver in a relayed line with no tag, it may instead hold an ID: see {@link #withId}
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({
    "number",
    "schema",
    "timeNs",
    "tagNs",
    "lost",
    "traceOffset",
    "offset",
    "length",
    "tagGiver"
  })
  public record Line(
      int number,
      int schema,
      long timeNs,
      long tagNs,
      boolean lost,
      int traceOffset,
      int offset,
      int length,
      long tagGiver) {
    /** In place of a tag's time. Release 0.4.0 takes it for no tag, and compares the same IDs. */
    private static final long NO_IDENTITY = Tags.NONE - 1;

    /** An event with no tag, or one that is only a time. */
    public Line(
        int number,
        int schema,
        long timeNs,
        long tagNs,
        boolean lost,
        int traceOffset,
        int offset,
        int length) {
      this(number, schema, timeNs, tagNs, lost, traceOffset, offset, length, Tags.NOBODY);
    }

    /**
     * Gives a line with no tag the ID that its record's repeats share. See {@link RelayedIds}.
     *
     * @param hasIdentity see {@link #lacksIdentity}
     * @param isForgotten whether its relay may have sent that record before
     * @param version of the way in which the hash was made. Only its lowest bit is kept
     */
    public Line withId(long hash, boolean hasIdentity, boolean isForgotten, int version) {
      long marks = version % 2 == 1 ? 2 : Long.MIN_VALUE;
      long giver = (hash << 2) | marks | (isForgotten ? 1 : 0);
      long noTagNs = hasIdentity ? Tags.NONE : NO_IDENTITY;
      return new Line(number, schema, timeNs, noTagNs, lost, traceOffset, offset, length, giver);
    }

    /**
     * The trace offset for the events of one object that has no trace ID. Any number tells which.
     */
    public static int untraced(int object) {
      return -2 - object;
    }

    /**
     * Whether both are known to come from one JSON object, as its items do, and so are in order. A
     * relayed record may wrap many objects. Those of one share their trace offset, unless it is -1.
     */
    boolean isOfOneObjectWith(Line other) {
      return number == other.number && traceOffset == other.traceOffset && traceOffset != -1;
    }

    int idVersion() {
      return (int) (tagGiver >> 1) & 1;
    }

    /** Whether its ID was made from its content, which a retry's route may have added to. */
    boolean lacksIdentity() {
      return tagNs == NO_IDENTITY;
    }

    boolean hasId() {
      return tagNs <= Tags.NONE && tagGiver != Tags.NOBODY;
    }

    long id() {
      return tagGiver | 1;
    }

    boolean isForgottenByItsRelay() {
      return (tagGiver & 1) != 0;
    }

    Line withGiver(long giver) {
      return new Line(number, schema, timeNs, tagNs, lost, traceOffset, offset, length, giver);
    }
  }

  Post with(List<Part> newParts, @Nullable Arrival newArrival) {
    return new Post(schemas, newParts, values, newArrival, relay, loan, batching);
  }

  Post with(Loan newLoan) {
    return new Post(schemas, parts, values, arrival, relay, newLoan, batching);
  }

  public Post with(@Nullable Batching newBatching) {
    return new Post(schemas, parts, values, arrival, relay, loan, newBatching);
  }

  /** How far back from the post's arrival an event's bound may reach, if its clock is slow too. */
  long reachNs() {
    return batching == null ? 0 : batching.maxDelayNs + 2 * batching.errorNs;
  }

  /** {@link #reachNs} for each type. It is empty for a post that has no arrival. */
  Map<String, Long> delayNsByType() {
    return schemas.stream()
        .filter(_ -> arrival != null)
        .collect(toMap(EventSchema::name, _ -> reachNs(), Math::max, TreeMap::new));
  }

  /** Whether any line has a time of its own, and no promise. */
  boolean hasBatchedTimes() {
    return earliestBatchedNs() != Long.MAX_VALUE;
  }

  /**
   * The earliest that a line with a time but no promise may have happened, or the greatest long.
   */
  long earliestBatchedNs() {
    if (batching == null) {
      return Long.MAX_VALUE;
    }
    long errorNs = batching.errorNs;
    return parts.stream()
        .flatMap(part -> part.lines.stream())
        .filter(line -> line.timeNs != ABSENT)
        .mapToLong(line -> Math.max(line.timeNs, errorNs) - errorNs)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Makes lanes and incarnations of clients' names for things. It must never change. */
  public static long hash(String text) {
    return Hashing.komihash5_0().hashBytesToLong(text.getBytes(UTF_8));
  }

  /** Whether any line's time or tag lies after one time, and no later than another. */
  boolean hasTimeIn(long afterNs, long untilNs) {
    for (Part part : parts) {
      for (Line line : part.lines) {
        long timeNs = Math.max(line.timeNs, line.tagNs + 1);
        if (timeNs > afterNs && timeNs <= untilNs) {
          return true;
        }
      }
    }
    return false;
  }

  List<String> typeNames() {
    return schemas.stream().map(EventSchema::name).toList();
  }

  int records() {
    return parts.stream().mapToInt(Part::records).sum();
  }

  int size() {
    return parts.stream().mapToInt(part -> part.lines.size()).sum();
  }

  /** A post that its node refused is on record, and becomes a gap unless it is sent again. */
  public record Noted() implements LaneMessage {}

  /**
   * Tells a lane that events of these types may be posted without times. It comes back committed.
   */
  public record Expect(Set<String> types) implements LaneMessage {}

  /** Tells a lane of a post's {@link #delayNsByType}. It comes back committed. */
  public record ExpectDelays(Map<String, Long> delayNsByType) implements LaneMessage {}

  /**
   * The post is committed.
   *
   * @param repeated the records that the lane had already
   * @param repeatsMayBeRefused whether it has forgotten which of those it refused the first time
   * @param refused why events became gaps, now or the first time, by their numbers
   * @param tag a causal tag for what follows these events
   * @param answerAtNs the time from which a new post, on any node, is provably later than these
   */
  public record Taken(
      int repeated,
      boolean repeatsMayBeRefused,
      Map<Integer, DropReason> refused,
      Tag tag,
      long answerAtNs)
      implements LaneMessage {}

  /** Nothing was taken, since the node read the events before it knew of this change of rules. */
  public record Stale(int change) implements LaneMessage {}

  /** Backpressure: nothing was taken. */
  public record Busy(String reason) implements LaneMessage {}

  /**
   * Nothing was taken because of the post's numbers, and it becomes a gap unless it is sent again.
   *
   * @param expected the sequence number that the lane would take next, if it knows one
   * @param bookmark what a relayed log has kept with that
   */
  public record Conflict(Cause cause, long expected, @Nullable Long bookmark)
      implements LaneMessage {
    public Conflict(Cause cause, long expected) {
      this(cause, expected, null);
    }

    /** What is wrong with the numbers. */
    public enum Cause {
      /** Events before these are missing. */
      OUT_OF_SEQUENCE,
      /** The lane cannot tell whether it has had these events. */
      FORGOTTEN,
      /** The idempotency key has been used for another body. */
      KEY_REUSED
    }
  }
}
