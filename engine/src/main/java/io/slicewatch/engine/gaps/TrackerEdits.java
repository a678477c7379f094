package io.slicewatch.engine.gaps;

import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Interest;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Shows each tracker its rule {@linkplain RuleVersion#asOf as of} the time that it has reached.
 *
 * <p>A tracker draws conclusions from all of a rule's lines, and an edit changes the lines. Twins
 * hear of an edit at different moments before its time, and a replay knows of it all along. They
 * agree on what is in doubt only if each takes the edit in exactly at its time.
 */
final class TrackerEdits {
  private final EngineCore engine;

  /** By rule, the time of the last edit that has been passed. */
  private long[] passedNs = {};

  TrackerEdits(EngineCore engine) {
    this.engine = engine;
  }

  /** The rule with the edits whose time has come. */
  RuleVersion current(int rule) {
    long timeNs = rule < passedNs.length ? passedNs[rule] : EngineCore.BEGINNING;
    return engine.program().rule(rule).asOf(Math.max(timeNs, engine.cutNs(rule)));
  }

  /** Takes in the edits up to a time. Every step before that time must have been taken. */
  void pass(int rule, @Nullable Tracker tracker, long timeNs) {
    for (long editNs = current(rule).nextEditNs();
        editNs <= timeNs && editNs != Long.MAX_VALUE;
        editNs = current(rule).nextEditNs()) {
      if (rule >= passedNs.length) {
        int known = passedNs.length;
        passedNs = Arrays.copyOf(passedNs, engine.program().rules().size());
        Arrays.fill(passedNs, known, passedNs.length, EngineCore.BEGINNING);
      }
      passedNs[rule] = editNs;
      if (tracker != null) {
        long addedNs = current(rule).addedWaitNs(editNs - 1, editNs);
        tracker.reach(editNs);
        tracker.cases.marks.tidy(editNs);
        tracker.follow(current(rule));
        if (addedNs > 0) {
          // Doubt ends when hidden instances have timed out, so it must last longer if they do.
          tracker.cases.marks.prolong(editNs, addedNs);
          tracker.cases.quiet.prolong(editNs, addedNs);
          tracker.reconsider(editNs);
        }
      }
    }
  }

  /** While an edit lies ahead, adds every event and timer, so that its time is not missed. */
  static Interest interestOf(Tracker tracker, Interest own) {
    if (own.isIdle() || tracker.cases.shape().version.nextEditNs() == Long.MAX_VALUE) {
      return own;
    }
    boolean[] all = new boolean[Math.max(own.events().length, own.timers().length)];
    Arrays.fill(all, true);
    return new Interest(all, own.untraced(), all, own.expectsTimeouts());
  }

  static Interest everyEvent() {
    boolean[] events = new boolean[Rule.MAX_TRIGGERS];
    Arrays.fill(events, true);
    return new Interest(events, new boolean[0][], new boolean[0], false);
  }
}
