package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What is kept about a binding from a race until every order has come to the same thing. It is a
 * point of a {@link SliceReplay}, from which the next goes on just as that would have.
 *
 * @param trace what the trace's order has made of the binding
 * @param doubt what other orders have, or null if they agree
 * @param pending the events up to the rule's cut that neither has taken, since they race with
 *     something after it, and the {@link Links} among them
 */
record RacedBinding(Scenario trace, @Nullable Doubt doubt, List<SliceEvent> pending) {
  /** A binding that is in no race. */
  static RacedBinding of(Scenario trace) {
    return new RacedBinding(trace, null, List.of());
  }

  /** This parent's doubt as that of a child, which has none of its own and has had every event. */
  RacedBinding extendedBy(Scenario child) {
    Scenario whole = trace.extendedBy(child);
    return new RacedBinding(
        whole,
        doubt == null ? null : doubt.extendedBy(child).settledAgainst(whole),
        pending.stream().map(event -> event.forLevels(trace.top() + 1)).toList());
  }

  /** The binding's own instance in the trace, and then in each scenario. */
  List<InstanceState> ownInstances() {
    List<InstanceState> own = new ArrayList<>(List.of(trace.own()));
    if (doubt != null) {
      doubt.scenarios().forEach(scenario -> own.add(scenario.own()));
    }
    return own;
  }

  RacedBinding withOwnDeadlines(UnaryOperator<Moment> change) {
    return new RacedBinding(
        trace.withOwnDeadline(change),
        doubt == null
            ? null
            : doubt.withScenarios(
                doubt.scenarios().stream().map(each -> each.withOwnDeadline(change)).toList()),
        pending);
  }

  /** When this next changes if no event comes. */
  long dueNs() {
    long dueNs =
        Math.min(trace.deadlineNs(), doubt == null ? Long.MAX_VALUE : doubt.nextChangeNs(trace));
    return pending.isEmpty() ? dueNs : Math.min(dueNs, pending.getFirst().timeNs());
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter(256);
    trace.write(out);
    out.writeByte(doubt == null ? 0 : 1);
    if (doubt != null) {
      doubt.write(out);
    }
    out.writeAll(pending, SliceEvent::write);
    return out.toArray();
  }

  static RacedBinding fromBytes(byte[] bytes, RuleVersion rule) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    return new RacedBinding(
        Scenario.read(in),
        in.readByte() == 0 ? null : Doubt.read(in),
        in.readAll(each -> SliceEvent.read(each, rule)));
  }
}
