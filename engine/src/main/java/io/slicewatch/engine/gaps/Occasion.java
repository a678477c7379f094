package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import org.jspecify.annotations.Nullable;

/** The event or deadline that a verdict is about. */
sealed interface Occasion {
  long timeNs();

  VerdictId id(Verdict.Kind kind, Binding binding);

  Evidence evidence(Move move);

  /** See {@link Verdict#sequence}. */
  default Verdict.@Nullable Sequence sequence() {
    return this instanceof Event on
        ? Verdicts.sequence(on.route, on.sources, on.block, on.index)
        : null;
  }

  /** An event, which is valid only while its block is being applied. */
  record Event(Route route, Sources sources, EventBlock block, int index) implements Occasion {
    @Override
    public long timeNs() {
      return block.timeNs(index);
    }

    @Override
    public VerdictId id(Verdict.Kind kind, Binding binding) {
      return Verdicts.id(kind, binding, route, sources, block, index);
    }

    @Override
    public Evidence evidence(Move move) {
      return Verdicts.evidence(route, sources, block, index, move.from(), move.target());
    }

    boolean hasErrorBound() {
      return block.earliestNs(index) < block.latestNs(index);
    }

    long earliestNs() {
      return block.earliestNs(index);
    }

    long latestNs() {
      return block.latestNs(index);
    }

    /** How far its time may be off, either way. */
    long errorNs() {
      return Math.max(timeNs() - earliestNs(), latestNs() - timeNs());
    }

    Binding binding() {
      return Binding.of(route, block, index);
    }

    Step step(RuleShape shape) {
      return Step.of(shape, route, block, index);
    }
  }

  /** A deadline. */
  record Deadline(RuleVersion rule, long timeNs) implements Occasion {
    @Override
    public VerdictId id(Verdict.Kind kind, Binding binding) {
      return Verdicts.id(kind, binding, rule, timeNs);
    }

    @Override
    public Evidence evidence(Move move) {
      return Verdicts.evidence(rule, timeNs, move.from(), move.target());
    }
  }
}
