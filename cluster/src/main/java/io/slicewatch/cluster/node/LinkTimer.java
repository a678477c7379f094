package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.ControlMessage.Ping;
import io.slicewatch.cluster.control.ControlMessage.Pong;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which end of a troubled link is at fault, by pinging the other end and a few
 * bystanders.
 *
 * <p>A node that loses packets, or keeps stalling, looks to itself just as if its partner did. But
 * all of its links are late, and only one of its partner's. A node takes the blame only if its
 * answers are late again and again, so one long pause, which is a failover's business, condemns
 * nobody. Nor do short waits for a core, at either end: they hardly delay an alert, and to move a
 * busy node's logs would only make the next node as busy. On a machine with no idle time, packets
 * wait for a core even while this process is prompt.
 */
final class LinkTimer {
  private static final long ROUND_NS = Duration.ofMillis(100).toNanos();
  private static final int ROUNDS_OF_A_DOUBT = 100;
  private static final int ROUNDS_OF_A_STALL = 4;
  private static final int BYSTANDERS = 3;
  private static final int MOST_DOUBTED = 8;

  /** A longer round shows that the process was held up. */
  private static final long LONGEST_PROMPT_ROUND_NS = ROUND_NS * 6 / 5;

  /** The last 50 rounds count. */
  private static final long WINDOW = (1L << 50) - 1;

  /** A process that has just started stalls as it loads classes, and will not stay slow. */
  private static final long COLD_NS = Duration.ofSeconds(10).toNanos();

  /** The last ten rounds. */
  private static final long LATELY = (1L << 10) - 1;

  private static final int LEAST_ROUNDS = 6;
  private static final int LAPSES_OF_A_SLOW_NODE = 4;

  private static final class Link {
    /** A bit for each round, the latest lowest, set if its ping had no answer within it. */
    long missed;

    /** The same, set if late answers came. After one long pause they all come together. */
    long lapsed;

    /** Those lapses that no short wait for a core explains. */
    long faults;

    int rounds;
    boolean isAnswered = true;

    /** For how many more rounds this node doubts the other, and the other this one. */
    int doubtsFor;

    int isDoubtedFor;

    boolean isBystander() {
      return doubtsFor == 0 && isDoubtedFor == 0;
    }

    int lapses() {
      return Long.bitCount(lapsed);
    }

    boolean isPromptLately() {
      return ((missed | lapsed) & LATELY) == 0;
    }

    boolean isSound() {
      return rounds >= LEAST_ROUNDS && isPromptLately() && Long.bitCount(missed | lapsed) <= 2;
    }

    boolean isSlow() {
      return lapses() >= LAPSES_OF_A_SLOW_NODE || Long.bitCount(missed) >= LEAST_ROUNDS;
    }
  }

  private final Context context;
  private final Supplier<@Nullable ClusterMap> map;
  private final Runnable onFinding;
  private final Map<Integer, Link> links = new TreeMap<>();
  private Context.@Nullable Timer timer;
  private final long startNs;
  private long round;
  private long lastHeldUpRound = -1;
  private boolean hasFinding;
  private long tickedNs;

  LinkTimer(Context context, Supplier<@Nullable ClusterMap> map, Runnable onFinding) {
    this.context = context;
    this.startNs = context.monotonicNs();
    this.map = map;
    this.onFinding = onFinding;
  }

  /** Times the link to a node for some seconds. */
  void doubt(int node) {
    time(node).ifPresent(link -> link.doubtsFor = ROUNDS_OF_A_DOUBT);
  }

  /** Another node doubts this one. This one does not doubt it back, or neither would ever stop. */
  void doubtedBy(int node) {
    time(node).ifPresent(link -> link.isDoubtedFor = ROUNDS_OF_A_DOUBT / 4);
  }

  private Optional<Link> time(int node) {
    if (node == context.self().node()
        || (!links.containsKey(node) && links.size() >= MOST_DOUBTED + BYSTANDERS)) {
      return Optional.empty();
    }
    if (timer == null) {
      tickedNs = context.monotonicNs();
      timer = context.every(ROUND_NS, this::tick);
    }
    return Optional.of(links.computeIfAbsent(node, _ -> new Link()));
  }

  Pong answer(Ping ping) {
    return new Pong(ping.round(), wasHeldUpSince(round - 1));
  }

  private boolean wasHeldUpSince(long earlierRound) {
    return context.coreUse().isSaturated()
        || (timer != null
            && (lastHeldUpRound >= earlierRound
                || context.monotonicNs() - tickedNs > LONGEST_PROMPT_ROUND_NS));
  }

  void answered(int node, Pong pong) {
    Link link = links.get(node);
    if (link != null) {
      boolean isLate = pong.round() != round;
      link.isAnswered |= !isLate;
      link.lapsed |= isLate ? 1 : 0;
      link.faults |= isLate && !pong.wasHeldUp() && !wasHeldUpSince(pong.round()) ? 1 : 0;
    }
  }

  /** The nodes that keep answering late, while at least half of the others do not. */
  List<Integer> slowNodes() {
    long sound = links.values().stream().filter(Link::isSound).count();
    return sound == 0 || 2 * sound < links.size() - 1
        ? List.of()
        : links.entrySet().stream()
            .filter(each -> !each.getValue().isBystander() && each.getValue().isSlow())
            .map(Map.Entry::getKey)
            .toList();
  }

  /** Those slow nodes that neither one long delay explains, nor short waits for a core. */
  List<Integer> lossyNodes() {
    List<Integer> slow = slowNodes();
    return links.entrySet().stream()
        .filter(each -> Long.bitCount(each.getValue().faults) >= LAPSES_OF_A_SLOW_NODE)
        .map(Map.Entry::getKey)
        .filter(slow::contains)
        .toList();
  }

  /** Whether most links, and at least two, are late, and that has happened again and again. */
  boolean isSelfSlow() {
    List<Link> poor =
        links.values().stream()
            .filter(link -> Long.bitCount(link.missed | link.lapsed) > 2)
            .toList();
    long faults = poor.stream().mapToLong(link -> link.faults).reduce(0, (all, one) -> all | one);
    return poor.size() >= 2
        && 2 * poor.size() > links.size()
        && Long.bitCount(faults) >= LAPSES_OF_A_SLOW_NODE
        && context.monotonicNs() - startNs > COLD_NS;
  }

  /**
   * Whether no node but this one has lately answered every ping in time, of those that were asked.
   */
  boolean hearsNobodyWellBut(int node) {
    List<Link> others =
        links.entrySet().stream()
            .filter(each -> each.getKey() != node)
            .map(Map.Entry::getValue)
            .toList();
    return !others.isEmpty() && others.stream().noneMatch(Link::isPromptLately);
  }

  private void tick() {
    ClusterMap known = map.get();
    links.keySet().removeIf(node -> known == null || !known.isUp(node));
    long nowNs = context.monotonicNs();
    boolean hasStalled = nowNs - tickedNs > ROUNDS_OF_A_STALL * ROUND_NS;
    lastHeldUpRound = nowNs - tickedNs > LONGEST_PROMPT_ROUND_NS ? round : lastHeldUpRound;
    tickedNs = nowNs;
    for (Link link : links.values()) {
      // A node that stood still was late to everyone, though its own pings may not show it.
      link.lapsed = (link.lapsed | (hasStalled ? 1 : 0)) << 1 & WINDOW;
      link.faults = (link.faults | (hasStalled ? 1 : 0)) << 1 & WINDOW;
      link.missed = (link.missed << 1 | (link.isAnswered ? 0 : 1)) & WINDOW;
      link.rounds++;
      link.isAnswered = false;
      link.doubtsFor = Math.max(0, link.doubtsFor - 1);
      link.isDoubtedFor = Math.max(0, link.isDoubtedFor - 1);
    }
    if (known == null || links.values().stream().allMatch(Link::isBystander)) {
      stop();
      return;
    }
    addBystanders(known);
    round++;
    links.forEach(
        (node, link) -> context.send(Address.agent(node), new Ping(round, link.doubtsFor > 0)));
    boolean hadFinding = hasFinding;
    hasFinding = isSelfSlow() || !slowNodes().isEmpty();
    if (hasFinding && !hadFinding) {
      onFinding.run();
    }
  }

  /**
   * Voters come first, since they are spread out, and most of them are up whenever it matters. But
   * in a large cluster that is short of CPU, hundreds of nodes would then ping the leader.
   */
  private void addBystanders(ClusterMap known) {
    long missing = BYSTANDERS - links.values().stream().filter(Link::isBystander).count();
    List<Integer> first =
        known.isLarge() ? WarmLinks.neighboursOf(context.self().node(), known) : known.voters();
    Stream.concat(first.stream(), known.members().stream().map(Member::id))
        .filter(
            node -> node != context.self().node() && known.isUp(node) && !links.containsKey(node))
        .limit(Math.max(0, missing))
        .forEachOrdered(node -> links.put(node, new Link()));
  }

  private void stop() {
    links.clear();
    hasFinding = false;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
