package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;

/**
 * How far a lane has let the rules go. A rule stops at the least frontier of its types, so all that
 * use one type may be well short of that type's own.
 */
final class RuleFrontiers {
  private final Programs programs;
  private ClusterMap map;

  RuleFrontiers(Programs programs, ClusterMap map) {
    this.programs = programs;
    this.map = map;
  }

  void follow(ClusterMap newer) {
    map = newer;
  }

  /**
   * The earliest place for a late event that every rule which is to hear of it has yet to reach, in
   * every shard. It is no later than the first place after its type's frontier.
   */
  long placeOf(String type, long originalNs, LaneFrontier frontier) {
    Change last = map.changes().getLast();
    boolean knowsTheRules = last.inForce() && last.number() >= frontier.change();
    long passedNs = knowsTheRules ? originalNs : Long.MAX_VALUE;
    for (RoutedType declared : programs.latest(map).typesNamed(type)) {
      for (Route route : declared.routes()) {
        if (Route.earliestNs(originalNs) < route.untilNs()) {
          passedNs = Math.max(passedNs, Math.max(route.fromNs(), reachedNs(route, frontier)));
        }
      }
    }
    return Math.min(passedNs, frontier.ofType(type)) + 1;
  }

  /** A rule may not be waiting for a type whose route ends. */
  private static long reachedNs(Route route, LaneFrontier frontier) {
    return frontier.ofAll(
        route.rule().arrivals().stream()
            .filter(each -> each.untilNs() == Long.MAX_VALUE)
            .map(each -> each.type().name())
            .toList());
  }
}
