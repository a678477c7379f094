package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Values;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The events of one refused post that have not come again, and when each may have happened. */
final class RefusedPost {
  /**
   * An event, as far as it could be read.
   *
   * @param keys null if they could not be read
   * @param values an odd hash of all its values, or 0 if they could not all be read
   * @param ownNs its time if its source gives its own, which tells a repeat from a later event
   */
  record Event(String source, String type, @Nullable ByteBuffer keys, long values, long ownNs) {
    /** The forms in which this event may have been refused, the fullest first. */
    List<Event> asRefused() {
      return List.of(this, new Event(source, type, keys, 0, ownNs), keyless(type));
    }

    Event untimed() {
      return new Event(source, type, keys, values, Post.ABSENT);
    }

    static Event keyless(String type) {
      return new Event("", type, null, 0, Post.ABSENT);
    }
  }

  /** Some equal events. They are placed at {@code timeNs}, and happened within the other two. */
  record Span(EventSchema schema, int count, long timeNs, long fromNs, long untilNs) {
    Span with(Span other) {
      return new Span(
          schema,
          count + other.count,
          timeNs,
          Math.min(fromNs, other.fromNs),
          Math.max(untilNs, other.untilNs));
    }

    /** The same, placed before a later event of their source that has this time. */
    Span before(long nextNs) {
      return nextNs > timeNs
          ? this
          : new Span(schema, count, nextNs - 1, Math.min(fromNs, nextNs - 1), untilNs);
    }

    long earlyNs() {
      return timeNs - fromNs;
    }

    /**
     * They are logged as another source's, so at a tie they may belong after their own source's.
     */
    long lateNs() {
      return untilNs - timeNs + 1;
    }
  }

  final Post.Part first;
  final long refusedNs;
  final Map<Event, Span> events = new LinkedHashMap<>();
  final long untilNs;
  long fromNs;

  /** The gap that its source has open, which must not be found empty, or 0. */
  final long openGapId;

  /** The source, if it should have sent other events before this post. */
  final @Nullable Source skipping;

  /** The types that those may have. */
  final List<String> skippedTypes;

  /** The times that its lines give though it states no delay, which its events therefore lack. */
  private final Set<Long> strayTimesNs = new HashSet<>();

  /**
   * Reads a post.
   *
   * @param known its source, if the lane has taken posts of that
   * @param promisedNs a time that its source's missing events are later than, unless they are late
   * @param lostNs the time of the lane's last loss. What is missing from before is in its gap, or
   *     was judged
   */
  RefusedPost(
      Post post,
      @Nullable Source known,
      @Nullable Source skipping,
      List<String> skippedTypes,
      long promisedNs,
      long lostNs,
      long nowNs) {
    this.skippedTypes = skippedTypes;
    this.first = post.parts().getFirst().withoutLines();
    this.skipping = skipping;
    this.refusedNs = nowNs;
    this.openGapId = known == null ? 0 : known.gapId;
    Post.Arrival arrival =
        Objects.requireNonNullElse(post.arrival(), new Post.Arrival(nowNs, nowNs, 0));
    Post.OwnTimes own = first.ownTimes();
    long errorNs = own == null ? arrival.errorNs() : own.errorNs();
    long heldSinceNs = arrival.earliestNs() - errorNs - post.reachNs();
    long earliestNs = Math.max(1, own == null ? heldSinceNs : promisedNs + 1);
    errorNs = post.batching() == null ? errorNs : Math.max(errorNs, post.batching().errorNs());
    // A line may have a time though its post should have none. That may be why it was refused.
    boolean statesError = own != null || post.batching() != null;
    long timeErrorNs = statesError ? errorNs : Math.max(errorNs, Protocol.DEFAULT_OWN_ERROR_NS);
    long aheadNs = nowNs + Protocol.MAX_AHEAD_NS;
    long latestNs = Math.max(earliestNs, arrival.readNs() + errorNs);
    for (Post.Part part : post.parts()) {
      long lastNs = 0;
      long liftedNs = own == null ? 0 : aheadNs + errorNs;
      long[] laterNs = leastLaterTimes(part.lines());
      for (int i = 0; i < laterNs.length; i++) {
        Post.Line line = part.lines().get(i);
        if (own != null && known != null && part.firstSequence() + i >= known.nextSequence) {
          lastNs = Math.max(lastNs, known.lastNs);
        }
        EventSchema schema = post.schemas().get(line.schema());
        long timeNs = Math.max(Math.max(line.timeNs(), line.tagNs() + 1), lastNs);
        liftedNs = Math.max(liftedNs, Math.min(line.tagNs(), aheadNs) + 1);
        // Keys go only with a bound, and their doubt outlasts it, so a lift must not cost them.
        long boundNs = line.offset() < 0 ? liftedNs : earliestNs + Protocol.MAX_ERROR_NS - 1;
        Span span =
            new Span(
                schema, 1, earliestNs, earliestNs, Math.max(latestNs, Math.min(liftedNs, boundNs)));
        if (line.timeNs() > 0 && timeNs <= aheadNs) {
          lastNs = own == null ? 0 : timeNs;
          long earlyNs = Math.max(1, timeErrorNs == 0 ? timeNs : line.timeNs() - timeErrorNs);
          span = new Span(schema, 1, timeNs, earlyNs, timeNs + timeErrorNs);
          span = own == null ? span : span.before(Math.max(laterNs[i], earliestNs));
        }
        if (!statesError && line.timeNs() != Post.ABSENT) {
          strayTimesNs.add(line.timeNs());
        }
        events.merge(eventOf(post, part, line), span, Span::with);
      }
    }
    long leastNs = events.values().stream().mapToLong(Span::fromNs).min().orElse(earliestNs);
    long mostNs = events.values().stream().mapToLong(Span::untilNs).max().orElse(latestNs);
    if (skipping != null) {
      long skippedNs = skipping.lastNs > 0 ? skipping.lastNs + 1 : promisedNs + 1;
      skippedNs = Math.max(skippedNs - errorNs, Math.max(skipping.postedPromiseNs, lostNs) + 1);
      leastNs = Math.max(1, Math.min(leastNs, skippedNs));
      mostNs = Math.max(mostNs, nowNs + errorNs);
    }
    this.fromNs = leastNs;
    this.untilNs = mostNs;
  }

  /** For each line, the least own time of those after it. The client may send just those again. */
  private static long[] leastLaterTimes(List<Post.Line> lines) {
    long[] laterNs = new long[lines.size()];
    long leastNs = Long.MAX_VALUE;
    for (int i = laterNs.length - 1; i >= 0; i--) {
      laterNs[i] = leastNs;
      leastNs = lines.get(i).timeNs() > 0 ? Math.min(leastNs, lines.get(i).timeNs()) : leastNs;
    }
    return laterNs;
  }

  /**
   * The same source goes on with these events, which have their own times. One that is not sent
   * again came after all that were refused, whatever its time.
   */
  void precede(Post.Part next, List<Event> accepted, long promisedNs) {
    if (first.ownTimes() == null || !isOfSameClient(next)) {
      return;
    }
    long nextNs =
        accepted.stream()
            .filter(event -> event.asRefused().stream().limit(2).noneMatch(events::containsKey))
            .mapToLong(event -> Math.max(event.ownNs, promisedNs + 1))
            .min()
            .orElse(Long.MAX_VALUE);
    events.replaceAll((_, span) -> span.before(nextNs));
    fromNs = events.values().stream().mapToLong(Span::fromNs).reduce(fromNs, Math::min);
  }

  Set<String> types() {
    Set<String> types = new TreeSet<>(skippedTypes);
    events.keySet().forEach(event -> types.add(event.type));
    return types;
  }

  /** How many of each event there are. */
  Map<Event, Integer> counts() {
    Map<Event, Integer> counts = new HashMap<>();
    events.forEach((event, span) -> counts.put(event, span.count));
    return counts;
  }

  /**
   * Numbers or an idempotency key say that a post is the same client's next try. Without them it
   * must repeat every event that was right, and add none.
   */
  boolean isOfSameClient(Post.Part next) {
    return next.numbering() != Post.Numbering.NODE
        && next.incarnation() == first.incarnation()
        && next.source().equals(first.source());
  }

  /**
   * Strikes out what an accepted post sends again, and tells whether it is this post's next try.
   *
   * <p>An event whose keys could not be read stays. Nothing tells its mended form from another
   * event of its type that the client sends after giving it up.
   */
  boolean strike(Post.Part next, List<Event> sent) {
    List<Event> accepted =
        sent.stream()
            .map(event -> strayTimesNs.contains(event.ownNs) ? event.untimed() : event)
            .toList();
    boolean isSameClient = isOfSameClient(next);
    if (!isSameClient && accepted.getFirst().asRefused().stream().noneMatch(events::containsKey)) {
      return false;
    }
    Map<Event, Integer> left = counts();
    long matched = accepted.stream().filter(event -> strike(left, event)).count();
    boolean isResent =
        isSameClient
            ? matched > 0
            : matched == accepted.size()
                && hasWholeEvent(events.keySet())
                && !hasWholeEvent(left.keySet());
    if (isResent) {
      events.keySet().removeIf(event -> event.keys != null && !left.containsKey(event));
      events.replaceAll((event, span) ->
          new Span(
              span.schema,
              left.getOrDefault(event, span.count),
              span.timeNs,
              span.fromNs,
              span.untilNs));
    }
    return isResent;
  }

  private static boolean strike(Map<Event, Integer> counts, Event event) {
    Optional<Event> found = event.asRefused().stream().filter(counts::containsKey).findFirst();
    found.ifPresent(
        form -> counts.compute(form, (_, count) -> count == null || count == 1 ? null : count - 1));
    return found.isPresent();
  }

  private static boolean hasWholeEvent(Set<Event> events) {
    return events.stream().anyMatch(event -> event.values != 0);
  }

  static List<Event> eventsOf(Post post) {
    List<Event> events = new ArrayList<>();
    for (Post.Part part : post.parts()) {
      part.lines().forEach(line -> events.add(eventOf(post, part, line)));
    }
    return events;
  }

  private static Event eventOf(Post post, Post.Part part, Post.Line line) {
    EventSchema schema = post.schemas().get(line.schema());
    if (line.offset() < 0) {
      return Event.keyless(schema.name());
    }
    byte[] bytes = post.values();
    long values =
        line.lost()
            ? 0
            : Hashing.komihash5_0().hashBytesToLong(bytes, line.offset(), line.length()) | 1;
    long ownNs = part.ownTimes() == null && post.batching() == null ? Post.ABSENT : line.timeNs();
    return new Event(part.source(), schema.name(), keysOf(schema, line, bytes), values, ownNs);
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
