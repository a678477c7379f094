package io.slicewatch.engine.scout;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;

/** One rule's routes from each event type, in the order in which they apply. */
final class RoutesByType {
  private static final Route[] NONE = {};

  private final int[] types;
  private final Route[][] routes;

  RoutesByType(RuleVersion rule) {
    types = rule.routes().stream().mapToInt(route -> route.type().index()).distinct().toArray();
    routes = new Route[types.length][];
    for (Route route : rule.routes()) {
      routes[indexOf(route.type().index())] =
          Arrays.stream(route.type().routes())
              .filter(each -> each.rule().index() == rule.index())
              .toArray(Route[]::new);
    }
  }

  Route[] of(int type) {
    int index = indexOf(type);
    return index < 0 ? NONE : routes[index];
  }

  private int indexOf(int type) {
    int index = types.length - 1;
    while (index >= 0 && types[index] != type) {
      index--;
    }
    return index;
  }
}
