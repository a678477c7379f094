package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.ControlMessage.Health;
import io.slicewatch.cluster.kept.Keeping;
import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.DiskBudget;
import io.slicewatch.cluster.services.DiskRoom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what heartbeats alone do not show: that this node's disk takes no writes, or that its
 * link to another node has failed. It counts ticks and not time, so that a pause blames nothing.
 */
final class HealthCheck {
  static final long TICK_NS = Duration.ofSeconds(1).toNanos();

  private static final String PROBE = "probe";
  private static final int TICKS_BETWEEN_PROBES = 3;
  private static final long SLOW_PROBE_NS = Duration.ofMillis(300).toNanos();
  private static final int DISK_TICKS = 8;
  private static final int LINK_TICKS = 3;
  private static final int MOST_SUSPECTS = 16;

  private final Context context;
  private final DiskBudget budget;
  private final LinkTimer links;
  private final Keeping keeping;

  /** The nodes that may be out of reach, with the knocks that each has left unanswered. */
  private final Map<Integer, Integer> knocks = new TreeMap<>();

  /** The members that are down, but have answered within so many ticks. */
  private final Map<Integer, Integer> found = new TreeMap<>();

  private boolean probing;
  private boolean diskIsSlow;
  private int ticksSinceProbe;
  private int ticksWithoutRoom;

  HealthCheck(Context context, DiskBudget budget, LinkTimer links, Keeping keeping) {
    this.keeping = keeping;
    this.context = context;
    this.budget = budget;
    this.links = links;
  }

  void suspect(int node) {
    if (node != context.self().node() && knocks.size() < MOST_SUSPECTS) {
      knocks.putIfAbsent(node, 0);
    }
  }

  void heard(int node) {
    knocks.remove(node);
    found.put(node, 0);
  }

  void tick(@Nullable ClusterMap map) {
    if (++ticksSinceProbe >= TICKS_BETWEEN_PROBES && !probing) {
      ticksSinceProbe = 0;
      probing = true;
      long startNs = context.monotonicNs();
      context
          .disk()
          .replace(
              PROBE,
              new byte[1],
              () -> {
                probing = false;
                diskIsSlow = context.monotonicNs() - startNs >= SLOW_PROBE_NS;
              });
    }
    budget.tick();
    ticksWithoutRoom = budget.lacksRoom(context.disk().freeBytes()) ? ticksWithoutRoom + 1 : 0;
    knocks.keySet().removeIf(node -> map == null || !map.isUp(node));
    knocks.replaceAll((_, count) -> count + 1);
    knocks.keySet().forEach(node -> context.send(Address.agent(node), new LogMessage.Knock()));
    found.replaceAll((_, ticks) -> ticks + 1);
    found
        .entrySet()
        .removeIf(each -> each.getValue() > LINK_TICKS || map == null || map.isUp(each.getKey()));
    if (map != null && map.voters().contains(context.self().node())) {
      map.members().stream()
          .filter(member -> !member.up())
          .limit(MOST_SUSPECTS)
          .forEach(member -> context.send(Address.agent(member.id()), new LogMessage.Knock()));
      // A slow node has no logs left whose partners would notice that it still is.
      map.members().stream()
          .filter(member -> member.up() && member.fitness() == Member.Fitness.SLOW)
          .forEach(member -> links.doubt(member.id()));
    }
  }

  Health report(boolean isStopping) {
    List<Integer> unreachable =
        knocks.entrySet().stream()
            .filter(each -> each.getValue() > LINK_TICKS)
            .map(Map.Entry::getKey)
            .toList();
    DiskRoom room = budget.room(context.disk().freeBytes());
    return new Health(
        room.freeBytes(),
        probing && ticksSinceProbe >= DISK_TICKS,
        ticksWithoutRoom >= DISK_TICKS,
        unreachable,
        List.copyOf(found.keySet()),
        links.slowNodes(),
        links.lossyNodes(),
        links.isSelfSlow(),
        isStopping,
        keeping.holdsEvents(),
        diskIsSlow,
        room.passingBytes(),
        context.coreUse().isSaturated(),
        room.forStatesBytes(budget.yieldingBytes()),
        keeping.lacksCopies());
  }
}
