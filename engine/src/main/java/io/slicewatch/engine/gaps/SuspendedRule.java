package io.slicewatch.engine.gaps;

import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import java.util.function.Predicate;

/**
 * A version that has been suspended while gaps held back some of its violations. It has no
 * instances, and hears only the news about its past that releases or cancels those. Look-ups forget
 * their matches at the stop, so with them each late event comes as a gap with unknown keys.
 */
record SuspendedRule(Tracker tracker) {
  static boolean keepsHeldBack(RuleVersion rule) {
    return rule.endsBySuspension();
  }

  void late(Occasion.Event event) {
    tracker.losses.cancelHeldBack(event, Drops.of(event));
  }

  /** {@code dismissed} tells which gaps the notice covers, if it is a dismissal. */
  void notice(GapNotice notice, Predicate<Stretch> dismissed) {
    switch (notice) {
      case Opened opened -> open(new Stretch(opened.atNs(), opened.gap(), Timeline.OPEN));
      case Stretch stretch -> open(stretch);
      case Ended ended -> tracker.end(ended);
      case Dismissed word -> tracker.dismiss(dismissed, word.atNs());
    }
  }

  private void open(Stretch news) {
    RuleVersion rule = tracker.cases.shape().version;
    if (news.gap().fromNs() < rule.untilNs()) {
      tracker.open(Doubts.seenBy(rule, news, rule.untilNs() - 1), rule.fromNs());
    }
  }
}
