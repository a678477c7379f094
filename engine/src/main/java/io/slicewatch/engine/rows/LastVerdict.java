package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.TextMap;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The parts of a rule's last verdict that the next one of a storm can share. */
final class LastVerdict {
  /**
   * An event, or with no route a deadline, that takes instances from a state to a target, and how
   * their verdicts tell of it.
   */
  record Step(
      @Nullable Route route,
      long timeNs,
      int source,
      long sequence,
      int state,
      int target,
      Verdict.Rule rule,
      Evidence evidence) {}

  final RuleVersion rule;
  private final RowEngine engine;
  private @Nullable Step step;
  private Binding binding = Binding.EMPTY;
  private String[] names = {};
  private String[] texts = {};

  LastVerdict(RowEngine engine, RuleVersion rule) {
    this.engine = engine;
    this.rule = rule;
  }

  /** Describes a step. The event counts only if there is a route. */
  Step step(
      @Nullable Route route, EventBlock block, int event, long timeNs, int state, int target) {
    int source = route == null ? 0 : block.source(event);
    long sequence = route == null ? 0 : block.sequence(event);
    Step last = step;
    if (last != null
        && last.timeNs == timeNs
        && last.source == source
        && last.sequence == sequence
        && last.state == state
        && last.target == target
        && Objects.equals(last.route, route)) {
      return last;
    }
    Evidence evidence =
        route == null
            ? Verdicts.evidence(rule, timeNs, state, target)
            : Verdicts.evidence(route, engine.sources(), block, event, state, target);
    step =
        new Step(
            route,
            timeNs,
            source,
            sequence,
            state,
            target,
            Verdicts.rule(engine.program(), rule, timeNs),
            evidence);
    return step;
  }

  /** Returns what {@link Binding#toMap} does, without unpacking a parent's key again. */
  TextMap keysOf(Binding next) {
    boolean alike = next.mask() == binding.mask();
    if (!alike) {
      names = next.toMap(rule).keySet().toArray(String[]::new);
    }
    String[] unpacked = new String[names.length];
    for (int i = 0, at = 0; i < names.length; i++) {
      int end = at + Keys.length(next.keys(), at);
      alike =
          alike
              && end <= binding.keys().length
              && Arrays.equals(next.keys(), at, end, binding.keys(), at, end);
      unpacked[i] = alike ? texts[i] : Keys.unpack(next.keys(), at);
      at = end;
    }
    binding = next;
    texts = unpacked;
    return new TextMap(names, unpacked);
  }
}
