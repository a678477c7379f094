package io.slicewatch.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.rules.program.RuleVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Hashes what each rule's steps read from windows and look-ups, and which of them are violations.
 *
 * <p>What windows, look-ups and races store depends on when an engine saved or tidied it, so twins
 * cannot compare that. They compare these, in which a difference shows once it has any effect.
 */
public final class StepDigests implements VerdictSink {
  private static final class Period {
    long startNs = EngineCore.BEGINNING;
    long digest;
  }

  private final VerdictSink sink;

  /** By the key of a rule's version, which is all that a verdict has of it. */
  private final Map<Long, Period> periods = new HashMap<>();

  public StepDigests(VerdictSink sink) {
    this.sink = sink;
  }

  @Override
  public void accept(Verdict verdict) {
    if (verdict.isViolation()) {
      period(verdict.rule().version()).digest += verdict.id().high() + verdict.id().low();
    }
    sink.accept(verdict);
  }

  @Override
  public boolean isOverflowing() {
    return sink.isOverflowing();
  }

  /**
   * Takes an accepted event, with the fields that windows or look-ups have added. One that a
   * stopped version gets for its races is left out: not every twin gets it in the same period.
   */
  public void add(RuleVersion rule, long timeNs, byte[] fields) {
    if (timeNs < rule.untilNs()) {
      period(rule.key()).digest += Hashing.komihash5_0().hashBytesToLong(fields);
    }
  }

  /** Starts a rule's digest again, at its cut. */
  public void start(RuleVersion rule, long cutNs) {
    Period period = period(rule.key());
    period.startNs = cutNs;
    period.digest = 0;
  }

  /** Returns a rule's digest, if that started at a time. */
  public OptionalLong since(RuleVersion rule, long startNs) {
    Period period = period(rule.key());
    return period.startNs == startNs ? OptionalLong.of(period.digest) : OptionalLong.empty();
  }

  private Period period(long key) {
    return periods.computeIfAbsent(key, _ -> new Period());
  }
}
