package io.slicewatch.cluster.node;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps open the links that are idle now, but that a failover or an election would need at once. A
 * new link costs a TLS handshake, of which a lane's next primary would have two for every node. And
 * tunnels and firewalls may forget a pair of hosts after 30 s of silence.
 *
 * <p>A link carries messages one way, so each end greets the other. See journal/warm-links.md.
 */
public final class WarmLinks {
  /** Each link has its turn in one of this many ticks, so a new backup is not greeted by all. */
  private static final int TICKS_BETWEEN_GREETINGS = 10;

  private static final int NEIGHBOURS = 3;

  /** What a link is for. Each purpose has its own connection. */
  public enum Purpose {
    CONTROL,
    LOG,
    BULK
  }

  /** Travels over the link of this purpose, and is ignored. */
  public record Greeting(Purpose purpose) implements Message {}

  private record Link(int node, Purpose purpose) {}

  private final Context context;
  private final int self;
  private final Set<Link> links = new LinkedHashSet<>();
  private long linksVersion = -1;
  private int ticks;

  WarmLinks(Context context) {
    this.context = context;
    this.self = context.self().node();
  }

  /** The few nodes that one compares its other links with. Each serves equally few others. */
  static List<Integer> neighboursOf(int node, ClusterMap map) {
    return firstOf(ringAfter(node, map));
  }

  private static List<Integer> ringAfter(int node, ClusterMap map) {
    List<Integer> up = map.members().stream().filter(Member::up).map(Member::id).toList();
    List<Integer> ring = new ArrayList<>(up.stream().filter(other -> other > node).toList());
    ring.addAll(up.stream().filter(other -> other < node).toList());
    return ring;
  }

  private static List<Integer> firstOf(List<Integer> ring) {
    return ring.subList(0, Math.min(NEIGHBOURS, ring.size()));
  }

  /** Call this once a second. */
  void tick(@Nullable ClusterMap map) {
    if (map == null) {
      return;
    }
    if (map.version() != linksVersion) {
      linksVersion = map.version();
      findLinks(map);
    }
    ticks++;
    for (Link link : links) {
      if ((ticks + self + link.node) % TICKS_BETWEEN_GREETINGS == 0 && map.isUp(link.node)) {
        context.send(Address.agent(link.node), new Greeting(link.purpose));
      }
    }
  }

  private void findLinks(ClusterMap map) {
    links.clear();
    List<Integer> members = map.members().stream().map(Member::id).toList();
    List<Integer> withCopies = map.shards().stream().map(ShardCopy::node).toList();
    between(map.voters(), members, Purpose.CONTROL, Purpose.CONTROL);
    List<Integer> ring = ringAfter(self, map);
    add(firstOf(ring), Purpose.CONTROL);
    add(firstOf(ring.reversed()), Purpose.CONTROL);
    for (LogChain log : map.logs()) {
      List<Integer> holders = log.open().holders();
      between(holders, log.candidates(), Purpose.LOG, Purpose.LOG);
      between(holders, log.candidates(), Purpose.CONTROL, Purpose.CONTROL);
      if (log.id() == LogChain.VERDICTS) {
        // A node may have had no alert for long, and any node may have subscribers.
        between(withCopies, holders, Purpose.LOG, Purpose.BULK);
        between(members, holders, Purpose.BULK, Purpose.BULK);
      } else if (!holders.isEmpty()) {
        between(withCopies, List.of(holders.getLast()), Purpose.BULK, Purpose.BULK);
      }
    }
  }

  /** Adds this node's part of the links from some nodes to others, and of those back. */
  private void between(List<Integer> some, List<Integer> others, Purpose there, Purpose back) {
    if (some.contains(self)) {
      add(others, there);
    }
    if (others.contains(self)) {
      add(some, back);
    }
  }

  private void add(Collection<Integer> nodes, Purpose purpose) {
    nodes.stream().filter(node -> node != self).forEach(node -> links.add(new Link(node, purpose)));
  }
}
