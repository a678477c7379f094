package io.slicewatch.engine.rows;

import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the rules' text alone, which of those that one event opens with the same keys share
 * a row. One is the host, whose row it is, and the others are its {@link Guest}s.
 *
 * <p>A guest's instance is worth keeping there if it will probably end no later than the host's
 * leaves its first state. So a guest is a rule whose first state leads only to {@code done}, and
 * whose deadline there is no earlier than the host's. A poor choice costs time and changes no
 * result.
 */
final class Sharing {
  /** Through a route, an event takes a fresh instance to a state. */
  record Opening(Route route, int state) {
    private long lifetimeNs() {
      return route.rule().timer(state).fixedDeadlineNs(0);
    }

    private List<Integer> keyFields() {
      return IntStream.range(0, route.rule().parameterCount()).mapToObj(route::fieldOf).toList();
    }

    private boolean canBeGuest() {
      RuleVersion rule = route.rule();
      List<Trigger> triggers = rule.rule().triggers();
      return triggers.stream().map(Trigger::event).distinct().count() == triggers.size()
          && rule.routes().stream()
              .flatMap(each -> Arrays.stream(each.lines(state)))
              .noneMatch(Line::keepsCopy);
    }
  }

  /** The two ways in which one event opens a shared row. */
  record Pair(Opening guest, Opening host) {}

  private Sharing() {}

  /** Returns the pairs that an event type opens, by the guest's route. */
  static Map<Route, Pair> pairs(EventType type) {
    List<Opening> openings = new ArrayList<>();
    for (Route route : type.stepRoutes()) {
      Opening opening = isCurrent(route) ? opening(route) : null;
      if (opening != null) {
        openings.add(opening);
      }
    }
    openings.sort(Comparator.comparingLong(Opening::lifetimeNs).thenComparing(Opening::canBeGuest));
    Map<Route, Pair> pairs = new HashMap<>();
    Map<List<Integer>, List<Opening>> rowByKeys = new HashMap<>();
    for (Opening opening : openings) {
      List<Opening> row = rowByKeys.computeIfAbsent(opening.keyFields(), _ -> new ArrayList<>());
      if (!opening.canBeGuest() || row.size() > Guests.MOST) {
        row.clear();
      } else if (!row.isEmpty()) {
        pairs.put(opening.route, new Pair(opening, row.getFirst()));
      }
      row.add(opening);
    }
    return pairs;
  }

  /** Returns a route's first arrow from the start, if its rule's rows are fit to be shared. */
  private static @Nullable Opening opening(Route route) {
    RuleVersion rule = route.rule();
    return Arrays.stream(route.lines(0))
        .filter(line -> line.isSimple() && line.target() >= 0)
        .findFirst()
        .filter(_ -> hasPlainRows(rule))
        .map(line -> new Opening(route, line.target()))
        .orElse(null);
  }

  private static boolean isCurrent(Route route) {
    RuleVersion rule = route.rule();
    return Math.min(route.untilNs(), Math.min(rule.drainFromNs(), rule.untilNs())) == Timer.NEVER;
  }

  private static boolean hasPlainRows(RuleVersion rule) {
    return rule.routes().stream()
            .allMatch(route -> route.mask() == rule.fullMask() && !rule.hasWindowsOrLookups())
        && new RowLayout(rule, rule.fullMask(), 0).isPlain();
  }
}
