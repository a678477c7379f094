package io.slicewatch.engine.rows;

import io.slicewatch.engine.Pile;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.memory.SpillSpace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps verdicts from a sink that {@linkplain VerdictSink#isOverflowing overflows}. Rows can stop
 * between two verdicts, but the reasoning about gaps cannot, and one dropped event may concern
 * millions of bindings. Their verdicts wait here, on disk if need be.
 */
final class VerdictQueue implements VerdictSink {
  /** A rule's rows give at most a few after the overflow, and those need not wait. */
  private static final int MOST_PAST_OVERFLOW = 256;

  private final VerdictSink sink;
  private final SpillSpace space;
  private final Map<String, Pile> byRule = new TreeMap<>();
  private int pastOverflow;

  VerdictQueue(VerdictSink sink, SpillSpace space) {
    this.sink = sink;
    this.space = space;
  }

  @Override
  public void accept(Verdict verdict) {
    String rule = verdict.rule().name();
    pastOverflow = sink.isOverflowing() ? Math.min(pastOverflow + 1, MOST_PAST_OVERFLOW) : 0;
    if (pastOverflow < MOST_PAST_OVERFLOW && !byRule.containsKey(rule)) {
      sink.accept(verdict);
    } else {
      byRule.computeIfAbsent(rule, _ -> new Pile(space)).add(verdict.toBytes(), verdict.timeNs());
    }
  }

  boolean isEmpty() {
    return byRule.isEmpty();
  }

  /** Hands on what the sink has room for, also of a rule that will never advance again. */
  void flushAll() {
    List.copyOf(byRule.keySet()).forEach(this::flush);
  }

  /** Hands on what the sink has room for, and tells whether that was all of a rule's. */
  boolean flush(String rule) {
    Pile waiting = byRule.get(rule);
    while (waiting != null && !sink.isOverflowing()) {
      waiting.takeFirst().forEach(verdict -> sink.accept(Verdict.fromBytes(verdict)));
      if (waiting.isEmpty()) {
        byRule.remove(rule);
        return true;
      }
    }
    return waiting == null;
  }
}
