package io.slicewatch.engine.order;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.program.Program;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how far each rule of one {@link TraceSink} has got through a <em>crowd</em>: more events
 * at one instant, or within reach of a race, than fit in memory together. It must last as long as
 * the sink's state does.
 *
 * <p>A rule takes a crowded instant in pieces, and its cut stays just before that until the last.
 * Races in a crowd cannot be worked out, so a rule that might have one gets a gap in which no order
 * is certain.
 */
public final class Crowds {
  /** A gap reaches at least this much further than it must, so that a crowd makes few. */
  private static final long SPARE_NS = 100_000_000;

  private final Map<Integer, TracePlace> reachedByRule = new HashMap<>();
  private final Map<Integer, Long> gapUntilNsByRule = new HashMap<>();

  /** Whether a rule has had part of the instant after its cut. Its state cannot be saved then. */
  public boolean isInside(int rule) {
    return reached(rule) != null;
  }

  public boolean isAnyInside() {
    return !reachedByRule.isEmpty();
  }

  /** The last event that a rule has had of the instant after its cut. */
  @Nullable TracePlace reached(int rule) {
    return reachedByRule.isEmpty() ? null : reachedByRule.get(rule);
  }

  void setReached(BitSet rules, @Nullable TracePlace place) {
    rules.stream().forEach(rule -> reachedByRule.compute(rule, (_, _) -> place));
  }

  /** Gives a gap to those of some rules that have none yet from their cut up to a time. */
  void doubt(TraceSink sink, Program program, BitSet rules, long fromNs, long untilNs) {
    BitSet lacking = new BitSet();
    rules.stream()
        .filter(rule -> gapUntilNsByRule.getOrDefault(rule, Long.MIN_VALUE) < untilNs)
        .forEach(lacking::set);
    if (lacking.isEmpty()) {
      return;
    }
    long endNs = Times.plus(untilNs, SPARE_NS);
    lacking.stream().forEach(rule -> gapUntilNsByRule.put(rule, endNs));
    List<String> types =
        lacking.stream()
            .mapToObj(program::rule)
            .flatMap(rule -> rule.eventNames().stream())
            .distinct()
            .toList();
    long id = (fromNs * 0x9E37_79B9_7F4A_7C15L + endNs) | 1;
    Gap gap = new Gap(id, Gap.SEVERAL_SOURCES, types, fromNs, Gap.Reason.CROWDED);
    sink.apply(new GapNotice.Stretch(fromNs, gap, endNs), lacking);
  }
}
