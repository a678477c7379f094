package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes the posts that relay a log from outside, such as a Kafka partition.
 *
 * <p>The log is a source that has no events. It gives the promises, and its sequence number is the
 * position up to which the log has been read. The events belong to their own sources, which are
 * open only during a post. So two producers that share a partition still race, and the position
 * moves in the same entry as the events.
 */
final class Relays {
  /** Events without a source are spread over this many at most. See {@link #splitByOrder}. */
  private static final int MAX_UNNAMED_SOURCES = 16;

  private static final int LOG_ITSELF = -1;

  private final Draft draft;
  private final Watch watch;
  private final Registry registry;
  private final Intake intake;
  private final Posts posts;

  Relays(Draft draft, Watch watch, Registry registry, Intake intake, Posts posts) {
    this.draft = draft;
    this.watch = watch;
    this.registry = registry;
    this.intake = intake;
    this.posts = posts;
  }

  LaneMessage take(Post post, Post.Relay relay, long nowNs, long horizonNs) {
    Post.Part given = post.parts().getFirst();
    Post.Part log = identified(given, given.source(), LOG_ITSELF, List.of());
    Source known = recall(log);
    if (log.firstSequence() < 0 || (known != null && known.nextSequence != log.firstSequence())) {
      long position = known == null ? -1 : known.nextSequence;
      return new Post.Conflict(Post.Conflict.Cause.OUT_OF_SEQUENCE, position);
    }
    long earliestNs = earliestNs(post, relay);
    if (earliestNs != Long.MAX_VALUE && Math.min(earliestNs, nowNs) > horizonNs) {
      if (known != null && !known.ended()) {
        Post.OwnTimes own = requireNonNull(log.ownTimes());
        watch.promised(known, Math.min(earliestNs - 1, own.promiseNs() - own.errorNs()), nowNs);
        watch.heard(known);
      }
      return Posts.backpressure();
    } else if (known == null && posts.isFull(post.schemas(), log, nowNs)) {
      return Posts.full();
    }

    long promisedNs = known == null ? 0 : known.promiseNs;
    Source source = posts.open(post.schemas(), log, known, nowNs);
    source.usualLagNs = relay.delayNs() + Protocol.PERIOD_NS;
    relay.losses().forEach(loss -> record(loss, source, promisedNs, nowNs));
    for (String type : relay.undeclared()) {
      Map<String, Long> used = draft.state().firstUseNs();
      boolean isKept = used.size() < Protocol.MAX_EVENT_TYPES || used.containsKey(type);
      intake.noteUse(isKept ? type : PastTypes.ANY, Math.min(promisedNs + 1, nowNs));
    }
    Map<Integer, DropReason> refused = new HashMap<>();
    for (Post.Part part : sourcesOf(post, relay)) {
      List<EventSchema> used =
          part.lines().stream()
              .mapToInt(Post.Line::schema)
              .distinct()
              .mapToObj(post.schemas()::get)
              .toList();
      Source writer = posts.open(used, part, recall(part), nowNs);
      new PostWriter(post, part, writer, null, refused).write(intake, 0, nowNs);
      posts.finish(part, writer, nowNs);
    }
    if (relay.next() > source.nextSequence) {
      draft.note(new Note.Skipped(source.ref(), relay.next(), 0, false));
    }
    posts.finish(log, source, nowNs);
    return new Post.Taken(0, false, refused, 0, 0);
  }

  /** A loss cannot be earlier than the log has promised, unless it is of records that are old. */
  private void record(Post.Loss loss, Source source, long promisedNs, long nowNs) {
    long untilNs = Math.clamp(loss.untilNs(), 1, nowNs + Protocol.MAX_AHEAD_NS);
    boolean isOld = loss.reason() == Gap.Reason.LATE && loss.fromNs() > 0;
    long fromNs =
        isOld || untilNs <= promisedNs ? loss.fromNs() : Math.max(loss.fromNs(), promisedNs + 1);
    List<String> types = loss.types().isEmpty() ? source.declarations.names : loss.types();
    if (!types.isEmpty()) {
      intake.stretch(source, types, Math.clamp(fromNs, 1, untilNs), untilNs, loss.reason());
    }
  }

  private static long earliestNs(Post post, Post.Relay relay) {
    long earliestNs = Long.MAX_VALUE;
    for (Post.Part part : post.parts()) {
      long errorNs = requireNonNull(part.ownTimes()).errorNs();
      for (Post.Line line : part.lines()) {
        earliestNs = Math.min(earliestNs, Math.max(line.timeNs(), errorNs) - errorNs);
      }
    }
    for (Post.Loss loss : relay.losses()) {
      earliestNs = Math.min(earliestNs, loss.fromNs());
    }
    return earliestNs;
  }

  /** The first part has the events without a source, and each other part has one source's. */
  private List<Post.Part> sourcesOf(Post post, Post.Relay relay) {
    Post.Part log = post.parts().getFirst();
    List<Post.Part> parts = new ArrayList<>();
    if (relay.isOneSource()) {
      parts.add(transientPart(log, log.source(), log.incarnation(), log.lines()));
    } else {
      parts.addAll(splitByOrder(log));
    }
    for (Post.Part named : post.parts().subList(1, post.parts().size())) {
      parts.add(identified(log, named.source(), MAX_UNNAMED_SOURCES, named.lines()));
    }
    parts.removeIf(part -> part.lines().isEmpty());
    return parts;
  }

  /**
   * Events without a source may come from many producers. Those whose times agree with their order
   * in the log count as one source's. One that goes back in time joins the first source whose time
   * it does not go back from, so that its time places it, and it races with its neighbours.
   */
  private List<Post.Part> splitByOrder(Post.Part log) {
    List<Post.Part> parts = new ArrayList<>();
    long[] lastNs = new long[MAX_UNNAMED_SOURCES];
    for (Post.Line line : log.lines()) {
      long timeNs = Math.max(line.timeNs(), line.tagNs() + 1);
      for (int i = 0; ; i++) {
        if (i == parts.size()) {
          parts.add(identified(log, log.source(), i, new ArrayList<>()));
          Source known = recall(parts.get(i));
          lastNs[i] = known == null ? Long.MIN_VALUE : known.lastNs;
        }
        if (timeNs >= lastNs[i] || i == MAX_UNNAMED_SOURCES - 1) {
          parts.get(i).lines().add(line);
          lastNs[i] = timeNs;
          break;
        }
      }
    }
    return parts;
  }

  /** Gives a log's sources incarnations of their own, which no other log shares. */
  private static Post.Part identified(Post.Part log, String name, int role, List<Post.Line> lines) {
    long incarnation =
        Hashing.komihash5_0()
            .hashLongLongLongToLong(log.incarnation(), Post.hash(log.source() + "\n" + name), role);
    return role == LOG_ITSELF
        ? log.withoutLines().numbered(incarnation, log.firstSequence())
        : transientPart(log, name, incarnation, lines);
  }

  /** It is numbered from the log's position, which advances by at least one for each event. */
  private static Post.Part transientPart(
      Post.Part log, String name, long incarnation, List<Post.Line> lines) {
    Post.OwnTimes closing =
        new Post.OwnTimes(requireNonNull(log.ownTimes()).errorNs(), Post.ABSENT, true);
    return new Post.Part(name, log.numbering(), incarnation, log.firstSequence(), closing, lines);
  }

  private @Nullable Source recall(Post.Part part) {
    return registry.recall(Posts.info(part, List.of()), 0);
  }
}
