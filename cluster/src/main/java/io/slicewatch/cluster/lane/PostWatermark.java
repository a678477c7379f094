package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lane's frontier of the {@link PostedTypes} behind the posts that nodes have yet to pass
 * on. The <em>watermark</em> is the time up to which they have passed on all, or a gap stands for
 * the rest.
 *
 * <p>Every rule waits for every lane, so it is enough that {@linkplain HomeLanes#watchers one lane}
 * runs the {@link NodeWatch} and logs its gaps. The others follow that lane's watermark, since each
 * must still be able to log a post at the time of its arrival.
 */
public final class PostWatermark {
  /** A watermark stays this far behind the clock, so that a type's first post still fits in. */
  private static final long SLACK_NS = Duration.ofMillis(600).toNanos();

  /**
   * The further delay for the types of a client that states waits. With it, a wait of under a
   * second does not reach back into judged time.
   */
  static final Post.Batching ROOM_FOR_WAITS =
      new Post.Batching(Duration.ofMillis(500).toNanos(), 0);

  /** Whoever is silent is waited for this long, unless a gap already stands for the wait. */
  static final long PATIENCE_NS = Duration.ofSeconds(5).toNanos();

  /** Every second tick of a lane, however many of them it takes. */
  private static final long ASK_EVERY_NS = Duration.ofMillis(150).toNanos();

  /**
   * A lane's question to the one that watches the nodes, whose gaps must cover its types too.
   *
   * @param postedNs see {@link Note.Posted}
   */
  public record Ask(Map<String, Long> postedNs) implements LaneMessage {}

  /**
   * The answer: the watermark, and how wrong the clock of any node may be.
   *
   * @param lastPostNs when the last post without times had come, for any lane, or 0. A lane that
   *     only suspects trouble needs this to log its gap before it passes the watermark on
   * @param lastPosts the same by type. Releases before 0.5.0 neither give nor read it
   */
  public record Reached(
      long watermarkNs, long errorNs, long lastPostNs, @Nullable LastPosts lastPosts)
      implements LaneMessage {
    static Reached at(long watermarkNs) {
      return new Reached(watermarkNs, 0, 0, null);
    }
  }

  private final Context context;
  private final ClusterClock clock;
  private final EntryDraft draft;
  private final PostedTypes types;
  private final PostTrouble trouble;
  private final NodeWatch nodes;
  private final int lane;
  private ClusterMap map;
  private long askedNs;
  private long lastNs;
  private boolean inheritsPosts;

  // What the watching lane said last, and when. They count only in a lane that follows it.
  private Reached followed;
  private long followedAtNs;

  PostWatermark(
      Context context,
      ClusterClock clock,
      EntryDraft draft,
      PostedTypes types,
      PostTrouble trouble,
      ClusterMap map,
      int lane) {
    this.context = context;
    this.clock = clock;
    this.draft = draft;
    this.types = types;
    this.trouble = trouble;
    this.map = map;
    this.lane = lane;
    nodes = new NodeWatch(context, clock, draft, trouble, types.frontierNs());
    inheritsPosts = !types.all().isEmpty();
    followed = Reached.at(types.frontierNs());
    followedAtNs = clock.nowNs();
  }

  NodeWatch nodes() {
    return nodes;
  }

  /**
   * The lane has been without a primary. After a long break, clients may have waited at nodes that
   * have since restarted, and will never tell of it.
   */
  void afterOutage() {
    long sinceNs = types.frontierNs() + 1;
    trouble.processIsGone(sinceNs, inheritsPosts && clock.nowNs() - sinceNs > PATIENCE_NS);
  }

  /** Call this every tick, and when types become posted. */
  void ask(ClusterMap newest) {
    map = newest;
    long nowNs = clock.nowNs();
    if (types.all().isEmpty() && !nodes.hasLeases()) {
      nodes.stop();
      follow(Reached.at(nowNs - SLACK_NS));
      return;
    } else if (Math.abs(nowNs - askedNs) < ASK_EVERY_NS) {
      return;
    }
    askedNs = nowNs;
    if (watchesNodes()) {
      // A new primary cannot know what the nodes had told the one before it.
      nodes.ask(map, inheritsPosts ? types.frontierNs() : nowNs - SLACK_NS);
      follow(Reached.at(nodes.promiseNs()));
    } else {
      nodes.stop();
      Map<String, Long> postedNs = new TreeMap<>(draft.state().postedNs());
      postedNs.keySet().retainAll(types.all());
      context.send(HomeLanes.watchers(map).getFirst().primary(), new Ask(postedNs));
    }
    inheritsPosts = false;
  }

  void heard(int node, PostDesk.Report report) {
    if (watchesNodes()) {
      nodes.heard(map, node, report);
    }
  }

  void answer(Address follower, Ask question) {
    question.postedNs.forEach(types::add);
    long watermarkNs = inheritsPosts ? types.frontierNs() : nodes.promiseNs();
    LastPosts posts = trouble.lastPosts();
    context.send(follower, new Reached(watermarkNs, greatestErrorNs(), posts.latestNs(), posts));
  }

  void follow(Reached newer) {
    trouble.lastPostsWere(LastPosts.told(newer.lastPosts, newer.lastPostNs));
    followed = newer;
    followedAtNs = clock.nowNs();
  }

  /** Holds the posted types in the next frontier at the watermark. */
  LaneFrontier hold(LaneFrontier next) {
    lastNs = Math.min(clock.nowNs() - SLACK_NS, trouble.hold(promiseNs()));
    Map<String, Long> limits = new HashMap<>();
    for (String type : types.all()) {
      limits.put(type, lastNs);
    }
    LaneFrontier held = next.holding(limits, draft.state().frontier());
    trouble.beforeFrontier(held);
    return held;
  }

  /** The watermark that {@link #hold} last used. */
  long lastNs() {
    return lastNs;
  }

  private long promiseNs() {
    if (watchesNodes()) {
      return nodes.promiseNs();
    } else if (clock.nowNs() - followedAtNs <= PATIENCE_NS) {
      return followed.watermarkNs;
    }
    trouble.nodeIsSilent(followed.watermarkNs + 1, true);
    return clock.nowNs();
  }

  /** How wrong the clock of any node that takes posts may be. */
  long greatestErrorNs() {
    return Math.max(clock.errorNs(), Math.max(nodes.greatestErrorNs(), followed.errorNs));
  }

  private boolean watchesNodes() {
    return HomeLanes.watchers(map).stream().anyMatch(each -> each.id() == lane);
  }
}
