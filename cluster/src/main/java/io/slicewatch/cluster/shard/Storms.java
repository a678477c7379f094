package io.slicewatch.cluster.shard;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one rule's storm of verdicts from delaying the others'. A rule that raises many in a turn
 * takes shorter steps from then on, so that it alone falls behind, and it alone waits while the
 * verdict log has no room.
 */
final class Storms {
  private static final int VERDICTS_PER_TURN = 8192;

  /** What the calm rules may add to a full publisher before they wait too. */
  private static final int VERDICTS_WHEN_FULL = 65_536;

  private static final long FIRST_STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LEAST_STEP_NS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long CALM_STEP_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Map<String, Integer> raisedByRule = new HashMap<>();
  private final Map<String, Long> stepNsByRule = new HashMap<>();
  private boolean isFull;
  private long raisedWhileFull;

  void raised(String rule) {
    raisedByRule.merge(rule, 1, Integer::sum);
    raisedWhileFull += isFull ? 1 : 0;
  }

  /** Learns from the last turn, and tells whether any rule may take a step in the next. */
  boolean startTurn(boolean publisherIsFull) {
    isFull = publisherIsFull;
    raisedWhileFull = isFull ? raisedWhileFull : 0;
    raisedByRule.forEach((rule, raised) -> {
      if (raised > VERDICTS_PER_TURN) {
        long stepNs = stepNsByRule.getOrDefault(rule, FIRST_STEP_NS) * VERDICTS_PER_TURN / raised;
        stepNsByRule.put(rule, Math.max(LEAST_STEP_NS, stepNs));
      }
    });
    if (!isFull) {
      stepNsByRule.replaceAll((rule, stepNs) ->
          raisedByRule.getOrDefault(rule, 0) < VERDICTS_PER_TURN / 2 ? 2 * stepNs : stepNs);
      stepNsByRule.values().removeIf(stepNs -> stepNs >= CALM_STEP_NS);
    }
    raisedByRule.clear();
    return raisedWhileFull < VERDICTS_WHEN_FULL;
  }

  /** Whether a rule has lately raised so many verdicts that it takes short steps. */
  boolean has(String rule) {
    return !stepNsByRule.isEmpty() && stepNsByRule.containsKey(rule);
  }

  /** The most event time that a rule may cover in this turn. */
  long stepNs(String rule) {
    Long stepNs = stepNsByRule.isEmpty() ? null : stepNsByRule.get(rule);
    return stepNs == null ? Long.MAX_VALUE : isFull ? 0 : stepNs;
  }
}
