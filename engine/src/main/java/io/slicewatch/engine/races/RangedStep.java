package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.IntervalEvaluator;
import io.slicewatch.engine.gaps.IntervalEvaluator.Branches;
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
 * doubt, and its events and timers are replayed, until the instance ends or has nothing to follow.
 */
final class RangedStep {
  private static final int HAS_RANGES = 1;

  /** A line that the step may take, or none, and what the guards on the way there have shown. */
  record Branch(@Nullable Line line, Facts facts) {}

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

  /** The ways that it may go through some lines. */
  List<Branch> branches(Line[] lines) {
    List<Branch> branches = new ArrayList<>();
    Facts untaken = facts;
    for (int i = 0; i < lines.length && untaken != null; i++) {
      Expr guard = lines[i].source().guard();
      Branches tested =
          guard == null ? new Branches(untaken, null) : evaluator.test(guard, untaken);
      Facts ifTaken = tested.ifTrue();
      if (ifTaken != null) {
        branches.add(new Branch(lines[i], ifTaken));
      }
      untaken = tested.ifFalse();
    }
    if (untaken != null || branches.isEmpty()) {
      branches.add(new Branch(null, Objects.requireNonNullElse(untaken, facts)));
    }
    return branches;
  }

  /** Adds the ranges to what a branch has made of the instance, whose values the frame has. */
  InstanceState withRanges(InstanceState after, Branch branch) {
    Line line = branch.line;
    boolean enters = line != null && line.target() != Line.STAY;
    List<Transition.Assignment> sets = line == null ? List.of() : line.source().assignments();
    Value[] values = branch.facts.variables().clone();
    boolean changes = enters || !sets.isEmpty() || !Arrays.equals(values, facts.variables());
    if (!isInexact || !changes || !after.isLive() || after.variables() == null) {
      return after;
    }
    for (Transition.Assignment set : sets) {
      values[set.variable().index()] =
          Objects.requireNonNullElse(
              evaluator.valueAs(set.variable().type(), set.value(), branch.facts),
              Value.any(set.variable().type()));
    }
    byte[] packed = InstanceState.pack(frame, declared);
    ByteWriter out = new ByteWriter(packed.length + 32);
    out.writeRaw(packed, 0, packed.length);
    if (!clock.hasNothingToFollowIn(after.state())) {
      out.writeByte(HAS_RANGES);
    }
    for (int variable : clock.inexactVariables()) {
      out.writeSigned(values[variable].low());
      out.writeSigned(values[variable].high());
    }
    return new InstanceState(
        after.state(),
        InstanceState.marked(out.toArray(), after.storedErrorNs()),
        enters ? deadline(after, values) : after.deadline());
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
