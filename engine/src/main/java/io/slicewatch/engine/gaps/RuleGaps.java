package io.slicewatch.engine.gaps;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One rule's gaps and dismissals, for its windows and look-ups. It is good for one step. */
public final class RuleGaps {
  private final RuleVersion rule;
  private final @Nullable Cases cases;
  private final Ledger ledger;

  RuleGaps(RuleVersion rule, @Nullable Tracker tracker, Ledger ledger) {
    this.rule = rule;
    this.cases = tracker == null ? null : tracker.cases;
    this.ledger = ledger;
  }

  /** Dismissing this ID ends all doubt so far that races have left in matches and windows. */
  public static long unsureId(RuleVersion rule) {
    return Positions.eventHash(rule.key(), rule.fromNs()) | 1;
  }

  /** Shows that doubt among a verdict's gaps. */
  public static Verdict.Gap unsure(RuleVersion rule, long timeNs) {
    return new Verdict.Gap(
        Gap.formatId(unsureId(rule)), Gap.SEVERAL_SOURCES, timeNs, timeNs, "unsure");
  }

  /** Dismissing this ID ends all doubt so far from a rule's {@link #unnamedDrop}s. */
  public static long unnamedDropsId(RuleVersion rule) {
    return Positions.eventHash(unsureId(rule), 1) | 1;
  }

  /**
   * Stands for the drops up to a time whose IDs were not kept. Look-ups keep none, and nor do
   * windows below level 2.
   */
  public static Stretch unnamedDrop(RuleVersion rule, long timeNs) {
    return new Stretch(
        timeNs,
        new Gap(
            unnamedDropsId(rule),
            Gap.SEVERAL_SOURCES,
            rule.eventNames(),
            timeNs,
            Gap.Reason.DROPPED),
        timeNs);
  }

  /**
   * Adds a lost or late event to the few drops that a window's doubt names. They have no
   * {@linkplain Stretch#parts parts}, because a window stores none, and twins store it at different
   * times.
   */
  public static List<Stretch> withDrop(
      List<Stretch> drops, Route route, Sources sources, EventBlock block, int event) {
    return Drops.with(drops, Drops.of(new Occasion.Event(route, sources, block, event))).stream()
        .map(drop -> drop.withParts(List.of()))
        .toList();
  }

  public static String reason(List<Stretch> gaps) {
    return Explanations.reason(gaps);
  }

  public static List<Verdict.Gap> describe(List<Stretch> gaps) {
    return Explanations.describe(gaps);
  }

  /** The first few gaps that may hide or have moved events of some types in a stretch. */
  public List<Stretch> hiding(List<String> types, long fromNs, long untilNs) {
    return cases == null
        ? List.of()
        : cases.timeline.blamedFor(cause(cases, types, fromNs, untilNs), Judge.MAX_GAPS_NAMED);
  }

  /** Only a gap that unsettles the order has the sign bit. */
  static Cause cause(Cases cases, List<String> types, long fromNs, long untilNs) {
    return new Cause(cases.shape().writerBits(types) | Long.MIN_VALUE, fromNs, untilNs);
  }

  /**
   * Returns when a step's effect ends, given that each event that a gap has hidden so far may have
   * renewed it.
   *
   * @param endNs its end with no such event
   * @param endAfter gives its end after one at a time
   */
  public long renewedUntilNs(long endNs, LongUnaryOperator endAfter, long nowNs) {
    long renewedNs = endNs;
    if (cases != null && endNs <= nowNs && rule.isAtSecondLevel(endNs)) {
      for (Timeline.Renewal gap : cases.timeline.renewals()) {
        if (gap.fromNs() <= Math.min(renewedNs, nowNs)) {
          renewedNs = Math.max(renewedNs, endAfter.applyAsLong(Math.min(gap.untilNs(), nowNs)));
        }
      }
    }
    return renewedNs;
  }

  /** The earliest time of a step whose effect lasts until a time, if hidden events renew it. */
  public long renewedFromNs(long timeNs, long effectNs) {
    long fromNs = Times.plus(timeNs, -effectNs);
    for (Cause gap : gapsOfSteps(Comparator.comparingLong(Cause::untilNs).reversed())) {
      if (gap.untilNs() >= fromNs && rule.isAtSecondLevel(timeNs)) {
        fromNs = Math.min(fromNs, Times.plus(gap.fromNs(), -effectNs));
      }
    }
    return fromNs;
  }

  private List<Cause> gapsOfSteps(Comparator<Cause> order) {
    return cases == null ? List.of() : cases.timeline.coverage().stream().sorted(order).toList();
  }

  /** Those of some drops that no dismissal before a time covers. */
  public List<Stretch> undismissed(List<Stretch> drops, long nowNs) {
    List<Stretch> left = drops;
    for (Dismissed word : ledger.dismissalsBefore(nowNs)) {
      left =
          Drops.without(
              left, word.covering(rule.eventNames()).and(drop -> drop.atNs() <= word.atNs()));
    }
    return left;
  }

  /** The time up to which the dismissals before another have ended {@link #unsureId}'s doubt. */
  public long dismissedThroughNs(long nowNs) {
    return ledger.dismissalsBefore(nowNs).stream()
        .filter(word -> word.gapId() == Gap.ALL || word.gapId() == unsureId(rule))
        .mapToLong(word ->
            word.gapId() == Gap.ALL
                ? Math.min(word.atNs(), word.throughNs(rule.eventNames()))
                : word.atNs())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  /** Whether the events that a gap may hide, or may have moved, can change a match of a rule's. */
  public static boolean couldChangeMatch(Rule rule, Gap gap) {
    return rule.lookups().stream()
        .anyMatch(lookup ->
            gap.types().contains(lookup.origin())
                || (RuleShape.unsettlesOrder(gap) && gap.types().contains(lookup.event())));
  }
}
