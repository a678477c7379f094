package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;

/**
 * Finds the earliest time at which a late event can be placed without being behind any rule that
 * uses its type. A rule stops at the least frontier of all its types, so that may be well before
 * the frontier of the event's own type.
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
