package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.wire.BlockWriter;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hands one source's share of a post to the intake, as the frames that an emitter would send. */
final class PostWriter implements Intake.Refusals {
  /** Keeps the lift of an absurdly old time within what a block can state. */
  private static final long MAX_LIFT_NS = Duration.ofDays(365).toNanos();

  private final Post post;
  private final Post.Part part;
  private final Source source;
  private final @Nullable Stamps stamps;
  private final Map<Integer, DropReason> refused;
  private final int[] schemaIndexes;
  private final BlockWriter block = new BlockWriter();

  /**
   * Prepares to write.
   *
   * @param stamps null if the source gives its own times
   * @param refused gets the reasons why events became gaps, by their numbers
   */
  PostWriter(
      Post post,
      Post.Part part,
      Source source,
      @Nullable Stamps stamps,
      Map<Integer, DropReason> refused) {
    this.post = post;
    this.part = part;
    this.source = source;
    this.stamps = stamps;
    this.refused = refused;
    this.schemaIndexes =
        post.schemas().stream().mapToInt(source.declarations.schemas::indexOf).toArray();
  }

  void write(Intake intake, int fromLine, long nowNs) {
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
      for (long timeNs = source.lastNs;
          next < lines.size() && (next == first || timeNs <= nowNs + Protocol.MAX_AHEAD_NS);
          next++) {
        timeNs = time(lines.get(next), timeNs, nowNs);
        at = writeRecord(lines.get(next), timeNs, bytes, at);
      }
      int end = frame.finish(at, next - first, 0, DataFrame.Asks.NOTHING);
      intake.take(source, frame.read(bytes, 0, end), bytes, nowNs, Long.MAX_VALUE, this);
      next = Math.max(first + 1, (int) (source.nextSequence - part.firstSequence()));
    }
  }

  /** Gives a line's effective time, and tells the block its bounds and its cause. */
  private long time(Post.Line line, long previousNs, long nowNs) {
    long timeNs;
    long liftNs;
    if (stamps != null) {
      timeNs = Math.max(previousNs, stamps.timeNs(line));
      liftNs = timeNs - stamps.firstNs();
      block.bound(stamps.earlyNs(), stamps.lateNs());
    } else {
      long errorNs = requireNonNull(part.ownTimes()).errorNs();
      timeNs = Math.max(Math.max(previousNs, line.timeNs()), line.tagNs() + 1);
      // As in a file, times with no bound stay exact when they are lifted.
      liftNs = errorNs == 0 ? 0 : timeNs - Math.max(0, line.timeNs());
      block.bound(errorNs, errorNs);
    }
    boolean isWild = timeNs > nowNs + Protocol.MAX_AHEAD_NS;
    block.cause(isWild ? 0 : Math.min(liftNs, MAX_LIFT_NS), Math.max(Tags.NONE, line.tagNs()));
    return timeNs;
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

  @Override
  public void refused(long firstSequence, int count, DropReason reason) {
    int first = (int) (firstSequence - part.firstSequence());
    part.lines().subList(first, first + count).forEach(line -> refused.put(line.number(), reason));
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
