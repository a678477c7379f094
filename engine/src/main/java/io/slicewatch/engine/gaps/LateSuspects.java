package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Verdict.Kind.INCONCLUSIVE;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a rule's text alone whether a late event is a suspect. The instance that it met may
 * have ended and left nothing, so it is taken to have met any state. It may then have failed, or
 * changed the instance so that a deadline or a later event did.
 */
public final class LateSuspects {
  private LateSuspects() {}

  /** Returns the message of a failure that a late event may have caused, or null if none. */
  static @Nullable String failure(Route route, long eventNs) {
    Rule rule = route.rule().rule();
    List<Line> lines =
        IntStream.range(0, rule.states().size())
            .mapToObj(route::lines)
            .flatMap(Arrays::stream)
            .filter(line -> line.fails() || RuleShape.writes(line))
            .toList();
    boolean entersWindow =
        route.rule().isAtSecondLevel(eventNs)
            && rule.feedsWindow(rule.triggers().get(route.trigger()));
    if (!entersWindow
        && lines.stream().allMatch(line -> line.onlyEnds() && endsHarmlessly(route.rule()))) {
      return null;
    }
    return firstFailure(lines, rule, eventNs);
  }

  /** The same for an event whose lines are not known, or that changes only what others look up. */
  public static @Nullable String anyFailure(Rule rule, long eventNs) {
    return firstFailure(List.of(), rule, eventNs);
  }

  private static @Nullable String firstFailure(List<Line> lines, Rule rule, long eventNs) {
    return Stream.concat(
            lines.stream().flatMap(line -> withItsDeadline(line, rule)),
            rule.states().stream().flatMap(state -> state.transitions().stream()))
        .map(Transition::failure)
        .filter(Objects::nonNull)
        .findFirst()
        .map(parts -> show(parts, rule, eventNs))
        .orElse(null);
  }

  /**
   * Whether ending an instance can only spare it a failure, or put one off, as in "A followed by
   * B". A new one could then only reach the same state, with a later deadline.
   */
  private static boolean endsHarmlessly(RuleVersion version) {
    Rule rule = version.written();
    return rule.states().size() == 2
        && version.levels().length == 1
        && rule.variables().isEmpty()
        && rule.states().getFirst().on().stream().allMatch(line -> line.failure() == null)
        && rule.states().getLast().after().stream().allMatch(line -> line.failure() != null)
        && !version.timer(1).isComputed()
        && version.routes().stream()
            .allMatch(route -> route.lines(0).length == 0 || route.lines(1).length == 0);
  }

  private static Stream<Transition> withItsDeadline(Line line, Rule rule) {
    return Stream.concat(
        Stream.of(line.source()),
        line.target() < 0 ? Stream.empty() : rule.states().get(line.target()).after().stream());
  }

  /** Every variable and field is unknown, and so shows as {@code ?}. */
  private static String show(List<Expr> message, Rule rule, long eventNs) {
    Value[] unknown = rule.variables().stream().map(v -> Value.any(v.type())).toArray(Value[]::new);
    IntervalEvaluator.Facts facts = new IntervalEvaluator.Facts(unknown, Map.of());
    IntervalEvaluator intervalEvaluator = new IntervalEvaluator(Value.of(eventNs));
    return message.stream()
        .map(part -> Objects.requireNonNull(intervalEvaluator.value(part, facts)).show(part.type()))
        .collect(Collectors.joining());
  }

  /** Makes the suspect of a late event for which there is no instance to show. */
  static Verdict suspect(Program program, Occasion.Event event, Stretch drop, String failure) {
    RuleVersion rule = event.route().rule();
    long eventNs = drop.gap().fromNs();
    List<Stretch> gaps = List.of(Drops.wholeSecond(drop, drop.gap().types()));
    return new Verdict(
        event.id(INCONCLUSIVE, event.binding()),
        INCONCLUSIVE,
        Verdicts.rule(program, rule, Math.max(eventNs, rule.fromNs())),
        event.binding().toMap(rule),
        eventNs,
        event.timeNs(),
        failure,
        List.of(Drops.evidence(drop)),
        Explanations.reason(gaps),
        Explanations.describe(gaps),
        true,
        null,
        0);
  }
}
