package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.Tags;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes {@link Post}s into a lane, by playing the part of their sources' emitters.
 *
 * <p>A source whose events the cluster stamps is open only during its post, and is then left
 * retired: the lane remembers its sequence number, and only {@link PostWatch} waits for it. A
 * source with its own times stays open until it closes.
 */
final class Posts {
  static final String HOST = "http";

  /** A source gathers the types of all its posts. Past this many, a stamped one starts afresh. */
  private static final int MAX_GATHERED_TYPES = 256;

  /** An answer waits out the nodes' clock errors, up to this much of each. */
  private static final long MAX_AWAITED_ERROR_NS = 100_000_000;

  /** No client gives up on a node sooner. */
  private static final long STALL_NS = 100_000_000;

  private final Draft draft;
  private final ClusterClock clock;
  private final Watch watch;
  private final Registry registry;
  private final Intake intake;
  private final PostWatch postWatch;
  private final RefusedPosts refusedPosts;
  private final Relays relays;

  Posts(
      Draft draft,
      ClusterClock clock,
      Watch watch,
      Registry registry,
      Intake intake,
      PostWatch postWatch,
      RefusedPosts refusedPosts) {
    this.draft = draft;
    this.clock = clock;
    this.watch = watch;
    this.registry = registry;
    this.intake = intake;
    this.postWatch = postWatch;
    this.refusedPosts = refusedPosts;
    this.relays = new Relays(draft, watch, registry, intake, this);
  }

  /**
   * Gives the answer, which must wait for the next commit.
   *
   * @param refused whether its node has refused it, so that it is only to become a gap
   */
  LaneMessage take(Post sent, boolean refused, long horizonNs) {
    long nowNs = clock.nowNs();
    if (sent.relay() != null) {
      return relays.take(sent, sent.relay(), nowNs, horizonNs);
    }
    Post post = sent.with(sent.parts().stream().map(this::identify).toList(), sent.arrival());
    LaneMessage answer = refused ? new Post.Noted() : null;
    for (int i = 0; answer == null && i < post.parts().size(); i++) {
      answer = objectionTo(post, post.parts().get(i), nowNs, horizonNs);
    }
    if (answer == null) {
      return accept(post, nowNs);
    }
    if (!(answer instanceof Post.Busy) && nowNs <= horizonNs) {
      boolean skips =
          answer instanceof Post.Conflict conflict
              && conflict.cause() == Post.Conflict.Cause.OUT_OF_SEQUENCE;
      refusedPosts.add(post, skips ? find(post.parts().getFirst()) : null, nowNs);
      return answer;
    }
    if (post.arrival() != null) {
      postWatch.expect(newTypes(post));
      postWatch.keptOut(nowNs);
    }
    return answer instanceof Post.Busy ? answer : backpressure();
  }

  /**
   * Equal incarnations never race, so two clients that chose the same text must get different ones.
   * A source that was opened under the text's hash alone, by version 0.1.0, keeps that.
   */
  private Post.Part identify(Post.Part part) {
    if (part.numbering() != Post.Numbering.CLIENT || find(part) != null) {
      return part;
    }
    long incarnation =
        Hashing.komihash5_0().hashLongLongToLong(part.incarnation(), Post.hash(part.source()));
    return part.numbered(incarnation, part.firstSequence());
  }

  private @Nullable LaneMessage objectionTo(Post post, Post.Part part, long nowNs, long horizonNs) {
    Source known = registry.recall(info(part, post.schemas()), 0);
    Post.Conflict.Cause conflict = conflictOf(part, known);
    if (conflict != null) {
      return new Post.Conflict(conflict, known == null ? 0 : known.nextSequence);
    }
    long earliestNs = earliestNs(part, repeats(part, known), nowNs);
    if (repeats(part, known) < part.lines().size() && Math.min(earliestNs, nowNs) > horizonNs) {
      if (known != null && !known.ended()) {
        watch.promised(known, Math.min(earliestNs - 1, nowNs), nowNs);
        watch.heldBack(known);
      }
      return backpressure();
    }
    return known == null && isFull(post.schemas(), part, nowNs) ? full() : null;
  }

  /** Whether the lane has no room for a new source. */
  boolean isFull(List<EventSchema> schemas, Post.Part part, long nowNs) {
    return registry.objectionTo(hello(part, schemas, nowNs)) != null;
  }

  static Post.Busy full() {
    return new Post.Busy("the lane has as many sources or event types as it can hold");
  }

  static Post.Busy backpressure() {
    return new Post.Busy("the cluster is behind, and applies backpressure");
  }

  private Post.Conflict.@Nullable Cause conflictOf(Post.Part part, @Nullable Source known) {
    long first = part.firstSequence();
    if (part.numbering() == Post.Numbering.NODE) {
      return null;
    } else if (known == null) {
      Receipts receipts = draft.state().receipts();
      boolean continues = part.numbering() == Post.Numbering.CLIENT && first > 0;
      return receipts.hasForgotten(info(part, List.of())) || (continues && receipts.hasDropped())
          ? Post.Conflict.Cause.FORGOTTEN
          : null;
    } else if (part.numbering() == Post.Numbering.KEY) {
      boolean isSameBody = first + part.lines().size() == known.nextSequence;
      return isSameBody ? null : Post.Conflict.Cause.KEY_REUSED;
    } else if (first < known.firstSequence && !part.lines().isEmpty()) {
      return Post.Conflict.Cause.FORGOTTEN;
    }
    return first > known.nextSequence ? Post.Conflict.Cause.OUT_OF_SEQUENCE : null;
  }

  private Post.Taken accept(Post post, long nowNs) {
    Stamps stamps = post.parts().getFirst().ownTimes() == null ? stamp(post, nowNs) : null;
    if (stamps == null) {
      refusedPosts.replace(post);
    }
    Map<Integer, DropReason> refused = new TreeMap<>();
    int repeated = 0;
    boolean doubtful = false;
    long lastNs = 0;
    for (Post.Part part : post.parts()) {
      Source source = find(part);
      int repeats = repeats(part, source);
      repeated += repeats;
      doubtful |= source != null && repeats > 0 && source.refused > 0;
      if (source == null || !source.ended() || repeats == 0 || repeats < part.lines().size()) {
        source = open(post.schemas(), part, source, stamps == null ? nowNs : stamps.firstNs());
        new PostWriter(post, part, source, stamps, refused).write(intake, repeats, nowNs);
        finish(part, source, nowNs);
      }
      // A source that came back from its receipt has no last time.
      lastNs = Math.max(lastNs, source.lastNs > 0 ? source.lastNs : nowNs);
    }
    long tagNs = Tags.sign(lastNs, post.parts().getFirst().incarnation());
    // This post may be late by one node's error, and the next early by another's, on either clock.
    long errorNs = Math.min(postWatch.greatestErrorNs(), MAX_AWAITED_ERROR_NS);
    return new Post.Taken(
        repeated, doubtful, refused, tagNs, stamps == null ? 0 : tagNs + 1 + 4 * errorNs);
  }

  /** Decides the times of a post that has none, and makes a gap if it was kept out for too long. */
  private Stamps stamp(Post post, long nowNs) {
    Post.Arrival arrival =
        Objects.requireNonNullElse(post.arrival(), new Post.Arrival(nowNs, nowNs, clock.errorNs()));
    Set<String> types = newTypes(post);
    if (wasOvertaken(post, arrival)) {
      post.schemas().forEach(schema -> types.add(schema.name()));
      postWatch.keptOut(arrival.earliestNs());
    }
    long firstNs = Math.min(arrival.readNs(), nowNs);
    firstNs = Math.max(firstNs, draft.state().frontier().ofAny(List.copyOf(types)) + 1);
    for (Post.Part part : post.parts()) {
      Source known = find(part);
      firstNs = Math.max(firstNs, known == null ? 0 : known.lastNs + 1);
    }
    long refusedFromNs = types.isEmpty() ? Long.MAX_VALUE : refusedPosts.replace(post);
    // However wrong the node's clock is, it had got this far when it let the frontier pass.
    long openNs = draft.state().frontier().ofAll(types) + 1;
    long earliestNs =
        Math.clamp(openNs, arrival.earliestNs() - arrival.errorNs(), arrival.earliestNs());
    if (post.arrival() != null && !types.isEmpty()) {
      earliestNs = Math.min(earliestNs, refusedFromNs);
      if (firstNs - earliestNs > Protocol.MAX_ERROR_NS) {
        postWatch.keptOut(earliestNs);
      }
      if (postWatch.arrived(types, earliestNs)) {
        // The gap stands for the wait, so the bound need not.
        earliestNs = Math.max(earliestNs, firstNs - arrival.errorNs());
      }
    }
    return new Stamps(post, firstNs, earliestNs, arrival.readNs() + arrival.errorNs(), nowNs);
  }

  /**
   * Whether this post sat in a stalled node while its client gave up and sent it to another. The
   * bounds of that second try then miss when its events happened.
   */
  private boolean wasOvertaken(Post post, Post.Arrival arrival) {
    Post.Part part = post.parts().getFirst();
    Source known = find(part);
    return part.numbering() != Post.Numbering.NODE
        && known != null
        && repeats(part, known) > 0
        && arrival.readNs() - arrival.earliestNs() > STALL_NS
        && known.lastNs > arrival.earliestNs()
        && known.lastNs < arrival.readNs();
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

  /** Opens the source. One whose types have changed gets a new entry, under the same identity. */
  Source open(List<EventSchema> used, Post.Part part, @Nullable Source known, long nowNs) {
    List<EventSchema> schemas = used;
    if (known != null && !new HashSet<>(known.declarations.schemas).containsAll(schemas)) {
      Map<String, EventSchema> gathered = new TreeMap<>();
      if (part.ownTimes() != null || known.declarations.schemas.size() < MAX_GATHERED_TYPES) {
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
              known.firstSequence,
              known.nextSequence,
              known.lastNs));
    }
    Request.Hello hello = hello(part, schemas, nowNs);
    Source source = registry.open(hello, nowNs);
    if (part.firstSequence() > source.nextSequence) {
      // A node's numbers run on through posts that had nothing from this source.
      draft.note(new Note.Skipped(source.ref(), part.firstSequence(), 0, false));
    }
    watch.promised(source, Math.min(hello.earliestNs(), nowNs) - 1, nowNs);
    return source;
  }

  void finish(Post.Part part, Source source, long nowNs) {
    Post.OwnTimes own = part.ownTimes();
    if (own == null || own.closes()) {
      registry.close(source, Request.Ending.CLEAN);
      draft.note(new Note.Standing(source.ref(), Note.Phase.RETIRED, 0, nowNs));
      return;
    }
    // Without a bound, an event that is lifted past the source's last one truly is that late.
    long promiseNs =
        own.errorNs() == 0
            ? Math.max(own.promiseNs(), source.lastNs - 1)
            : own.promiseNs() - own.errorNs();
    watch.promised(source, promiseNs, nowNs);
    if (source.promiseNs > source.postedPromiseNs) {
      draft.note(new Note.Promised(source.ref(), source.promiseNs));
    }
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
    Post.OwnTimes own = part.ownTimes();
    if (own == null) {
      return nowNs;
    }
    long afterNs = own.closes() ? Long.MAX_VALUE : own.promiseNs() + 1;
    long earliestNs =
        part.lines().stream()
            .skip(fromLine)
            .mapToLong(Post.Line::timeNs)
            .reduce(afterNs, Math::min);
    return Math.max(own.errorNs(), earliestNs) - own.errorNs();
  }

  private static Request.Hello hello(Post.Part part, List<EventSchema> schemas, long nowNs) {
    return new Request.Hello(
        0, 0, info(part, schemas), 0, part.firstSequence(), earliestNs(part, 0, nowNs));
  }

  static SourceInfo info(Post.Part part, List<EventSchema> schemas) {
    return new SourceInfo(part.source(), part.incarnation(), HOST, 0, true, schemas);
  }
}
