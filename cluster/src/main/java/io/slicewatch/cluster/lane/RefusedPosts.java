package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Values;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
 * logged as refused and not as dropped, so that none counts twice if it comes later still.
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

  /** In place of values, for unread text. No event that comes again can stand for all of it. */
  private static final long MANY = 2;

  /**
   * An event, as far as it could be read.
   *
   * @param keys null if they could not be read
   * @param values an odd hash of all its values, or 0 if they could not all be read
   */
  private record Event(String source, EventSchema schema, @Nullable ByteBuffer keys, long values) {
    /** The forms in which this event may have been refused, the fullest first. */
    List<Event> asRefused() {
      return List.of(this, new Event(source, schema, keys, 0), new Event("", schema, null, 0));
    }
  }

  /** One refused post. */
  private static final class Waiting {
    final Post.Part first;
    final long refusedNs;
    final Map<Event, Integer> counts = new LinkedHashMap<>();
    long fromNs = Long.MAX_VALUE;
    long untilNs;

    /** The source, if it should have sent other events before this post. */
    @Nullable Source skipping;

    Waiting(Post.Part first, long refusedNs) {
      this.first = first;
      this.refusedNs = refusedNs;
    }

    Set<String> types() {
      Set<String> types = new TreeSet<>(skipping == null ? List.of() : skipping.declarations.names);
      counts.keySet().forEach(event -> types.add(event.schema.name()));
      return types;
    }
  }

  private final Draft draft;
  private final SourceGaps gaps;
  private final Intake intake;
  private final RandomGenerator random;
  private final List<Waiting> waiting = new ArrayList<>();

  RefusedPosts(Draft draft, SourceGaps gaps, Intake intake, RandomGenerator random, long nowNs) {
    this.draft = draft;
    this.gaps = gaps;
    this.intake = intake;
    this.random = random;
    draft
        .state()
        .unsettled()
        .fromNsByType()
        .forEach((type, fromNs) ->
            stretch(Posts.HOST, List.of(type), fromNs, nowNs + Protocol.MAX_AHEAD_NS));
    noteUnsettled();
  }

  /**
   * Takes a refused post.
   *
   * @param skipping its source, if the post's numbers leave out events
   */
  void add(Post post, @Nullable Source skipping, long nowNs) {
    Post.Part first = post.parts().getFirst();
    Waiting refused = new Waiting(first.withoutLines(), nowNs);
    refused.skipping = skipping;
    eventsOf(post).forEach(event -> refused.counts.merge(event, 1, Integer::sum));
    Post.Arrival arrival =
        Objects.requireNonNullElse(post.arrival(), new Post.Arrival(nowNs, nowNs, 0));
    long errorNs = first.ownTimes() == null ? arrival.errorNs() : first.ownTimes().errorNs();
    for (Post.Line line : post.parts().stream().flatMap(part -> part.lines().stream()).toList()) {
      boolean timed = line.timeNs() > 0 && line.timeNs() <= nowNs + Protocol.MAX_AHEAD_NS;
      refused.fromNs = Math.min(refused.fromNs, timed ? line.timeNs() : arrival.earliestNs());
      refused.untilNs = Math.max(refused.untilNs, timed ? line.timeNs() : arrival.readNs());
    }
    if (skipping != null) {
      refused.fromNs = Math.min(refused.fromNs, skipping.lastNs > 0 ? skipping.lastNs + 1 : nowNs);
      refused.untilNs = Math.max(refused.untilNs, nowNs);
    }
    refused.fromNs = Math.max(1, refused.fromNs - errorNs);
    refused.untilNs += errorNs;
    if (waiting.stream().noneMatch(other -> isRepeat(refused, other))) {
      waiting.add(refused);
    }
    while (isFull()) {
      log(waiting.removeFirst());
    }
    noteUnsettled();
  }

  /** A node sends a post again if its answer is slow. */
  private static boolean isRepeat(Waiting post, Waiting other) {
    return post.first.equals(other.first) && post.counts.equals(other.counts);
  }

  private boolean isFull() {
    long events = 0;
    long keyBytes = 0;
    for (Waiting post : waiting) {
      events += post.counts.size();
      for (Event event : post.counts.keySet()) {
        keyBytes += event.keys == null ? 0 : event.keys.capacity();
      }
    }
    return waiting.size() > MAX_WAITING_POSTS
        || events > MAX_WAITING_EVENTS
        || keyBytes > MAX_WAITING_KEY_BYTES;
  }

  /**
   * Takes a post that is being accepted. If it sends refused events again, this gives the earliest
   * time at which those may have happened, and otherwise the greatest long.
   */
  long replace(Post post) {
    if (waiting.isEmpty() || post.size() == 0) {
      return Long.MAX_VALUE;
    }
    List<Event> events = eventsOf(post);
    Post.Part first = post.parts().getFirst();
    for (Waiting refused : waiting) {
      if (!isSameClient(refused.first, first)
          && events.getFirst().asRefused().stream().noneMatch(refused.counts::containsKey)) {
        continue;
      }
      Map<Event, Integer> left = new LinkedHashMap<>(refused.counts);
      long matched = events.stream().filter(event -> strike(left, event)).count();
      boolean isResent =
          isSameClient(refused.first, first)
              ? matched > 0
              : matched == events.size() && hasWholeEvent(refused.counts) && !hasWholeEvent(left);
      if (isResent) {
        refused.counts.keySet().retainAll(left.keySet());
        refused.counts.putAll(left);
        return refused.fromNs;
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Numbers or an idempotency key say that a post is the same client's next try. Without them it
   * must repeat every event that was right, and add none.
   */
  private static boolean isSameClient(Post.Part refused, Post.Part next) {
    return next.numbering() != Post.Numbering.NODE
        && next.incarnation() == refused.incarnation()
        && next.source().equals(refused.source());
  }

  private static boolean hasWholeEvent(Map<Event, Integer> counts) {
    return counts.keySet().stream().anyMatch(event -> event.values != 0 && event.values != MANY);
  }

  private static boolean strike(Map<Event, Integer> counts, Event event) {
    Optional<Event> found = event.asRefused().stream().filter(counts::containsKey).findFirst();
    found.ifPresent(
        form -> counts.compute(form, (_, count) -> count == null || count == 1 ? null : count - 1));
    return found.isPresent();
  }

  /** Logs the posts whose wait is over, and holds the next frontier behind the others. */
  LaneFrontier settle(LaneFrontier next, long nowNs) {
    if (waiting.isEmpty()) {
      return next;
    }
    for (Iterator<Waiting> posts = waiting.iterator(); posts.hasNext(); ) {
      Waiting post = posts.next();
      // While rules wait for the source anyway, it may take as long as it likes.
      if (nowNs - post.refusedNs > WAIT_NS
          && next.ofAny(List.copyOf(post.types())) >= post.fromNs) {
        posts.remove();
        log(post);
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
    for (Waiting post : waiting) {
      post.types().forEach(type -> fromNsByType.merge(type, post.fromNs, Math::min));
    }

    if (!fromNsByType.equals(draft.state().unsettled().fromNsByType())) {
      draft.note(new Note.Unsettled(fromNsByType));
    }
  }

  private void log(Waiting post) {
    Set<String> keyless = new TreeSet<>();
    if (post.skipping != null && post.skipping.nextSequence < post.first.firstSequence()) {
      keyless.addAll(post.skipping.declarations.names);
    }
    Map<String, List<Event>> keyedBySource = new LinkedHashMap<>();
    for (Event event : post.counts.keySet()) {
      if (event.keys == null || post.counts.size() > Stretch.MOST_KEYED_DROPS) {
        keyless.add(event.schema.name());
      } else {
        keyedBySource.computeIfAbsent(event.source, _ -> new ArrayList<>()).add(event);
      }
    }
    String source = post.first.source().isEmpty() ? Posts.HOST : post.first.source();
    if (post.counts.size() > Stretch.MOST_KEYED_DROPS) {
      keyless.forEach(type -> intake.noteUse(type, post.fromNs));
      long count = post.counts.values().stream().mapToLong(Integer::longValue).sum();
      gaps.massLoss(source, List.copyOf(keyless), count, post.fromNs, post.untilNs);
    } else if (!keyless.isEmpty()) {
      stretch(source, List.copyOf(keyless), post.fromNs, post.untilNs);
    }
    keyedBySource.forEach(
        (name, events) -> logKeys(name, events, post.fromNs, post.untilNs - post.fromNs));
  }

  /** They get an incarnation of their own, so that they use up none of the client's numbers. */
  private void logKeys(String source, List<Event> events, long timeNs, long errorNs) {
    List<EventSchema> schemas = events.stream().map(Event::schema).distinct().toList();
    draft.note(new Note.Types(schemas));
    draft.note(new Note.Passing(source, random.nextLong(), 0));
    long sequence = 0;
    for (Event event : events) {
      String type = event.schema.name();
      intake.noteUse(type, timeNs);
      long placeNs = Math.max(timeNs, draft.state().frontier().ofType(type) + 1);
      byte[] keys = requireNonNull(event.keys).array();
      draft.refused(
          LaneSource.PASSING,
          new RefusedEvent(
              sequence++, true, placeNs, timeNs, errorNs, schemas.indexOf(event.schema), keys));
    }
  }

  private void stretch(String source, List<String> types, long fromNs, long untilNs) {
    types.forEach(type -> intake.noteUse(type, fromNs));
    gaps.stretch(source, types, fromNs, untilNs, Gap.Reason.MALFORMED);
  }

  private static List<Event> eventsOf(Post post) {
    List<Event> events = new ArrayList<>();
    for (Post.Part part : post.parts()) {
      for (Post.Line line : part.lines()) {
        EventSchema schema = post.schemas().get(line.schema());
        boolean isWhole = line.offset() >= 0 && !line.lost();
        events.add(
            new Event(
                line.offset() < 0 ? "" : part.source(),
                schema,
                line.offset() < 0 ? null : keysOf(schema, line, post.values()),
                isWhole
                    ? Hashing.komihash5_0()
                            .hashBytesToLong(post.values(), line.offset(), line.length())
                        | 1
                    : line.offset() < 0 && line.lost() ? MANY : 0));
      }
    }
    return events;
  }

  private static ByteBuffer keysOf(EventSchema schema, Post.Line line, byte[] values) {
    ByteArrayOutputStream keys = new ByteArrayOutputStream();
    int at = line.offset();
    for (FieldType type : schema.types()) {
      int length = line.lost() && type != FieldType.KEY ? 0 : Values.length(type, values, at);
      if (type == FieldType.KEY) {
        keys.write(values, at, length);
      }
      at += length;
    }
    return ByteBuffer.wrap(keys.toByteArray());
  }
}
