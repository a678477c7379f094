package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Says in words which source, when, why, and what would settle it. */
final class Explanations {
  static final String LOST_TOTAL =
      " A total has missed an amount, so only a dismissal ends this doubt.";

  static final String MASS_LOSS =
      " This stands for every binding that the loss may have touched. If the rule has lost a million"
          + " events in ten minutes, only a sample of the suspects is listed. `slicewatch inspect`"
          + " tells whether a binding is in doubt.";

  private Explanations() {}

  /** The reason of an inconclusive verdict that hangs on these gaps. */
  static String reason(List<Stretch> gaps) {
    if (gaps.isEmpty()) {
      return "events that a gap may have held could change this verdict";
    }
    Stretch first = gaps.getFirst();
    String others = gaps.size() == 1 ? "" : " Other gaps bear on it too.";
    return what(first) + ". " + remedy(first) + "." + others;
  }

  /** The reason of a verdict that withdraws a violation. */
  static String withdrawal(Stretch news) {
    return "after this violation was reported, the cluster learned that %s. That could have averted it (gap %s)."
        .formatted(what(news), Gap.formatId(news.gapId()));
  }

  static List<Verdict.Gap> describe(List<Stretch> gaps) {
    return gaps.stream()
        .map(stretch ->
            new Verdict.Gap(
                Gap.formatId(stretch.gapId()),
                stretch.gap().source(),
                stretch.gap().fromNs(),
                stretch.untilNs(),
                stretch.gap().reason().name().toLowerCase(Locale.ROOT)))
        .toList();
  }

  private static String what(Stretch stretch) {
    Gap gap = stretch.gap();
    String types = gap.types().isEmpty() ? "events" : String.join(" or ", gap.types());
    if (FirstEvents.isOfOne(gap)) {
      return "the cluster had no %s until %s, so applications may not have emitted them yet"
          .formatted(types, time(stretch.untilNs() + 1));
    }
    if (gap.reason() == Gap.Reason.PAST) {
      return "this version of the rule took effect at %s, and has not seen any %s before that"
          .formatted(time(stretch.untilNs() + 1), types);
    }
    if (gap.reason() == Gap.Reason.FORGOTTEN) {
      return "both copies of a shard were lost, and with them its instances from before %s"
          .formatted(time(stretch.untilNs()));
    }
    if (gap.reason() == Gap.Reason.ABANDONED) {
      return ("a shard has not checked this version of the rule since %s, and has forgotten its"
              + " instances: it met an error in Slicewatch, or was removed while the memory was full")
          .formatted(time(gap.fromNs()));
    }
    if (gap.reason() == Gap.Reason.CROWDED) {
      return "between %s and %s there were more events of %s than a node had the memory to check for races"
          .formatted(time(gap.fromNs()), time(stretch.untilNs()), types);
    }
    String who =
        gap.source().equals(Gap.SEVERAL_SOURCES)
            ? "more than one source"
            : "source \"" + gap.source() + '"';
    String when;
    if (stretch.untilNs() == Timeline.OPEN) {
      when = "since " + time(gap.fromNs());
    } else if (stretch.untilNs() == gap.fromNs()) {
      when = "at " + time(gap.fromNs());
    } else {
      when = "between " + time(gap.fromNs()) + " and " + time(stretch.untilNs());
    }
    String why =
        gap.reason() == Gap.Reason.SILENT && stretch.untilNs() != Timeline.OPEN
            ? "went silent and never accounted for that time"
            : gap.reason().phrase();
    return isKnownDrop(gap) && !stretch.isMassLoss()
        ? "%s %s (%s %s)".formatted(who, why, types, when)
        : "%s %s, and may have emitted %s %s".formatted(who, why, types, when);
  }

  private static String remedy(Stretch stretch) {
    String dismiss = "`slicewatch gaps dismiss " + Gap.formatId(stretch.gapId()) + "`";
    if (stretch.gap().reason() == Gap.Reason.ABANDONED) {
      return "Remove or change the rule, and report any error in the nodes' logs";
    } else if (stretch.untilNs() == Timeline.OPEN) {
      return "This settles when the source returns. If it is gone for good, retire it with"
          + " `slicewatch sources retire`; if the gap held nothing that matters, run "
          + dismiss;
    }
    return "The doubt ends once what is missing has timed out or makes no difference, or with "
        + dismiss;
  }

  private static boolean isKnownDrop(Gap gap) {
    return gap.reason() == Gap.Reason.DROPPED || gap.reason() == Gap.Reason.LATE;
  }

  private static Instant time(long timeNs) {
    return Instant.EPOCH.plusNanos(timeNs);
  }
}
