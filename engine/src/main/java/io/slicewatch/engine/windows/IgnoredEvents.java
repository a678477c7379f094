package io.slicewatch.engine.windows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.gaps.RuleShape;
import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.program.Condition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events that enter no window and take no line, whatever the windows hold, as a success
 * does under a limit on failures. Their bindings' windows need not be read.
 *
 * <p>It finds none in a rule that keeps instances.
 */
final class IgnoredEvents {
  /**
   * What a route's events must meet to do anything, while one text is in force.
   *
   * @param test null if all may
   */
  private record Filter(Route route, long fromNs, long untilNs, @Nullable Condition test) {}

  private final Frame frame;
  private final Map<Integer, Filter> byTrigger = new HashMap<>();

  IgnoredEvents(Frame scratch) {
    this.frame = scratch;
  }

  boolean has(Route route, EventBlock block, int event) {
    long timeNs = block.timeNs(event);
    Filter filter = byTrigger.get(route.trigger());
    if (filter == null
        || !filter.route.equals(route)
        || timeNs < filter.fromNs
        || timeNs >= filter.untilNs) {
      filter = filterAt(route, timeNs);
      byTrigger.put(route.trigger(), filter);
    }
    return filter.test != null
        && block.flags(event) == 0
        && route.rule().isAtSecondLevel(timeNs)
        && timeNs < route.rule().drainFromNs()
        && filter.test.rejects(block.bytes(event), block.offset(event), frame);
  }

  private static Filter filterAt(Route route, long timeNs) {
    Map.Entry<Long, Rule> text = route.rule().textAt(timeNs);
    return new Filter(
        route,
        Math.min(timeNs, text.getKey()),
        route.rule().asOf(timeNs).nextEditNs(),
        compile(route, text.getValue()).orElse(null));
  }

  private static Optional<Condition> compile(Route route, Rule text) {
    Trigger trigger = text.triggers().get(route.trigger());
    List<@Nullable Expr> needs = new ArrayList<>();
    text.states().stream()
        .flatMap(state -> WindowPlan.lines(state, trigger))
        .forEach(line -> needs.add(leadingConditions(line.guard(), text)));
    for (Window window : text.windows()) {
      Window.Feed feed = window.feedOf(trigger);
      if (feed != null) {
        needs.add(feed.condition());
      }
    }
    boolean keepsMore =
        !text.openingTriggers().isEmpty()
            || !text.lookups().isEmpty()
            || route.rule().routes().stream().anyMatch(each -> RuleShape.mintedMask(each) != 0);
    return keepsMore || needs.contains(null)
        ? Optional.empty()
        : needs.stream()
            .map(Objects::requireNonNull)
            .distinct()
            .reduce((one, other) -> new Expr.Binary(Expr.Operator.OR, one, other, FieldType.BOOL))
            .map(any -> new Condition(any, route.type().declaration()));
  }

  /** The conditions on the event that a guard tests before anything else, or null for none. */
  private static @Nullable Expr leadingConditions(@Nullable Expr guard, Rule text) {
    Expr leading = null;
    for (Expr test : HandoverSteps.conditions(guard)) {
      List<Expr> parts = new ArrayList<>();
      test.forEach(parts::add);
      if (text.windows().stream().anyMatch(window -> window.isReadIn(test))
          || parts.stream()
              .anyMatch(p -> p instanceof Expr.VariableRef || p instanceof Expr.Time)) {
        break;
      }
      leading = Expr.both(leading, test);
    }
    return leading;
  }
}
