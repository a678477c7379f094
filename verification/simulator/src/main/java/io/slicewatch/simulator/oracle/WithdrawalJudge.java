package io.slicewatch.simulator.oracle;

import static io.slicewatch.simulator.oracle.RuleJudge.COVER_NS;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.invariants.Invariant;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Holds each withdrawal of one rule to what its reason says that the cluster has learned. A
 * withdrawal loses an alert, so the run must have evidence for that time, those types and its keys.
 */
final class WithdrawalJudge {
  /** A known event's types are in brackets. News of anything but a source does not match. */
  private static final Pattern NEWS =
      Pattern.compile(
          "(?:(?<keyed>\\()|may have emitted )(?<types>\\w+(?: or \\w+)*) (?:at|since|between) (?<from>\\S+Z)");

  private final Set<String> ruleTypes;
  private final TimeScale scale;
  private final ToLongFunction<String> firstGapNs;

  /**
   * @param firstGapNs for an event type, the earliest true time at which a fault allows a gap with
   *     unknown keys that the cluster hears of late
   */
  WithdrawalJudge(Set<String> ruleTypes, TimeScale scale, ToLongFunction<String> firstGapNs) {
    this.ruleTypes = ruleTypes;
    this.scale = scale;
    this.firstGapNs = firstGapNs;
  }

  /**
   * Judges one withdrawal.
   *
   * @param mayBeLate the events that bear on its binding, and that a fault may have made late
   */
  void judge(Verdict verdict, List<TrueEvent> mayBeLate) {
    Matcher news = NEWS.matcher(verdict.reason());
    if (!news.find()) {
      return;
    }
    long fromNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse(news.group("from")));
    List<String> types =
        List.of(news.group("types").split(" or ", -1)).stream()
            .filter(ruleTypes::contains)
            .toList();
    boolean hasEvent =
        news.group("keyed") != null
            && mayBeLate.stream()
                .anyMatch(
                    event -> types.contains(event.emission().type()) && reaches(event, fromNs));
    boolean hasGap =
        !types.isEmpty()
            && types.stream()
                .allMatch(
                    type -> scale.toClusterTime(firstGapNs.applyAsLong(type)) <= fromNs + COVER_NS);
    Invariant.WITHDRAWALS_HAVE_EVIDENCE.require(
        fromNs <= verdict.timeNs() + COVER_NS && (hasEvent || hasGap),
        () -> "nothing in the run fits the time, types and keys of " + verdict.toJson());
  }

  private boolean reaches(TrueEvent event, long timeNs) {
    long earliestNs =
        Math.min(
            scale.toClusterTime(event, event.earliestNs()),
            scale.firstLossByGuessNs(List.of(event)));
    return earliestNs - COVER_NS <= timeNs
        && timeNs <= scale.toClusterTime(event, event.latestNs()) + COVER_NS;
  }
}
