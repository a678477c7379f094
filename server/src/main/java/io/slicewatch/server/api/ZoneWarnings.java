package io.slicewatch.server.api;

import io.slicewatch.cluster.control.Voters;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import java.util.List;

/** What {@code status} says about zones that the cluster could not do without. */
final class ZoneWarnings {
  private ZoneWarnings() {}

  static List<String> of(ClusterMap map) {
    boolean hasZones = map.members().stream().map(Member::zone).distinct().count() > 1;
    List<Member> voters =
        map.members().stream().filter(node -> map.voters().contains(node.id())).toList();
    return Voters.zoneOfMost(voters)
        .filter(_ -> hasZones)
        .map(
            "the loss of zone %s would stop the controller. That takes running nodes in three zones to survive"
                ::formatted)
        .stream()
        .toList();
  }
}
