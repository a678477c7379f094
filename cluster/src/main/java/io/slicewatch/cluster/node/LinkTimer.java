package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.ControlMessage.Ping;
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
import org.jspecify.annotations.Nullable;

/**
 * Finds out which end of a troubled link is at fault, by pinging the other end and a few
 * bystanders.
 *
 * <p>A node that loses packets, or keeps stalling, looks to itself just as if its partner did. But
 * all of its links are late, and only one of its partner's. What counts is how often answers start
 * to be late, so one long pause, which is a failover's business, condemns nobody.
 */
final class LinkTimer {
  private static final long ROUND_NS = Duration.ofMillis(100).toNanos();
  private static final int ROUNDS_OF_A_DOUBT = 100;
  private static final int BYSTANDERS = 3;
  private static final int MOST_DOUBTED = 8;

  /** The last 50 rounds count. */
  private static final long WINDOW = (1L << 50) - 1;

  private static final int LEAST_ROUNDS = 10;
  private static final int LAPSES_OF_A_SLOW_NODE = 4;
  private static final int LAPSES_OF_A_POOR_LINK = 2;

  private static final class Link {
    /** A bit for each ping, the latest lowest, set if the next round came before its answer. */
    long late;

    int rounds;
    boolean isAnswered = true;

    /** For how many more rounds this node doubts the other, and the other this one. */
    int doubtsFor;

    int isDoubtedFor;

    boolean isBystander() {
      return doubtsFor == 0 && isDoubtedFor == 0;
    }

    /** How many runs of late answers there were. */
    int lapses() {
      return Long.bitCount(late & ~(late >>> 1));
    }

    boolean isSound() {
      return rounds >= LEAST_ROUNDS && Long.bitCount(late) <= 1;
    }

    boolean isSlow() {
      return lapses() >= LAPSES_OF_A_SLOW_NODE
          || (lapses() >= LAPSES_OF_A_POOR_LINK && Long.bitCount(late) >= LEAST_ROUNDS);
    }
  }

  private final Context context;
  private final Supplier<@Nullable ClusterMap> map;
  private final Runnable onFinding;
  private final Map<Integer, Link> links = new TreeMap<>();
  private Context.@Nullable Timer timer;
  private long round;

  LinkTimer(Context context, Supplier<@Nullable ClusterMap> map, Runnable onFinding) {
    this.context = context;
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
      timer = context.every(ROUND_NS, this::tick);
    }
    return Optional.of(links.computeIfAbsent(node, _ -> new Link()));
  }

  void answered(int node, long itsRound) {
    Link link = links.get(node);
    if (link != null && itsRound == round) {
      link.isAnswered = true;
    }
  }

  /** The nodes that keep answering late, while some other does not. */
  List<Integer> slowNodes() {
    boolean hasWitness = links.values().stream().anyMatch(Link::isSound);
    return links.entrySet().stream()
        .filter(each -> hasWitness && !each.getValue().isBystander() && each.getValue().isSlow())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether most links, and at least two, keep being late. */
  boolean isSelfSlow() {
    long poor =
        links.values().stream().filter(link -> link.lapses() >= LAPSES_OF_A_POOR_LINK).count();
    return poor >= 2 && 2 * poor > links.size();
  }

  private void tick() {
    boolean hadFinding = hasFinding();
    ClusterMap known = map.get();
    links.keySet().removeIf(node -> known == null || !known.isUp(node));
    for (Link link : links.values()) {
      link.late = (link.late << 1 | (link.isAnswered ? 0 : 1)) & WINDOW;
      link.rounds++;
      link.isAnswered = false;
      link.doubtsFor = Math.max(0, link.doubtsFor - 1);
      link.isDoubtedFor = Math.max(0, link.isDoubtedFor - 1);
    }
    if (known == null || links.values().stream().allMatch(Link::isBystander)) {
      stop();
      return;
    }
    addBystanders(known.members());
    round++;
    links.forEach(
        (node, link) -> context.send(Address.agent(node), new Ping(round, link.doubtsFor > 0)));
    if (!hadFinding && hasFinding()) {
      onFinding.run();
    }
  }

  private boolean hasFinding() {
    return isSelfSlow() || !slowNodes().isEmpty();
  }

  /** They are the members after this one, so that no node is everyone's bystander. */
  private void addBystanders(List<Member> members) {
    int self = context.self().node();
    long missing = BYSTANDERS - links.values().stream().filter(Link::isBystander).count();
    for (int i = 1; i <= members.size() && missing > 0; i++) {
      Member member = members.get((self + i) % members.size());
      if (member.id() != self && member.up() && !links.containsKey(member.id())) {
        links.put(member.id(), new Link());
        missing--;
      }
    }
  }

  private void stop() {
    links.clear();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
