package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.cluster.lane.RefusedPost.Event;
import io.slicewatch.cluster.lane.RefusedPost.Span;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns refused posts into gaps, unless their clients send them again at once.
 *
 * <p>A refused post's events did happen, but the client may yet send them, mended. So the lane
 * holds their types' frontier for a moment. Events that come again in that time take the place of
 * the refused ones. The rest become a gap, with their keys where those could be read. They are
 * logged as refused and not as dropped, so that none counts twice if it comes later still. They
 * race as drops do.
 *
 * <p>The log knows only the types that are waiting. After a failover those become a gap without
 * keys.
 */
final class RefusedPosts {
  /** Short enough that a post that comes again keeps an error bound, from its first arrival. */
  private static final long WAIT_NS = 700_000_000;

  private static final int MAX_WAITING_POSTS = 1000;
  private static final int MAX_WAITING_EVENTS = 50_000;
  private static final int MAX_WAITING_KEY_BYTES = 4 << 20;

  private final EntryDraft draft;
  private final SourceGaps gaps;
  private final FrameIntake intake;
  private final Bridges bridges;
  private final RandomGenerator random;
  private final List<RefusedPost> waiting = new ArrayList<>();

  RefusedPosts(
      EntryDraft draft,
      SourceGaps gaps,
      FrameIntake intake,
      Bridges bridges,
      RandomGenerator random,
      long nowNs) {
    this.draft = draft;
    this.gaps = gaps;
    this.intake = intake;
    this.bridges = bridges;
    this.random = random;
    draft
        .state()
        .unsettled()
        .fromNsByType()
        .forEach((type, fromNs) ->
            stretch(
                gapOf(0, PostIntake.HOST, List.of(type), fromNs), nowNs + Protocol.MAX_AHEAD_NS));
    noteUnsettled();
  }

  /**
   * Takes a refused post.
   *
   * @param skipping its source, if the post's numbers leave out events
   */
  void add(Post post, @Nullable Source skipping, long nowNs) {
    Set<String> skipped = new TreeSet<>(skipping == null ? List.of() : skipping.declarations.names);
    if (skipping != null && post.parts().getFirst().ownTimes() == null) {
      // Such a source lists no types, so it may have sent any that is posted without times.
      skipped.addAll(draft.state().postedNs().keySet());
    }
    RefusedPost refused =
        new RefusedPost(
            post,
            sourceOf(post),
            skipping,
            List.copyOf(skipped),
            promisedNs(post),
            draft.lostNs(),
            nowNs);
    if (refused.openGapId != 0) {
      // The source's next post may end that gap, and release what it held back.
      log(refused);
    } else if (waiting.stream().noneMatch(other -> isRepeat(refused, other))) {
      waiting.add(refused);
    }
    while (isFull()) {
      log(waiting.removeFirst());
    }
    noteUnsettled();
  }

  /**
   * A time that the events of a source with its own times are later than, unless they are late. The
   * frontier has left a silent source behind, so it says nothing of that one's.
   */
  private long promisedNs(Post post) {
    Source known = sourceOf(post);
    if (known != null && known.hasOpenGap()) {
      return known.sinceNs - 1;
    }
    return Math.max(
        draft.state().frontier().ofAll(post.typeNames()), known == null ? 0 : known.promiseNs);
  }

  /** Until a bridge has had a post accepted, the paused one that it succeeds stands for it. */
  private @Nullable Source sourceOf(Post post) {
    Post.Part first = post.parts().getFirst();
    Source known = draft.state().find(PostedSources.info(first), 0);
    return known != null || first.ownTimes() == null ? known : bridges.paused(first.source());
  }

  /**
   * A node sends a post again if its answer is slow. A client's own numbers do not show that, since
   * one that gives up on a post uses them again.
   */
  private static boolean isRepeat(RefusedPost post, RefusedPost other) {
    return post.first.numbering() != Post.Numbering.CLIENT
        && post.first.equals(other.first)
        && post.counts().equals(other.counts());
  }

  private boolean isFull() {
    long events = 0;
    long keyBytes = 0;
    for (RefusedPost post : waiting) {
      events += post.events.size();
      for (Event event : post.events.keySet()) {
        keyBytes += event.keys() == null ? 0 : event.keys().capacity();
      }
    }
    return waiting.size() > MAX_WAITING_POSTS
        || events > MAX_WAITING_EVENTS
        || keyBytes > MAX_WAITING_KEY_BYTES;
  }

  /** Takes a post with its own times that is being accepted, from one of its lines on. */
  void precede(Post post, int fromLine) {
    if (!waiting.isEmpty()) {
      List<Event> events = RefusedPost.eventsOf(post);
      List<Event> fresh = events.subList(fromLine, events.size());
      long promisedNs = promisedNs(post);
      waiting.forEach(refused -> refused.precede(post.parts().getFirst(), fresh, promisedNs));
    }
  }

  /**
   * Takes a post that is being accepted. If it sends refused events again, this gives the earliest
   * time at which those may have happened, and otherwise the greatest long.
   */
  long replace(Post post) {
    if (waiting.isEmpty() || post.size() == 0) {
      return Long.MAX_VALUE;
    }
    List<Event> events = RefusedPost.eventsOf(post);
    Post.Part first = post.parts().getFirst();
    long fromNs = Long.MAX_VALUE;
    // A post may have been mended in several steps. Equal posts without numbers are two clients'.
    Set<Map<Event, Integer>> struck = new HashSet<>();
    for (RefusedPost refused : waiting) {
      Map<Event, Integer> counts = refused.counts();
      if ((refused.isOfSameClient(first) || !struck.contains(counts))
          && refused.strike(first, events)) {
        struck.add(counts);
        fromNs = Math.min(fromNs, refused.fromNs);
      }
    }
    return fromNs;
  }

  /**
   * Logs the posts whose wait is over, and holds the next frontier behind the others.
   *
   * <p>A client that is refused again and again could hold it for ever, with posts whose times are
   * old. So those are all logged as soon as any wait is over.
   */
  LaneFrontier settle(LaneFrontier next, long nowNs) {
    if (waiting.isEmpty()) {
      return next;
    }
    // While rules wait for the source anyway, it may take as long as it likes.
    List<RefusedPost> holding =
        waiting.stream()
            .filter(post -> next.ofAny(List.copyOf(post.types())) >= post.fromNs)
            .toList();
    if (holding.stream().anyMatch(post -> nowNs - post.refusedNs > WAIT_NS)) {
      for (RefusedPost post : holding) {
        if (nowNs - post.refusedNs > WAIT_NS || nowNs - post.fromNs > 2 * WAIT_NS) {
          waiting.remove(post);
          log(post);
        }
      }
    }
    noteUnsettled();
    Map<String, Long> limits = new HashMap<>();
    draft
        .state()
        .unsettled()
        .fromNsByType()
        .forEach((type, fromNs) -> limits.put(type, fromNs - 1));
    return next.holding(limits, draft.state().frontier());
  }

  private void noteUnsettled() {
    Map<String, Long> fromNsByType = new TreeMap<>();
    for (RefusedPost post : waiting) {
      post.types().forEach(type -> fromNsByType.merge(type, post.fromNs, Math::min));
    }

    if (!fromNsByType.equals(draft.state().unsettled().fromNsByType())) {
      draft.note(new Note.Unsettled(fromNsByType));
    }
  }

  private void log(RefusedPost post) {
    String source = post.first.source().isEmpty() ? PostIntake.HOST : post.first.source();
    long count = post.events.values().stream().mapToLong(Span::count).sum();
    if (count > Stretch.MOST_KEYED_DROPS) {
      intake.uses.gap(post.types(), post.fromNs);
      gaps.massLoss(
          gapOf(post.openGapId, source, List.copyOf(post.types()), post.fromNs),
          count,
          post.untilNs);
      return;
    }
    if (post.skipping != null && post.skipping.nextSequence < post.first.firstSequence()) {
      stretch(gapOf(post.openGapId, source, post.skippedTypes, post.fromNs), post.untilNs);
    }
    Set<String> keyless = new TreeSet<>();
    Span unplaced = null;
    Map<String, Map<Event, Span>> keyedBySource = new LinkedHashMap<>();
    for (Map.Entry<Event, Span> entry : post.events.entrySet()) {
      Event event = entry.getKey();
      Span span = entry.getValue();
      if (event.keys() == null || Math.max(span.earlyNs(), span.lateNs()) > Protocol.MAX_ERROR_NS) {
        keyless.add(event.type());
        unplaced = unplaced == null ? span : unplaced.with(span);
      } else {
        keyedBySource.computeIfAbsent(event.source(), _ -> new LinkedHashMap<>()).put(event, span);
      }
    }
    if (unplaced != null) {
      stretch(
          gapOf(post.openGapId, source, List.copyOf(keyless), unplaced.fromNs()),
          unplaced.untilNs());
    }
    keyedBySource.forEach(this::logKeys);
  }

  /** They get an incarnation of their own, so that they use up none of the client's numbers. */
  private void logKeys(String source, Map<Event, Span> events) {
    List<EventSchema> schemas = events.values().stream().map(Span::schema).distinct().toList();
    draft.note(new Note.Types(schemas));
    draft.note(new Note.Passing(source, random.nextLong(), 0));
    long sequence = 0;
    for (Map.Entry<Event, Span> entry : events.entrySet()) {
      String type = entry.getKey().type();
      Span span = entry.getValue();
      intake.uses.gap(List.of(type), span.fromNs());
      long openNs = draft.state().frontier().ofType(type) + 1;
      int schema = schemas.indexOf(span.schema());
      byte[] keys = requireNonNull(entry.getKey().keys()).array();
      for (int i = 0; i < span.count(); i++) {
        draft.refused(
            LaneSource.PASSING,
            new RefusedEvent(
                sequence++,
                true,
                span.fromNs() >= openNs,
                Math.max(span.timeNs(), openNs),
                span.timeNs(),
                span.earlyNs(),
                span.lateNs(),
                schema,
                keys));
      }
    }
  }

  private static Gap gapOf(long openGapId, String source, List<String> types, long fromNs) {
    return new Gap(openGapId, source, types, fromNs, Gap.Reason.MALFORMED);
  }

  private void stretch(Gap gap, long untilNs) {
    intake.uses.gap(gap.types(), gap.fromNs());
    gaps.stretch(gap, untilNs);
  }
}
