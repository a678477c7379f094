package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.IntervalEvaluator;
import io.slicewatch.engine.gaps.IntervalEvaluator.Facts;
import io.slicewatch.engine.gaps.Value;
import io.slicewatch.rules.ast.ClockUse;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;
import io.slicewatch.wire.Protocol;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step over every true time that it, and the steps whose times its instance has stored, may
 * have had.
 *
 * <p>In a rule that {@linkplain ClockUse#needsFollowing needs following}, an inexact step leaves
 * the variables' ranges behind their stamped values. No row has those, so the binding stays in
 * doubt, and its events and timers are replayed, until the instance ends.
 */
final class RangedStep {
  private static final int HAS_RANGES = 1;

  private final RuleVersion rule;
  private final ClockUse clock;
  private final Frame frame;
  private final Variables declared;
  private final Span time;
  private final IntervalEvaluator evaluator;
  private final Facts facts;
  private boolean isInexact;

  /**
   * This loads the instance into the frame.
   *
   * @param storedErrorNs how far an instant that has no range may be off
   */
  RangedStep(
      ScenarioSteps steps,
      InstanceState met,
      long storedErrorNs,
      Map<String, Value> fields,
      long stampedNs,
      Span time) {
    this.rule = steps.rule;
    this.clock = steps.commutation.clock;
    this.frame = steps.frame;
    this.declared = rule.variables();
    this.time = time;
    this.evaluator =
        new IntervalEvaluator(
            Value.between(time.firstNs(), time.lastNs()), Value.of(frame.placeOf(stampedNs)));
    this.isInexact = time.firstNs() != time.lastNs() || storedErrorNs > 0;
    this.facts = new Facts(read(met, storedErrorNs), fields);
  }

  static RangedStep of(
      ScenarioSteps steps, InstanceState met, long storedErrorNs, SliceEvent event, Span time) {
    Map<String, Value> fields =
        event.isLost()
            ? Map.of()
            : Value.ofFields(event.route().stepType(), event.bytes(), event.offset(), false);
    return new RangedStep(steps, met, storedErrorNs, fields, event.timeNs(), time);
  }

  private Value[] read(InstanceState met, long storedErrorNs) {
    Value[] values = new Value[declared.count()];
    byte[] packed = met.variables();
    if (packed == null) {
      Arrays.setAll(values, i -> Value.any(declared.type(i)));
      return values;
    }
    met.load(frame, declared);
    Arrays.setAll(values, i -> stamped(i, clock.isInstant(i) ? storedErrorNs : 0));
    ByteReader in = new ByteReader(packed, 0, packed.length);
    in.skip(InstanceState.pack(frame, declared).length);
    if (in.hasMore() && in.readByte() == HAS_RANGES) {
      isInexact = true;
      for (int variable : clock.inexactVariables()) {
        values[variable] = Value.between(in.readSigned(), in.readSigned());
      }
    }
    return values;
  }

  private Value stamped(int variable, long errorNs) {
    if (declared.isText(variable)) {
      return Value.of(
          new String(
              frame.textBytes(variable), 0, frame.textLength(variable), StandardCharsets.UTF_8));
    }
    return Value.of(frame.number(variable)).asInstant(errorNs);
  }

  /** Those of some lines that it may take, with null for none. */
  List<@Nullable Line> possibleLines(Line[] lines) {
    List<@Nullable Line> possible = new ArrayList<>();
    for (Line line : lines) {
      Expr guard = line.source().guard();
      Value holds = guard == null ? Value.TRUE : evaluator.value(guard, facts);
      if (!Value.FALSE.equals(holds)) {
        possible.add(line);
      }
      if (Value.TRUE.equals(holds)) {
        return possible;
      }
    }
    possible.add(null);
    return possible;
  }

  /** Adds the ranges to what a line has made of the instance, whose values the frame has. */
  InstanceState withRanges(InstanceState after, Line line) {
    boolean changes = line.sets() || line.target() != Line.STAY;
    if (!isInexact || !changes || !after.isLive() || after.variables() == null) {
      return after;
    }
    Value[] values = facts.variables().clone();
    for (Transition.Assignment set : line.source().assignments()) {
      values[set.variable().index()] =
          Objects.requireNonNullElse(
              evaluator.valueAs(set.variable().type(), set.value(), facts),
              Value.any(set.variable().type()));
    }
    byte[] packed = InstanceState.pack(frame, declared);
    ByteWriter out = new ByteWriter(packed.length + 32);
    out.writeRaw(packed, 0, packed.length);
    out.writeByte(HAS_RANGES);
    for (int variable : clock.inexactVariables()) {
      out.writeSigned(values[variable].low());
      out.writeSigned(values[variable].high());
    }
    return new InstanceState(
        after.state(),
        InstanceState.marked(out.toArray(), after.storedErrorNs()),
        line.target() == Line.STAY ? after.deadline() : deadline(after, values));
  }

  /** A failure waits until its deadline has surely passed, so one that is far off is left open. */
  private Moment deadline(InstanceState entered, Value[] values) {
    Moment stamped = entered.deadline();
    if (stamped.timeNs() == Timer.NEVER
        || !(rule.rule().states().get(entered.state()).deadline() instanceof Deadline.At at)) {
      return stamped;
    }
    Value computed =
        Objects.requireNonNullElse(
            evaluator.value(at.timeNs(), new Facts(values, Map.of())),
            Value.any(at.timeNs().type()));
    Span due =
        new Span(
            Math.max(computed.low(), time.firstNs()), Math.max(computed.high(), time.lastNs()));
    Span possible = stamped.possible().hull(due);
    return Span.around(stamped.timeNs(), Protocol.MAX_ERROR_NS).contains(due)
        ? new Moment(stamped.timeNs(), possible, stamped.racing())
        : Moment.anyUpTo(stamped.timeNs(), possible.lastNs());
  }
}
