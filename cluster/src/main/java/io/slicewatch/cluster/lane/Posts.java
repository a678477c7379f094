package io.slicewatch.cluster.lane;

import io.slicewatch.wire.BlockWriter;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes {@link Post}s into a lane, by playing the part of their sources' emitters.
 *
 * <p>A source whose events the lane stamps is open only during its post, and is then left retired:
 * the lane remembers its sequence number, and only {@link PostDelays} waits for it. A source with
 * its own times stays open until it closes.
 */
final class Posts {
  static final String HOST = "http";

  /** A source gathers the types of all its posts. Past this many, a stamped one starts afresh. */
  private static final int MAX_GATHERED_TYPES = 256;

  private final Draft draft;
  private final Watch watch;
  private final Registry registry;
  private final Intake intake;
  private final PostDelays delays;
  private final DataFrame frame = new DataFrame();
  private final BlockWriter block = new BlockWriter();
  private long nextStampNs;

  Posts(Draft draft, Watch watch, Registry registry, Intake intake, PostDelays delays) {
    this.draft = draft;
    this.watch = watch;
    this.registry = registry;
    this.intake = intake;
    this.delays = delays;
  }

  /** Gives the answer, which must wait for the next commit. */
  LaneMessage take(Post post, long nowNs, long horizonNs) {
    for (Post.Part part : post.parts()) {
      LaneMessage objection = objectionTo(post, part, nowNs, horizonNs);
      if (objection instanceof Post.Busy && post.mayBeDelayed()) {
        delays.refused(newTypes(post));
      }
      if (objection != null) {
        return objection;
      }
    }
    if (post.mayBeDelayed()) {
      delays.arrived(newTypes(post));
    }
    long stampNs = Math.max(Math.max(nowNs, nextStampNs), draft.state().frontier().commonNs() + 1);
    Map<Integer, DropReason> refused = new TreeMap<>();
    int repeated = 0;
    boolean doubtful = false;
    long tagNs = 0;
    for (Post.Part part : post.parts()) {
      Source source = find(part);
      int repeats = repeats(part, source);
      repeated += repeats;
      doubtful |= source != null && repeats > 0 && source.refused > 0;
      if (source == null || !source.ended() || repeats == 0 || repeats < part.lines().size()) {
        source = open(post, part, source, nowNs);
        write(post, part, source, repeats, stampNs, nowNs, refused);
        finish(part, source, nowNs);
      }
      tagNs = Math.max(tagNs, source.lastNs);
    }
    nextStampNs = stampNs + post.parts().stream().mapToInt(part -> part.lines().size()).sum();
    return new Post.Taken(repeated, doubtful, refused, tagNs);
  }

  /** The types of the events that are not repeats. */
  private Set<String> newTypes(Post post) {
    Set<String> types = new TreeSet<>();
    for (Post.Part part : post.parts()) {
      part.lines().stream()
          .skip(repeats(part, find(part)))
          .forEach(line -> types.add(post.schemas().get(line.schema()).name()));
    }
    return types;
  }

  private @Nullable LaneMessage objectionTo(Post post, Post.Part part, long nowNs, long horizonNs) {
    Source known = find(part);
    if (known != null && part.mustFollow() && part.firstSequence() > known.nextSequence) {
      return new Post.OutOfSequence(known.nextSequence);
    }
    long earliestNs = earliestNs(part, repeats(part, known), nowNs);
    if (repeats(part, known) < part.lines().size() && Math.min(earliestNs, nowNs) > horizonNs) {
      if (known != null && !known.ended()) {
        watch.promised(known, Math.min(earliestNs - 1, nowNs), nowNs);
        watch.heldBack(known);
      }
      return new Post.Busy("the cluster is behind, and applies backpressure");
    }
    boolean full =
        known == null && registry.objectionTo(hello(part, post.schemas(), nowNs)) != null;
    return full
        ? new Post.Busy("the lane has as many sources or event types as it can hold")
        : null;
  }

  /** Opens the source. One whose types have changed gets a new entry, under the same identity. */
  private Source open(Post post, Post.Part part, @Nullable Source known, long nowNs) {
    List<EventSchema> schemas = post.schemas();
    if (known != null && !new HashSet<>(known.declarations.schemas).containsAll(schemas)) {
      Map<String, EventSchema> gathered = new TreeMap<>();
      if (part.ownTimes() || known.declarations.schemas.size() < MAX_GATHERED_TYPES) {
        known.declarations.schemas.forEach(schema -> gathered.put(schema.name(), schema));
      }
      schemas.forEach(schema -> gathered.put(schema.name(), schema));
      schemas = List.copyOf(gathered.values());
      registry.close(
          known, known.hasOpenGap() ? Request.Ending.UNKNOWN_TAIL : Request.Ending.CLEAN);
      draft.note(
          new Note.Opened(
              draft.state().nextRef(),
              info(part, schemas).encode(),
              0,
              known.nextSequence,
              known.lastNs));
    }
    return registry.admit(hello(part, schemas, nowNs), nowNs);
  }

  private void write(
      Post post,
      Post.Part part,
      Source source,
      int repeats,
      long stampNs,
      long nowNs,
      Map<Integer, DropReason> refused) {
    List<Post.Line> lines = part.lines();
    int[] schemaIndexes =
        post.schemas().stream().mapToInt(source.declarations.schemas::indexOf).toArray();
    int overheadBytes = BlockWriter.MAX_OVERHEAD_BYTES + Protocol.TRACE_ID_BYTES;
    byte[] bytes =
        new byte
            [DataFrame.HEADER_BYTES
                + DataFrame.TRAILER_BYTES
                + lines.stream().mapToInt(line -> overheadBytes + line.length()).sum()];
    Intake.Refusals refusals = refusalsOf(part, refused);
    for (int next = repeats; next < lines.size(); ) {
      // A time from the future is not adopted, so it ends a block, in which times only grow.
      int first = next;
      int at = frame.begin(bytes, 0, 0, 0, part.firstSequence() + first).blockOffset();
      block.reset();
      for (long timeNs = source.lastNs;
          next < lines.size() && (next == first || timeNs <= nowNs + Protocol.MAX_AHEAD_NS);
          next++) {
        Post.Line line = lines.get(next);
        long ownNs = part.ownTimes() ? line.timeNs() : stampNs + line.number();
        timeNs = Math.max(Math.max(timeNs, ownNs), line.tagNs() + 1);
        at = writeRecord(post.values(), line, schemaIndexes[line.schema()], timeNs, bytes, at);
      }
      int end = frame.finish(at, next - first, 0, DataFrame.Asks.NOTHING);
      intake.take(source, frame.read(bytes, 0, end), bytes, nowNs, Long.MAX_VALUE, refusals);
      next = Math.max(first + 1, (int) (source.nextSequence - part.firstSequence()));
    }
  }

  private int writeRecord(
      byte[] values, Post.Line line, int schema, long timeNs, byte[] bytes, int at) {
    if (line.lost()) {
      at = block.lost(bytes, at, schema, timeNs, DropReason.OVERFLOW);
    } else if (line.traceOffset() < 0) {
      at = block.event(bytes, at, schema, timeNs);
    } else {
      at = block.tracedEvent(bytes, at, schema, timeNs);
      System.arraycopy(values, line.traceOffset(), bytes, at, Protocol.TRACE_ID_BYTES);
      at += Protocol.TRACE_ID_BYTES;
    }
    System.arraycopy(values, line.offset(), bytes, at, line.length());
    return at + line.length();
  }

  private void finish(Post.Part part, Source source, long nowNs) {
    if (part.ownTimes() && !part.closes()) {
      watch.promised(source, part.promiseNs(), nowNs);
      if (source.promiseNs > source.postedPromiseNs) {
        draft.note(new Note.Promised(source.ref(), source.promiseNs));
      }
    } else {
      registry.close(source, Request.Ending.CLEAN);
      draft.note(new Note.Standing(source.ref(), Note.Phase.RETIRED, 0, nowNs));
    }
  }

  private static Intake.Refusals refusalsOf(Post.Part part, Map<Integer, DropReason> refused) {
    return new Intake.Refusals() {
      @Override
      public void refused(long firstSequence, int count, DropReason reason) {
        int first = (int) (firstSequence - part.firstSequence());
        part.lines()
            .subList(first, first + count)
            .forEach(line -> refused.put(line.number(), reason));
      }

      @Override
      public void heldBack(long fromSequence) {
        throw new IllegalStateException("a post that was admitted is taken whole");
      }

      @Override
      public boolean canWait() {
        return false;
      }
    };
  }

  private @Nullable Source find(Post.Part part) {
    return draft.state().find(info(part, List.of()), 0);
  }

  private static int repeats(Post.Part part, @Nullable Source known) {
    return known == null
        ? 0
        : Math.clamp(known.nextSequence - part.firstSequence(), 0, part.lines().size());
  }

  /** A time that nothing from this line on, in this post or a later one, is earlier than. */
  private static long earliestNs(Post.Part part, int fromLine, long nowNs) {
    if (!part.ownTimes()) {
      return nowNs;
    }
    long afterNs = part.closes() ? Long.MAX_VALUE : part.promiseNs() + 1;
    return Math.max(
        0,
        part.lines().stream()
            .skip(fromLine)
            .mapToLong(Post.Line::timeNs)
            .reduce(afterNs, Math::min));
  }

  private static Request.Hello hello(Post.Part part, List<EventSchema> schemas, long nowNs) {
    return new Request.Hello(
        0, 0, info(part, schemas), 0, part.firstSequence(), earliestNs(part, 0, nowNs));
  }

  private static SourceInfo info(Post.Part part, List<EventSchema> schemas) {
    return new SourceInfo(part.source(), part.incarnation(), HOST, 0, true, schemas);
  }
}
