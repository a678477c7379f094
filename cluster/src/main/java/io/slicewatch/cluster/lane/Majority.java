package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Context;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells until when a lane was in touch with most of the voters.
 *
 * <p>A lane whose two copies are cut off together goes on committing, and would take its own
 * absence for its sources' silence. Copies that are most of the voters themselves ask nobody.
 */
final class Majority {
  private final ClusterClock clock;
  private final RollCall otherVoters;
  private int othersNeeded;

  Majority(Context context, ClusterClock clock) {
    this.clock = clock;
    this.otherVoters = new RollCall(context, clock);
  }

  void ask(ClusterMap map, int lane) {
    List<Integer> others = new ArrayList<>(map.voters());
    int voters = others.size();
    others.removeAll(map.log(lane).open().holders());
    othersNeeded = voters / 2 + 1 - (voters - others.size());
    otherVoters.call(othersNeeded > 0 ? others : List.of());
  }

  boolean isAsking() {
    return otherVoters.size() > 0;
  }

  void heard(int node) {
    otherVoters.heard(node);
  }

  long heardNs() {
    return isAsking() ? otherVoters.heardNs(othersNeeded) : clock.nowNs();
  }
}
