package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells until when a lane was in touch with most of the voters.
 *
 * <p>A lane whose two copies are cut off together goes on committing, and would take its own
 * absence for its sources' silence. Copies that are most of the voters themselves ask nobody.
 */
final class MajorityContact {
  /** Often enough that a frontier need not wait for the answers. */
  private static final long KNOCK_NS = Duration.ofMillis(150).toNanos();

  /**
   * So many lanes spare the first voter, which usually leads, for as long as the others will do.
   */
  private static final int MANY_LANES = 16;

  private static final long OVERDUE_NS = 2 * KNOCK_NS;

  private final Context context;
  private final ClusterClock clock;
  private final Map<Integer, Long> heardNsByVoter = new TreeMap<>();
  private int othersNeeded;
  private long knockedNs;

  MajorityContact(Context context, ClusterClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** A lane with {@link PromptTypes} knocks at each call. */
  void ask(ClusterMap map, int lane, boolean isPrompt) {
    List<Integer> others = new ArrayList<>(map.voters());
    int voters = others.size();
    others.removeAll(map.log(lane).open().holders());
    othersNeeded = voters / 2 + 1 - (voters - others.size());
    if (othersNeeded <= 0) {
      others.clear();
    }
    long nowNs = clock.nowNs();
    heardNsByVoter.keySet().retainAll(others);
    others.forEach(node -> heardNsByVoter.putIfAbsent(node, nowNs - SourceWatch.NEWCOMER_SLACK_NS));
    if (isPrompt || nowNs - knockedNs >= KNOCK_NS) {
      knockedNs = nowNs;
      if (map.lanes().size() >= MANY_LANES
          && others.size() > othersNeeded + 1
          && nowNs - heardNs() < OVERDUE_NS) {
        others.remove(/* element */ map.voters().getFirst());
      }
      others.forEach(node -> context.send(Address.agent(node), new LogMessage.Knock()));
    }
  }

  boolean isAsking() {
    return !heardNsByVoter.isEmpty();
  }

  void heard(int node) {
    heardNsByVoter.computeIfPresent(node, (_, _) -> clock.nowNs());
  }

  long heardNs() {
    return heardNsByVoter.values().stream()
        .sorted()
        .skip(Math.max(0, heardNsByVoter.size() - othersNeeded))
        .findFirst()
        .orElseGet(clock::nowNs);
  }
}
