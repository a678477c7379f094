package io.slicewatch.engine;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.windows.WindowPlan;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rule's windows and look-ups leave open about one failure.
 *
 * @param reason why it is only a suspect, whatever the gaps
 * @param events those that could have spared it, if a gap held any from {@code fromNs} on
 * @param fromNs the earliest time that bears on it through a window or a look-up
 */
public record IndirectDoubt(@Nullable String reason, List<String> events, long fromNs) {
  public static final IndirectDoubt NONE = new IndirectDoubt(null, List.of(), Long.MAX_VALUE);

  /** Asks about the failure of an event, which had truly come by {@code latestNs}. */
  public static IndirectDoubt of(
      Engine engine, Binding binding, Route route, EventBlock block, int event, long latestNs) {
    RuleVersion rule = route.rule();
    IndirectDoubt doubt =
        rule.hasWindows()
            ? engine
                .windows()
                .doubt(
                    rule.index(),
                    binding,
                    block.windowStep(event, route),
                    block.timeNs(event),
                    latestNs)
            : NONE;
    return rule.hasLookups()
        ? doubt.and(engine.lookups().doubt(rule.index(), binding, block, event, latestNs))
        : doubt;
  }

  /** Does the same for a deadline. */
  public static IndirectDoubt of(
      Engine engine, Binding binding, RuleVersion rule, long deadlineNs, long latestNs) {
    IndirectDoubt doubt =
        rule.hasWindows()
            ? engine.windows().doubt(rule.index(), binding, null, deadlineNs, latestNs)
            : NONE;
    return rule.hasLookups()
        ? doubt.and(engine.lookups().doubt(rule.index(), binding, deadlineNs, latestNs))
        : doubt;
  }

  /** Whether events that were not known in time could have spared a failure in either way. */
  public static boolean couldSpare(RuleVersion rule, GapNotice.Stretch news, long failedNs) {
    return Lookups.couldChangeMatch(rule.written(), news.gap())
        || (rule.hasWindows()
            && new WindowPlan(rule).couldSpare(news.gap().types(), news.untilNs(), failedNs));
  }

  private IndirectDoubt and(IndirectDoubt other) {
    return new IndirectDoubt(
        other.reason != null ? other.reason : reason,
        Stream.concat(events.stream(), other.events.stream()).toList(),
        Math.min(fromNs, other.fromNs));
  }
}
