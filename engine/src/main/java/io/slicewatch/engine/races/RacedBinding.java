package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is kept about a binding from a race until every order has come to the same thing.
 *
 * @param trace what the trace's order has made of it
 * @param doubt what other orders have, or null if they agree
 * @param pending the events up to the rule's cut that neither has taken, since they race with
 *     something after it
 */
record RacedBinding(Scenario trace, @Nullable Doubt doubt, List<SliceEvent> pending) {
  /**
   * The outcomes of all the orders.
   *
   * @param scenarios empty if nothing is known
   * @param untriedUntilNs events that may have happened by then are part of a race too large to try
   * @param restartedByNs a timer that is started may count from as late as this. See {@link
   *     TimerStarts}
   */
  record Doubt(List<Scenario> scenarios, long untriedUntilNs, long restartedByNs) {
    Doubt with(List<Scenario> others) {
      return new Doubt(others, untriedUntilNs, restartedByNs);
    }

    /** The doubt lasts until this time even if the scenarios agree. */
    long leastUntilNs() {
      return Math.max(untriedUntilNs, restartedByNs);
    }

    /** Whether no race that a parent alone would not know of is under way at a time. */
    boolean isAtRest(long timeNs) {
      return leastUntilNs() < timeNs
          && scenarios.stream()
              .flatMap(scenario -> Arrays.stream(scenario.instances()))
              .allMatch(each -> each.hasOpenTimer() || each.due().firstNs() > timeNs);
    }

    /** Whether every order agrees with a trace about the instances from a level on. */
    boolean agreesWith(Scenario trace, int fromLevel) {
      return !scenarios.isEmpty()
          && scenarios.stream().allMatch(scenario -> trace.covers(scenario, fromLevel));
    }
  }

  /** Whether the binding's row, and what is kept about its parents, say all that this does. */
  boolean isRedundant(long cutNs) {
    return pending.isEmpty()
        && trace.deadlineNs() > cutNs
        && (doubt == null
            || (trace.top() > 0 && doubt.isAtRest(cutNs) && doubt.agreesWith(trace, trace.top())));
  }

  /** This parent's doubt as that of a child, which has none of its own and has had every event. */
  RacedBinding extendedBy(Scenario child) {
    return new RacedBinding(
        trace.extendedBy(child),
        doubt == null
            ? null
            : doubt.with(doubt.scenarios.stream().map(each -> each.extendedBy(child)).toList()),
        pending.stream().map(event -> event.forLevels(trace.top() + 1)).toList());
  }

  /** When this next changes if no event comes. */
  long dueNs(long cutNs) {
    long dueNs = trace.deadlineNs();
    if (doubt != null && doubt.leastUntilNs() >= cutNs) {
      dueNs = Math.min(dueNs, doubt.leastUntilNs() + 1);
    }
    for (Scenario scenario : doubt == null ? List.<Scenario>of() : doubt.scenarios) {
      for (InstanceState instance : scenario.instances()) {
        dueNs = Math.min(dueNs, Times.plus(instance.due().lastNs(), 1));
      }
      for (Span failure : scenario.failures()) {
        dueNs = Math.min(dueNs, Times.plus(failure.lastNs(), 1));
      }
    }
    return pending.isEmpty() ? dueNs : Math.min(dueNs, pending.getFirst().timeNs());
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter(256);
    trace.write(out);
    out.writeByte(doubt == null ? 0 : 1);
    if (doubt != null) {
      out.writeVarint(doubt.scenarios.size());
      doubt.scenarios.forEach(scenario -> scenario.write(out));
      out.writeLong(doubt.untriedUntilNs);
      out.writeLong(doubt.restartedByNs);
    }
    out.writeVarint(pending.size());
    pending.forEach(event -> event.write(out));
    return out.toArray();
  }

  static RacedBinding fromBytes(byte[] bytes, RuleVersion rule) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    Scenario trace = Scenario.read(in);
    Doubt doubt = null;
    if (in.readByte() != 0) {
      List<Scenario> scenarios = new ArrayList<>();
      for (int left = in.readCount(); left > 0; left--) {
        scenarios.add(Scenario.read(in));
      }
      doubt = new Doubt(scenarios, in.readLong(), in.readLong());
    }
    List<SliceEvent> pending = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      pending.add(SliceEvent.read(in, rule));
    }
    return new RacedBinding(trace, doubt, pending);
  }
}
