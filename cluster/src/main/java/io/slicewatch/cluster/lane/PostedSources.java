package io.slicewatch.cluster.lane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.program.Renames;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The sources that a lane makes to hold the sequence numbers and promises of posts. There is one
 * for a client that numbers its events, for a relayed log, for each idempotency key, and for each
 * series of numbers that a node lends to posts which have none.
 *
 * <p>They have no events of their own, and know their types only by name. One whose events the
 * cluster stamps is retired from the start: it serves to recognise retries, and only {@link
 * PostWatermark} waits for its posts. One with its own times stays open until it closes.
 */
final class PostedSources {
  /** A source gathers the types of all its posts, but no undeclared names past this many. */
  private static final int MAX_GATHERED_NAMES = 256;

  private static final long ALL_TYPES = 1;

  private final EntryDraft draft;
  private final SourceGaps gaps;
  private final SourceWatch watch;
  private final SourceRegistry registry;
  private final Bridges bridges;
  private final Map<String, Long> acceptedByType = new TreeMap<>();

  PostedSources(
      EntryDraft draft,
      SourceWatch watch,
      SourceRegistry registry,
      SourceGaps gaps,
      Bridges bridges) {
    this.draft = draft;
    this.gaps = gaps;
    this.watch = watch;
    this.registry = registry;
    this.bridges = bridges;
  }

  /** Finds the source that has a part's numbers, even if only its receipt is left. */
  @Nullable Source recall(Post post, Post.Part part) {
    return registry.recall(info(part, hostOf(post)), 0, draft.state().nextPostedRef());
  }

  /**
   * Finds the source of a numbered client that posts without times. A receipt keeps no types, so
   * one that is back from its receipt counts from then on as having sent all that it may have.
   */
  @Nullable Source recallClient(Post post, Poster poster) {
    Post.Part part = post.parts().getFirst();
    if (part.numbering() != Post.Numbering.CLIENT || part.ownTimes() != null) {
      return null;
    }
    boolean wasKnown = draft.state().find(info(part), 0) != null;
    Source client = recall(post, part);
    if (client != null && !wasKnown) {
      Collection<String> types =
          poster.types().isEmpty() ? draft.state().postedNs().keySet() : poster.types();
      declare(client, types.stream().sorted().limit(Protocol.MAX_EVENT_TYPES).toList(), 0);
    }
    return client;
  }

  /** Says why the lane has no room for a new source, or gives null. */
  Post.@Nullable Busy objectionTo(Post.Part part, long nowNs) {
    if (part.numbering() != Post.Numbering.NODE && draft.state().receipts().isFull()) {
      return new Post.Busy(
          "the lane has had as many new keys and incarnations as it can remember for "
              + Receipts.KEPT_FOR.toMinutes()
              + " minutes");
    }
    return part.ownTimes() != null
            && registry.objectionTo(hello(part, PostIntake.HOST, nowNs)) != null
        ? new Post.Busy("the lane has as many sources or event types as it can hold")
        : null;
  }

  /** Makes the source of a post without times. */
  Source enrol(Post.Part part, long nowNs) {
    int ref = draft.state().nextPostedRef();
    long first = part.firstSequence();
    draft.note(new Note.Opened(ref, info(part).encode(), 0, first, first, 0));
    draft.note(new Note.Standing(ref, Note.Phase.RETIRED, 0, nowNs));
    return draft.state().source(ref);
  }

  /**
   * Whether a post with no new events only repeats a promise of a source that has ended since. It
   * must not open that source again, for nothing would ever close it.
   */
  static boolean isStale(Post.Part part, @Nullable Source known) {
    Post.OwnTimes own = requireNonNull(part.ownTimes());
    return known != null
        && known.ended()
        && !own.closes()
        && own.promiseNs() <= Math.max(known.settledNs, known.postedPromiseNs) + own.errorNs();
  }

  /** What a source with its own times has promised so far. A new one can bring nothing earlier. */
  long promisedNs(@Nullable Source known) {
    return known == null || known.ended() ? draft.state().frontier().commonNs() : known.promiseNs;
  }

  /** Opens a source with its own times, if it is not open. That alone is no sign of life. */
  Source open(Post post, Post.Part part, long nowNs) {
    return open(post, part, earliestNs(part, 0, nowNs), nowNs);
  }

  private Source open(Post post, Post.Part part, long earliestNs, long nowNs) {
    Request.Hello hello = hello(part, hostOf(post), earliestNs);
    boolean isNew = draft.state().find(hello.source(), 0) == null;
    Source source = registry.open(hello, draft.state().nextPostedRef(), nowNs);
    gather(source, post);
    String host = hello.source().host();
    if (!host.equals(PostIntake.HOST) && !host.equals(source.info.host())) {
      draft.note(new Note.Rehosted(source.ref(), host));
    }
    if (isNew && hello.earliestNs() <= 1) {
      source.promiseNs = draft.state().floorNs(source);
    }
    if (post.relay() == null) {
      if (isNew) {
        bridges.started(source, hello.earliestNs());
      }
      bridges.succeed(source);
    }
    watch.promised(source, Math.min(hello.earliestNs(), nowNs) - 1, nowNs);
    gaps.noteArrears(source);
    registry.standIns().review(source);
    return source;
  }

  /** Opens a relayed log, whose batch has events from this time on. */
  Source openLog(Post post, Post.Part log, long earliestNs, long nowNs) {
    Source source = open(post, log, nowNs);
    registry.brings(source, earliestNs);
    return source;
  }

  /**
   * Waits for a source with its own times while its post is turned away, which is no fault of its
   * own. That may be its first contact.
   *
   * @param promiseNs a time that the events which it has yet to bring are later than
   */
  Source holdBack(Post post, Post.Part part, long promiseNs, long nowNs) {
    Source source = open(post, part, promiseNs + 1, nowNs);
    if (post.relay() == null) {
      watch.heldBack(source);
    } else {
      // A log may have to bring a whole backlog before it can promise, so it holds only its types.
      watch.heard(source);
    }
    return source;
  }

  /**
   * Adds a post's types to its source's. If the source lists others than it did, they replace them.
   */
  void gather(Source source, Post post) {
    Post.OwnTimes own = post.parts().getFirst().ownTimes();
    long listing = own == null ? 0 : listingOf(own.types());
    boolean isRelisted = listing != source.listing;
    Set<String> types = new HashSet<>(isRelisted ? List.of() : source.declarations.names);
    boolean takesUndeclared = post.relay() != null || types.size() < MAX_GATHERED_NAMES;
    List<String> given =
        post.schemas().stream()
            .filter(schema -> takesUndeclared || !schema.fields().isEmpty())
            .map(EventSchema::name)
            .toList();
    if (types.addAll(given) || isRelisted) {
      declare(source, types.size() <= Protocol.MAX_EVENT_TYPES ? types : given, listing);
    }
  }

  /** Gives the open sources their types' heirs, and those that have all types the declared ones. */
  void declareToAll(Collection<String> declared, Renames renames) {
    for (Source source : draft.state().sources()) {
      boolean hasAll = source.listing == ALL_TYPES;
      if (!source.ended() && (hasAll || (!source.isEmitter() && !renames.isEmpty()))) {
        Set<String> types = new HashSet<>(source.declarations.names);
        if (types.addAll(hasAll ? declared : renames.heirsOf(types))) {
          declare(source, types, source.listing);
          gaps.widen(source);
        }
      }
    }
  }

  private void declare(Source source, Collection<String> types, long listing) {
    draft.note(new Note.Declared(source.ref(), List.copyOf(new TreeSet<>(types)), listing));
  }

  private static long listingOf(@Nullable List<String> types) {
    return types == null ? ALL_TYPES : Post.hash(String.join(",", new TreeSet<>(types)));
  }

  /** Records how far a source has got, once a post's events are written. */
  void wrote(Source source, PostWriter writer, long nextSequence, long lastNs, long settledNs) {
    if (nextSequence <= source.nextSequence) {
      return;
    }
    DeclaredTypes types = writer.types();
    long taken = types == null ? 0 : LongStream.of(types.taken).sum();
    draft.note(
        new Note.Wrote(
            source.ref(), nextSequence, taken, writer.refused().size(), lastNs, settledNs));
    watch.sent(source, taken == 0 && !writer.refused().isEmpty());
    for (int i = 0; types != null && i < types.taken.length; i++) {
      if (draft.state().firstUseNs().containsKey(types.names.get(i))) {
        acceptedByType.merge(types.names.get(i), types.taken[i], Long::sum);
      }
    }
  }

  /** A log whose backlog is being worked off is not silent, though its promise stands still. */
  void catchesUp(Source log) {
    watch.heard(log);
  }

  /** Takes the promise of a part with its own times, or closes or pauses its source. */
  void finish(Post.Part part, Source source, long nowNs) {
    Post.OwnTimes own = requireNonNull(part.ownTimes());
    if (own.closes()) {
      registry.close(source, Request.Ending.CLEAN);
      draft.note(new Note.Standing(source.ref(), Note.Phase.RETIRED, 0, nowNs));
      settle(source, own, nowNs);
      return;
    } else if (own.pauses()) {
      bridges.pause(source);
      settle(source, own, nowNs);
    } else if (own.promiseNs() > source.settledNs) {
      bridges.endPause(source);
    }
    long promiseNs = own.promiseNs() - own.errorNs();
    watch.promised(source, promiseNs, nowNs);
    watch.stated(source, own.promiseNs());
    // The lane may have taken more for granted, which says nothing of when events happened.
    long givenNs = Math.min(source.promiseNs, promiseNs);
    if (givenNs > source.postedPromiseNs) {
      draft.note(new Note.Promised(source.ref(), givenNs));
    }
  }

  /** Records the latest promise that a post which a close or a pause has overtaken may bring. */
  private void settle(Source source, Post.OwnTimes own, long nowNs) {
    long settledNs = Math.max(own.promiseNs(), nowNs + Protocol.MAX_AHEAD_NS);
    draft.note(new Note.Wrote(source.ref(), source.nextSequence, 0, 0, source.lastNs, settledNs));
  }

  /** The events that posts have brought in this term, with every type that was lately posted. */
  Map<String, Long> acceptedByType() {
    Map<String, Long> byType = new TreeMap<>(acceptedByType);
    draft.state().postedNs().keySet().stream()
        .filter(draft.state().firstUseNs()::containsKey)
        .forEach(type -> byType.putIfAbsent(type, 0L));
    return byType;
  }

  /** A time that nothing from this line on, in this post or a later one, is earlier than. */
  static long earliestNs(Post.Part part, int fromLine, long nowNs) {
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

  private static Request.Hello hello(Post.Part part, String host, long earliestNs) {
    return new Request.Hello(0, 0, info(part, host), 0, part.firstSequence(), earliestNs);
  }

  private static String hostOf(Post post) {
    return hostOr(post.relay() == null ? null : post.relay().host());
  }

  /** A host, or what stands for one that is not known. */
  static String hostOr(@Nullable String host) {
    return host == null || host.isEmpty() || host.getBytes(UTF_8).length > Protocol.MAX_NAME_BYTES
        ? PostIntake.HOST
        : host;
  }

  static SourceInfo info(Post.Part part) {
    return info(part, PostIntake.HOST);
  }

  /** A node's numbers run through all its posts, whatever their sources. */
  private static SourceInfo info(Post.Part part, String host) {
    String name = part.numbering() == Post.Numbering.NODE ? "" : part.source();
    return new SourceInfo(name, part.incarnation(), host, 0, true, List.of());
  }
}
