package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.log.LogMessage.Able;
import io.slicewatch.cluster.log.LogMessage.Probe;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the pair for the next segment, among candidates that answer and whose disks sync.
 *
 * <p>It changes nothing, so a copy can search while it still serves, and give up if the reason has
 * passed. A fence is final, and comes only once there is somewhere to go.
 */
final class PairSearch {
  /** How long a preferred node is waited for, once others have answered. */
  private static final long PATIENCE_NS = MILLISECONDS.toNanos(150);

  private static final long FIRST_ROUND_NS = MILLISECONDS.toNanos(90);
  private static final long LONGEST_ROUND_NS = SECONDS.toNanos(1);

  /**
   * What is looked for.
   *
   * @param nodes in order of preference
   * @param withinNs a slower answer does not count
   */
  record Wish(List<Integer> nodes, long withinNs, long leastFreeBytes) {
    static Wish anyOf(List<Integer> nodes) {
      return new Wish(nodes, Long.MAX_VALUE, 0);
    }
  }

  private final LogSite site;
  private final Wish wish;

  /** The nodes that will do, each with how long its first answer took. */
  private final Map<Integer, Long> able = new HashMap<>();

  private final long startNs;
  private long roundNs = FIRST_ROUND_NS;
  private long nextRoundNs;

  PairSearch(LogSite site, Wish wish) {
    this.site = site;
    this.wish = wish;
    this.startNs = site.context().monotonicNs();
    this.nextRoundNs = startNs;
    tick();
  }

  /** This node, then the other candidates with the healthy ones first, and last the one avoided. */
  static List<Integer> preference(LogSite site, int avoided) {
    return Stream.concat(Stream.of(site.node()), site.chain().candidates().stream())
        .distinct()
        .sorted(
            Comparator.comparing((Integer node) -> node == avoided)
                .thenComparing(node -> node != site.node() && !isAvailable(site, node)))
        .toList();
  }

  private static boolean isAvailable(LogSite site, int node) {
    Member member = site.map().member(node);
    return member != null && member.available();
  }

  /** A copy that has been syncing needs no probe, and a slow one must not cost it its place. */
  void trustOwnDisk() {
    able.put(site.node(), 0L);
  }

  Wish wish() {
    return wish;
  }

  /** Probes again those that have not answered, less and less often. */
  void tick() {
    long nowNs = site.context().monotonicNs();
    if (nowNs - nextRoundNs >= 0) {
      nextRoundNs = nowNs + roundNs;
      roundNs = Math.min(2 * roundNs, LONGEST_ROUND_NS);
      wish.nodes().stream()
          .filter(node -> !able.containsKey(node))
          .forEach(node -> site.send(node, new Probe(nowNs, site.chain().releases())));
    }
  }

  void receive(int node, Able answer) {
    long tookNs = site.context().monotonicNs() - answer.round();
    boolean current = answer.round() - startNs >= 0 && tookNs >= 0;
    if (current && tookNs <= wish.withinNs() && answer.freeBytes() >= wish.leastFreeBytes()) {
      able.putIfAbsent(node, tookNs);
    }
  }

  /** How long the slower node of a pair that was found took to sync a probe and answer. */
  long answerNs(List<Integer> pair) {
    return pair.stream().mapToLong(node -> able.getOrDefault(node, 0L)).max().orElse(0);
  }

  Optional<List<Integer>> found() {
    if (able.size() < 2) {
      return Optional.empty();
    }
    LogPlacement placement = new LogPlacement(site.map().members());
    Optional<List<Integer>> pair =
        placement.pairAmong(wish.nodes().stream().filter(able::containsKey).toList());
    boolean patient = site.context().monotonicNs() - startNs < PATIENCE_NS;
    return patient && !pair.equals(placement.pairAmong(wish.nodes())) ? Optional.empty() : pair;
  }
}
