package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.engine.Sources;
import io.slicewatch.wire.BlockWriter;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands the parts of one post to the intake, as the frames that emitters would send. Each part is a
 * {@link Note.Passing} source, so its events leave nothing behind in the lane's state.
 */
final class PostWriter implements FrameIntake.Refusals {
  /** Keeps the lift of an absurdly old time within what a block can state. */
  private static final long MAX_LIFT_NS = Duration.ofDays(365).toNanos();

  private final EntryDraft draft;
  private final FrameIntake intake;
  private final Post post;
  private final @Nullable PostStamps stamps;
  private final long promisedNs;
  private final long nowNs;
  private final Map<Integer, DropReason> refused = new TreeMap<>();
  private final Set<Post.Line> refusedLines = new HashSet<>();
  private final int[] schemaIndexes;
  private final BlockWriter block = new BlockWriter();
  private @Nullable DeclaredTypes types;

  // Of the part being written.
  private Post.Part part;
  private long lastNs;
  private long taggedNs;
  private int nextTimelyLine;

  /**
   * Prepares to write.
   *
   * @param stamps null if the events come with a promise
   * @param promisedNs what had been promised of those times before this post
   */
  PostWriter(
      EntryDraft draft,
      FrameIntake intake,
      Post post,
      @Nullable PostStamps stamps,
      long promisedNs,
      long nowNs) {
    this.draft = draft;
    this.intake = intake;
    this.post = post;
    this.stamps = stamps;
    this.promisedNs = promisedNs;
    this.nowNs = nowNs;
    this.part = post.parts().getFirst();
    this.schemaIndexes = new int[post.schemas().size()];
  }

  /** Why events became gaps, by their numbers. */
  Map<Integer, DropReason> refused() {
    return refused;
  }

  /** Whether an event became a gap. Others of its record may have counted. */
  boolean hasRefused(Post.Line line) {
    return refusedLines.contains(line);
  }

  /** The types that were written and how many events of each were taken, or null for none. */
  @Nullable DeclaredTypes types() {
    return types;
  }

  /**
   * Writes a part from one of its lines on, and gives the time of its source's last event.
   *
   * @param previousNs that time before this part
   * @param owner the source whose gap and costs these events count towards
   */
  long write(Post.Part written, int fromLine, long previousNs, Source owner) {
    part = written;
    lastNs = previousNs;
    nextTimelyLine = 0;
    if (fromLine == part.lines().size()) {
      return lastNs;
    }
    if (types == null) {
      noteTypes();
    }
    draft.note(
        new Note.Passing(part.source(), part.incarnation(), part.firstSequence() + fromLine));
    Source source = draft.state().source(LaneSource.PASSING);
    types = source.declarations;
    source.gapId = owner.gapId;
    source.judgedUntilNs = promisedNs <= owner.judgedUntilNs ? owner.judgedUntilNs : 0;
    source.overtakesNothing = stamps != null && !stamps.mayBeLate();
    source.happenedAfterNs = happenedAfterNs(owner, fromLine);
    source.dropsInARow = post.parts().size() == 1 ? owner.dropsInARow : 0;
    taggedNs = owner.taggedNs;
    writeFrames(source, fromLine);
    owner.taggedNs = taggedNs;
    owner.dropsInARow = source.dropsInARow;
    owner.frames += source.frames;
    owner.events += source.events;
    return lastNs;
  }

  /** A promise holds by the bound that it was given with, though later events have a wider one. */
  private long happenedAfterNs(Source owner, int fromLine) {
    if (post.relay() != null) {
      // A batch has one bound for both sides, though a suspension widens only the later one.
      return Math.min(owner.promiseNs, promisedNs);
    }
    boolean keepsPromise =
        stamps == null
            && part.lines().stream()
                .skip(fromLine)
                .allMatch(line -> line.timeNs() > owner.postedPromiseNs);
    return keepsPromise ? owner.postedPromiseNs : 0;
  }

  private void noteTypes() {
    List<EventSchema> used = new ArrayList<>();
    Arrays.fill(schemaIndexes, -1);
    for (Post.Part each : post.parts()) {
      for (Post.Line line : each.lines()) {
        if (schemaIndexes[line.schema()] < 0) {
          schemaIndexes[line.schema()] = used.size();
          used.add(post.schemas().get(line.schema()));
        }
      }
    }
    draft.note(new Note.Types(used));
  }

  private void writeFrames(Source source, int fromLine) {
    List<Post.Line> lines = part.lines();
    int overheadBytes = BlockWriter.MAX_OVERHEAD_BYTES + Protocol.TRACE_ID_BYTES;
    byte[] bytes =
        new byte
            [DataFrame.HEADER_BYTES
                + DataFrame.TRAILER_BYTES
                + lines.stream().mapToInt(line -> overheadBytes + line.length()).sum()];
    DataFrame frame = new DataFrame();
    for (int next = fromLine; next < lines.size(); ) {
      // A time from the future is not adopted, so it ends a block, in which times only grow.
      int first = next;
      int at = frame.begin(bytes, 0, 0, 0, part.firstSequence() + first).blockOffset();
      block.reset();
      for (long timeNs = 0; next < lines.size() && !isWild(timeNs); next++) {
        timeNs = time(lines.get(next));
        at = writeRecord(lines.get(next), timeNs, bytes, at);
      }
      int end = frame.finish(at, next - first, 0, DataFrame.Asks.NOTHING);
      intake.take(source, frame.read(bytes, 0, end), bytes, nowNs, Long.MAX_VALUE, this);
      next = Math.max(first + 1, (int) (source.nextSequence - part.firstSequence()));
    }
  }

  /** Gives a line's effective time, and tells the block its bounds and its cause. */
  private long time(Post.Line line) {
    long ownNs = givenNs(line);
    long timeNs = Math.max(Math.max(lastNs, ownNs), line.tagNs() + 1);
    long liftNs;
    if (stamps != null && line.timeNs() == Post.ABSENT) {
      liftNs = timeNs - stamps.firstNs();
      block.bound(stamps.earlyNs(), stamps.lateNs());
    } else {
      Post.Batching batching = post.batching();
      long errorNs =
          batching != null ? batching.errorNs() : requireNonNull(part.ownTimes()).errorNs();
      // As in a file, times with no bound stay exact when only a tag lifts them.
      taggedNs = errorNs == 0 && !isWild(timeNs) ? Math.max(taggedNs, line.tagNs() + 1) : taggedNs;
      liftNs = Math.max(0, timeNs - Math.max(errorNs == 0 ? taggedNs : 0, ownNs));
      block.bound(errorNs, errorNs);
    }
    block.cause(
        isWild(timeNs) ? 0 : Math.min(liftNs, MAX_LIFT_NS),
        Math.max(Tags.NONE, line.tagNs()),
        line.tagGiver());
    lastNs = isWild(timeNs) ? lastNs : timeNs;
    return timeNs;
  }

  private long givenNs(Post.Line line) {
    return stamps != null ? stamps.timeNs(line) : line.timeNs();
  }

  private boolean isWild(long timeNs) {
    return timeNs > nowNs + Protocol.MAX_AHEAD_NS;
  }

  private int writeRecord(Post.Line line, long timeNs, byte[] bytes, int at) {
    int schema = schemaIndexes[line.schema()];
    if (line.lost()) {
      at = block.lost(bytes, at, schema, timeNs, DropReason.OVERFLOW);
    } else if (line.traceOffset() < 0) {
      at = block.event(bytes, at, schema, timeNs);
    } else {
      at = block.tracedEvent(bytes, at, schema, timeNs);
      System.arraycopy(post.values(), line.traceOffset(), bytes, at, Protocol.TRACE_ID_BYTES);
      at += Protocol.TRACE_ID_BYTES;
    }
    System.arraycopy(post.values(), line.offset(), bytes, at, line.length());
    return at + line.length();
  }

  /**
   * If only the line's tag is from the future, its own time stands. Otherwise it happened after its
   * source's last event and promise, and before that source's next event.
   */
  @Override
  public FrameIntake.Between trueTimeOf(long sequence) {
    List<Post.Line> lines = part.lines();
    int index = (int) (sequence - part.firstSequence());
    long ownNs = givenNs(lines.get(index));
    if (!isWild(lines.get(index).timeNs())) {
      long timeNs = Math.clamp(Math.max(lastNs, ownNs), 1, nowNs + Protocol.MAX_AHEAD_NS);
      return new FrameIntake.Between(timeNs, timeNs);
    }
    nextTimelyLine = Math.max(nextTimelyLine, index);
    while (nextTimelyLine < lines.size() && isWild(lines.get(nextTimelyLine).timeNs())) {
      nextTimelyLine++;
    }
    long untilNs = nextTimelyLine < lines.size() ? givenNs(lines.get(nextTimelyLine)) : nowNs;
    long afterNs = Sources.isOrdered(part.incarnation()) ? lastNs : 0;
    untilNs = Math.max(Math.max(1, afterNs), untilNs);
    return new FrameIntake.Between(
        Math.clamp(Math.max(afterNs, promisedNs + 1), 1, untilNs), untilNs);
  }

  @Override
  public void refused(long firstSequence, int count, DropReason reason) {
    int first = (int) (firstSequence - part.firstSequence());
    // No rule can use an event without fields, which is how an undeclared one is logged.
    part.lines().subList(first, first + count).stream()
        .filter(line -> !post.schemas().get(line.schema()).fields().isEmpty())
        .forEach(line -> {
          refused.put(line.number(), reason);
          refusedLines.add(line);
        });
  }

  @Override
  public void heldBack(long fromSequence) {
    throw new IllegalStateException("a post that was admitted is taken whole");
  }

  @Override
  public boolean canWait() {
    return false;
  }
}
