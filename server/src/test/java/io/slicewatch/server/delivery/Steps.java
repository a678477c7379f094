package io.slicewatch.server.delivery;

import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.util.List;
import java.util.Map;

/** Makes the verdicts of one source's events, in rules that resolve. */
public final class Steps {
  private Steps() {}

  public static Verdict violation(String rule, String key, long timeNs, long sequence) {
    return step(Verdict.Kind.VIOLATION, rule, key, timeNs, sequence);
  }

  public static Verdict resolution(String rule, String key, long timeNs, long sequence) {
    return step(Verdict.Kind.RESOLUTION, rule, key, timeNs, sequence);
  }

  private static Verdict step(
      Verdict.Kind kind, String rule, String key, long timeNs, long sequence) {
    long hash = List.of(kind.word(), rule, key, timeNs).hashCode();
    return new Verdict(
            new VerdictId(hash, (hash << 32) | sequence),
            kind,
            new Verdict.Rule(rule, 1, "", "", "", false),
            Map.of("id", key),
            timeNs,
            timeNs,
            kind.word(),
            List.of(new Evidence.Event("e", "app", timeNs, "s", "s", Map.of(), "")),
            "",
            List.of())
        .withSequence(new Verdict.Sequence(0, sequence));
  }
}
