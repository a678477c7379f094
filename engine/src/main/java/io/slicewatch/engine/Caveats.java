package io.slicewatch.engine;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.program.FirstRelease;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a violation into a suspect if its instance may not reflect the rule in force. That is so if
 * it lingers under a replaced text, or if release 0.1.0 stored it without something that the rule
 * now needs. It goes by the evidence, so the result is the same whoever found the violation.
 */
public final class Caveats implements VerdictSink {
  private static final String UNCOUNTED =
      "upgrade: release 0.1.0 stopped counting at the old limit, so the true count may be over"
          + " the new one";
  private static final String UNSEEN_ROUND =
      "upgrade: release 0.1.0 ignored a trigger after the first outcome, so this event may be the"
          + " outcome of a new round";
  private static final String UNSEEN_LIFT =
      "upgrade: release 0.1.0 forgot some events of an `until`, so this ban may have been lifted"
          + " for this binding";
  private static final String FALSE_START =
      "upgrade: release 0.1.0 may have started this instance with an event that its `until` picks";
  private static final String MISREAD =
      "upgrade: release 0.1.0 ignored some events that this form now heeds. A key that had one just"
          + " before this time may fail with no verdict, or with a later one";

  /** The reason of a failure under a replaced text that only follows its key. */
  public static final String LINGERED =
      "edit: this breaks the old text, and the new one has not seen the key's earlier events";

  private final EngineCore engine;
  private final VerdictSink sink;

  public Caveats(EngineCore engine, VerdictSink sink) {
    this.engine = engine;
    this.sink = sink;
  }

  @Override
  public void accept(Verdict verdict) {
    String reason = verdict.isViolation() && !verdict.evidence().isEmpty() ? doubt(verdict) : null;
    sink.accept(reason == null ? verdict : Verdicts.suspect(verdict, reason, List.of()));
  }

  @Override
  public boolean isOverflowing() {
    return sink.isOverflowing();
  }

  /**
   * Call this as a rule's cut moves on from where it is. No instance tells whether 0.1.0 misread
   * its key, so the rule as a whole reports that. Each shard has a cut of its own.
   */
  public void beforeAdvance(RuleVersion rule, long timeNs) {
    long cutNs = engine.firstReleaseCutNs();
    if (cutNs != EngineCore.BEGINNING
        && engine.cutNs(rule.index()) <= cutNs
        && cutNs < timeNs
        && rule.fromNs() <= cutNs
        && cutNs < rule.untilNs()
        && FirstRelease.mayHaveMisread(rule)) {
      sink.accept(
          new Verdict(
              Verdicts.id(Binding.EMPTY, rule, cutNs + 1, 0),
              Verdict.Kind.INCONCLUSIVE,
              Verdicts.rule(engine.program(), rule, cutNs),
              Map.of(),
              cutNs + 1,
              cutNs + 1,
              "failures may be missing",
              List.of(),
              MISREAD,
              List.of()));
    }
  }

  private @Nullable String doubt(Verdict violation) {
    if (violation.evidence().getLast().to().equals(FirstRelease.PERHAPS_OVER)
        && isOf(violation, rule -> rule.rule().isCountingForm())) {
      return UNCOUNTED;
    } else if (violation.rule().oldText() && isOf(violation, rule -> lingered(rule, violation))) {
      return LINGERED;
    } else if (violation.evidence().getFirst().timeNs() <= engine.firstReleaseCutNs()
        && isOf(violation, FirstRelease::mayHaveFalseStart)) {
      return FALSE_START;
    } else if (!failsAsFirstReleaseLeftIt(violation)) {
      return null;
    } else if (isOf(violation, FirstRelease::mayHaveUnseenLift)) {
      return UNSEEN_LIFT;
    }
    // A round that is older than its deadline has failed unreported, so the violation is true.
    long afterNs = violation.timeNs() - engine.firstReleaseCutNs();
    return isOf(violation, rule -> FirstRelease.mayHaveUnseenRound(rule, afterNs))
        ? UNSEEN_ROUND
        : null;
  }

  private static boolean lingered(RuleVersion rule, Verdict violation) {
    Evidence step = violation.evidence().getLast();
    String event = step instanceof Evidence.Event on ? on.event() : HandoverSteps.TIMER;
    return violation.timeNs() < rule.untilNs()
        && rule.lingers(violation.timeNs(), step.from(), event);
  }

  /** Whether an event fails in a state that 0.1.0 entered. A dropped event enters none. */
  private boolean failsAsFirstReleaseLeftIt(Verdict violation) {
    long cutNs = engine.firstReleaseCutNs();
    List<Evidence> steps = violation.evidence();
    return cutNs != EngineCore.BEGINNING
        && steps.getLast() instanceof Evidence.Event
        && steps.reversed().stream()
            .skip(1)
            .filter(step -> !step.to().isEmpty())
            .limit(1)
            .anyMatch(step -> step.timeNs() <= cutNs);
  }

  /** Whether a verdict may be of such a version. A text that was applied again has several. */
  private boolean isOf(Verdict verdict, Predicate<RuleVersion> test) {
    return engine.program().rulesNamed(verdict.rule().name()).stream()
        .anyMatch(rule -> rule.key() == verdict.rule().version() && test.test(rule));
  }
}
