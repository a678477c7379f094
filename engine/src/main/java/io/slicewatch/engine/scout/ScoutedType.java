package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.scout.EventLists.Strand;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Takes the events of one type in a chunk through its routes. Each stage is a short loop over
 * events that are alike, so that their cache misses overlap and few branches are guessed wrong.
 */
final class ScoutedType {
  private static final int NO_FIELD = -1;

  /** The routes whose positions start with the hash of one field, or of none. */
  private record Way(
      int leadingField, List<Strand> strands, List<ScoutedRoute> looking, Picks picks) {}

  final KeyedEvents events;
  private final PositionRange range;
  private final List<ScoutedRoute> routes;
  private final List<Way> ways;

  ScoutedType(Program program, RoutedType type, PositionRange range, List<ScoutedRoute> routes) {
    this.events = new KeyedEvents(program, type);
    this.range = range;
    this.routes = routes;
    this.ways =
        routes.stream()
            .collect(
                Collectors.groupingBy(
                    each -> leadingField(each.route), TreeMap::new, Collectors.toList()))
            .entrySet()
            .stream()
            .map(each -> way(each.getKey(), each.getValue()))
            .toList();
  }

  private static int leadingField(Route route) {
    return route.leadingFields().length == 0 ? NO_FIELD : route.leadingFields()[0];
  }

  private Way way(int leadingField, List<ScoutedRoute> some) {
    List<Strand> strands =
        some.stream().flatMap(each -> Arrays.stream(each.strands)).distinct().toList();
    return new Way(
        leadingField,
        strands,
        some.stream().filter(ScoutedRoute::looks).toList(),
        new Picks(events));
  }

  boolean isWanted() {
    return !routes.isEmpty();
  }

  /** Takes an event that was dropped or late, which only the engine reasons about. */
  void takeLost(EventBlock block, int event) {
    long[] hashByField = events.hashLost(block, event);
    routes.forEach(each -> each.takeLost(block, event, hashByField));
  }

  /**
   * Asks for the events to be put on their lists. An event may be here for another rule, so each
   * way picks its own. At the ends of the range it may pick too many, which does no harm.
   */
  void queue(EventBlock block, EventLists eventLists) {
    events.hash(block, eventLists.lengths);
    for (Way way : ways) {
      if (way.leadingField == NO_FIELD) {
        way.picks.pickAll();
      } else {
        way.picks.pickInside(way.leadingField, range);
      }
      way.strands.forEach(strand -> eventLists.queue(strand, way.picks));
    }
  }

  /** Looks at the events, once all of the chunk has been threaded. */
  void look(EventBlock block, LookColumns columns) {
    for (Way way : ways) {
      way.looking.forEach(each -> each.look(block, way.picks, columns));
    }
    events.clear();
  }
}
