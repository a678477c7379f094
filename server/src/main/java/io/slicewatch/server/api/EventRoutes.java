package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.Route;
import io.slicewatch.server.security.Role;
import io.slicewatch.traces.Declarations;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Takes events as JSON. The node decodes them and passes them to a lane, which stamps them and
 * removes repeats, so a client may retry on any node.
 */
final class EventRoutes {
  static final int MAX_BODY_BYTES = 4 << 20;

  record Refusal(long line, String reason) {}

  /**
   * What became of a request's events.
   *
   * @param accepted all that are on two disks, with the ignored and repeated ones
   */
  record Outcome(
      @Nullable String error,
      int accepted,
      int repeated,
      int ignored,
      int lost,
      @Nullable List<Refusal> refused,
      @Nullable Long nextSequence,
      @Nullable String tag) {}

  /**
   * Numbers the events of clients that do not, one request at a time. The node can then send a post
   * again through a failover without its events counting twice.
   */
  private record Numbering(long incarnation, long next) {}

  private record Known(RuleSet rules, Declarations declarations) {}

  private static final int MAX_REFUSALS_LISTED = 100;

  private final ClusterAccess cluster;
  private final Deque<Numbering> spareNumberings = new ConcurrentLinkedDeque<>();
  private final SecureRandom random = new SecureRandom();
  private volatile @Nullable Known known;

  EventRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<Route> routes() {
    return List.of(new Route("POST", "/v1/events", Role.EMIT, MAX_BODY_BYTES, this::post));
  }

  private Answer post(Call call) {
    PostOptions options = PostOptions.of(call);
    Known rules = known();
    PostedEvents events =
        new PostedEvents(call.body(), rules.declarations(), options.source(), options.ownTimes());
    if (options.ownTimes()) {
      declareTypes(events, options.types(), rules.rules());
    } else if (events.size() == 0) {
      return Answer.json(new Outcome(null, 0, 0, 0, 0, null, null, null));
    }
    return options.incarnation() == null
        ? postUnnumbered(events, options)
        : postNumbered(events, options);
  }

  private Answer postNumbered(PostedEvents events, PostOptions options) {
    String source = requireNonNull(options.source());
    long incarnation = hash(options.incarnation() + "/" + options.ownTimes());
    List<Post.Line> lines = events.linesBySource().getOrDefault(source, List.of());
    Post.Part part =
        new Post.Part(
            source,
            incarnation,
            options.sequence(),
            true,
            options.ownTimes(),
            options.promiseNs(),
            options.closes(),
            lines);
    Post.Taken taken = send(events.toPost(List.of(part), options));
    return answer(events, taken, taken.repeated(), options.sequence() + lines.size());
  }

  private Answer postUnnumbered(PostedEvents events, PostOptions options) {
    Numbering spare = spareNumberings.pollFirst();
    Numbering numbering = spare != null ? spare : new Numbering(random.nextLong(), 0);
    List<Post.Part> parts = new ArrayList<>();
    events
        .linesBySource()
        .forEach((source, lines) ->
            parts.add(
                new Post.Part(
                    source,
                    numbering.incarnation(),
                    numbering.next(),
                    false,
                    false,
                    Post.ABSENT,
                    false,
                    lines)));
    boolean reusable = true;
    try {
      Post.Taken taken = send(events.toPost(parts, options));
      reusable = taken.refused().isEmpty() && !taken.repeatsMayBeRefused();
      return answer(events, taken, 0, null);
    } finally {
      if (reusable) {
        spareNumberings.addFirst(
            new Numbering(numbering.incarnation(), numbering.next() + events.size()));
      }
    }
  }

  private Post.Taken send(Post post) {
    return switch (cluster.askPrimary(
        laneOf(post.parts().getFirst().source()), post, 0, LaneMessage.class)) {
      case Post.Taken taken -> taken;
      case Post.Busy busy -> throw new HttpFailure(429, busy.reason());
      case Post.OutOfSequence gap ->
          throw new HttpFailure(
              409,
              "the events from sequence " + gap.expected() + " on must come first",
              Map.of("next_sequence", gap.expected()));
      default -> throw new IllegalStateException("a lane gave an unknown answer to a post");
    };
  }

  private static Answer answer(
      PostedEvents events, Post.Taken taken, int repeated, @Nullable Long nextSequence) {
    List<Refusal> refused =
        new TreeMap<>(taken.refused())
            .entrySet().stream()
                .limit(MAX_REFUSALS_LISTED)
                .map(refusal ->
                    new Refusal(events.lineOf(refusal.getKey()), Words.of(refusal.getValue())))
                .toList();
    String error = null;
    if (!refused.isEmpty()) {
      error =
          taken.refused().size()
              + " of the events were refused, and are now a gap. Do not send them again";
    } else if (taken.repeatsMayBeRefused()) {
      error = "these events had arrived before, and some of this source's events were refused";
    }
    int accepted = Math.max(0, events.size() - events.lost() - taken.refused().size());
    return Answer.json(
        error == null ? 200 : 422,
        new Outcome(
            error,
            accepted,
            repeated,
            events.ignored(),
            events.lost(),
            error == null ? null : refused,
            nextSequence,
            Words.time(taken.tagNs())));
  }

  private static void declareTypes(
      PostedEvents events, @Nullable List<String> types, RuleSet rules) {
    if (types == null && rules.events().size() > Protocol.MAX_EVENT_TYPES / 2) {
      throw HttpFailure.badRequest(
          "the rules declare many event types, so name this source's with the parameter types");
    }
    for (String type : types != null ? types : rules.events().keySet()) {
      EventSchema schema = rules.events().get(type);
      if (schema == null) {
        throw HttpFailure.badRequest("types names '" + type + "', which no rule file declares");
      }
      events.declare(schema);
    }
  }

  /** A source's lane must never change, so it is one of those that the cluster began with. */
  private int laneOf(String source) {
    List<LogChain> lanes = cluster.mapWithLogs().lanes();
    long founding =
        lanes.stream().filter(lane -> lane.fromNs() == lanes.getFirst().fromNs()).count();
    return lanes.get((int) Math.floorMod(hash(source), founding)).id();
  }

  private Known known() {
    RuleSet rules = RulesInForce.ruleSetOf(cluster.readyView());
    Known last = known;
    if (last == null || !last.rules().events().equals(rules.events())) {
      last = new Known(rules, new Declarations(rules.events().values()));
      known = last;
    }
    return last;
  }

  private static long hash(String text) {
    return Hashing.komihash5_0().hashBytesToLong(text.getBytes(UTF_8));
  }
}
