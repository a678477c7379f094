package io.slicewatch.simulator.faults;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Tenant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** An operator who reads verdicts, and dismisses the gaps of the tenant that loses nothing. */
public final class Dismissals {
  /** A gap of any other cause may hold events. */
  private static final Set<String> EMPTY = Set.of("silent", "died");

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final SimulatedSubscriber subscriber;
  private final Set<String> dismissed = new TreeSet<>();

  public Dismissals(SimulatedCluster cluster, Operator operator, SimulatedSubscriber subscriber) {
    this.cluster = cluster;
    this.operator = operator;
    this.subscriber = subscriber;
  }

  /** Returns the gaps that verdicts have named, and that no lane has yet logged a dismissal of. */
  public List<String> waiting() {
    String tenant = Tenant.nameOf(Tenant.Fate.VOUCHED);
    return subscriber.verdicts().stream()
        .filter(verdict -> verdict.rule().name().startsWith(tenant))
        .flatMap(verdict -> verdict.gaps().stream())
        .filter(gap -> EMPTY.contains(gap.cause()))
        .map(Verdict.Gap::id)
        .distinct()
        .filter(gap -> !dismissed.contains(gap))
        .toList();
  }

  public void dismissWaiting() {
    for (String gap : waiting()) {
      for (LogChain lane : cluster.map().lanes()) {
        operator.ask(
            lane.primary(),
            new LaneMessage.Dismiss(Gap.parseId(gap)),
            reply -> {
              if (reply instanceof LaneMessage.Dismissed) {
                dismissed.add(gap);
              }
            });
      }
    }
  }
}
