package io.slicewatch.engine.windows;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.IntervalEvaluator;
import io.slicewatch.engine.gaps.Value;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells that no line of one trigger can hold, whichever of a binding's recent entries its windows
 * truly have. That is so for most steps, and spares each of them its {@link StepRanges}.
 */
final class FarLimits {
  private final List<Transition> lines;
  private final Value[] variables;

  /** By field of a window, ranges over which it is known that no line holds. It starts empty. */
  private Map<String, Value> knownFar = Map.of();

  FarLimits(List<Transition> lines, Value[] anyVariables) {
    this.lines = lines;
    this.variables = anyVariables;
  }

  /** Answers for a step, and for the later ones that its binding's windows have had so far. */
  boolean holdFrom(WindowStep step) {
    BindingWindows owner = step.owner;
    Map<String, Value> ranges = new HashMap<>();
    for (WindowLog log : owner.logs) {
      if (owner.hasDrops || log.lastDropNs != Long.MIN_VALUE || log.mayOverflow()) {
        return false;
      }
      long errorsNs = 2 * Math.max(log.worstErrorNs, owner.worstErrorNs);
      long fromNs = Times.plus(step.timeNs - errorsNs, -log.window.durationNs());
      WindowRange range = new WindowRange(log);
      range.add(log.firstFrom(fromNs, log.lastStart()), log.size(), false);
      List<EventSchema.Field> names = log.window.fields();
      ranges.put(names.getLast().name(), range.second());
      ranges.put(names.getFirst().name(), range.value());
    }
    knownFar.forEach((name, known) -> ranges.merge(name, known, Value::join));
    boolean isFar = ranges.equals(knownFar) || noLineHolds(ranges);
    knownFar = isFar ? ranges : knownFar;
    return isFar;
  }

  private boolean noLineHolds(Map<String, Value> ranges) {
    IntervalEvaluator.Facts facts = new IntervalEvaluator.Facts(variables, ranges);
    for (Transition line : lines) {
      Expr guard = line.guard();
      if (guard == null
          || !Value.FALSE.equals(
              new IntervalEvaluator(Value.any(FieldType.INT)).value(guard, facts))) {
        return false;
      }
    }
    return true;
  }
}
