package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Glimpse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What one order of its events has made of a {@link Binding}. It never changes.
 *
 * @param instances for each level inside the binding, its own last
 * @param failures when its own instance recently failed, less the failures that were reported
 */
record Scenario(InstanceState[] instances, List<Span> failures) {
  /** The level of the binding's own instance. */
  int top() {
    return instances.length - 1;
  }

  InstanceState own() {
    return instances[top()];
  }

  /**
   * The instance that an event at a level steps or copies, which is absent if it is a fresh one.
   */
  InstanceState original(int level) {
    int parent = level;
    while (parent > 0 && instances[parent].state() == Glimpse.ABSENT) {
      parent--;
    }
    return instances[parent];
  }

  /** The state in which the binding meets an event of its own. */
  int stateMet() {
    int state = original(top()).state();
    return state == Glimpse.ABSENT ? 0 : state;
  }

  Scenario with(int level, InstanceState instance) {
    InstanceState[] changed = instances.clone();
    changed[level] = instance;
    return new Scenario(changed, failures);
  }

  Scenario withFailures(List<Span> others) {
    return new Scenario(instances, others);
  }

  Scenario failing(Span when) {
    List<Span> more = new ArrayList<>(failures);
    more.add(when);
    return withFailures(more);
  }

  /** Forgets the failures that were over before a time. */
  Scenario forgetting(long beforeNs) {
    return failures.isEmpty()
        ? this
        : withFailures(failures.stream().filter(when -> when.lastNs() >= beforeNs).toList());
  }

  /** The index of the first failure that may have happened in a span, or -1. */
  int failureIn(Span span) {
    for (int i = 0; i < failures.size(); i++) {
      if (failures.get(i).overlaps(span)) {
        return i;
      }
    }
    return -1;
  }

  /** Takes out the failure that {@link #failureIn} finds. */
  Scenario reporting(Span span) {
    List<Span> rest = new ArrayList<>(failures);
    rest.remove(failureIn(span));
    return withFailures(rest);
  }

  /** The level whose deadline is first. */
  int firstDue() {
    int first = 0;
    for (int level = 1; level < instances.length; level++) {
      first = instances[level].deadlineNs() < instances[first].deadlineNs() ? level : first;
    }
    return first;
  }

  /** The first deadline. */
  long deadlineNs() {
    return instances[firstDue()].deadlineNs();
  }

  /** When the timer with the first deadline truly fires. */
  Span due() {
    return instances[firstDue()].due();
  }

  /** No timer fires before this. */
  long earliestTimerNs() {
    long earliestNs = Long.MAX_VALUE;
    for (InstanceState instance : instances) {
      earliestNs = Math.min(earliestNs, instance.due().firstNs());
    }
    return earliestNs;
  }

  /** A hash that is the same for scenarios that resemble each other. */
  int likeness() {
    int hash = failures.size();
    for (InstanceState instance : instances) {
      hash = 31 * (31 * hash + instance.state()) + Arrays.hashCode(instance.variables());
    }
    return hash;
  }

  boolean resembles(Scenario other) {
    for (int level = 0; level < instances.length; level++) {
      if (!instances[level].resembles(other.instances[level])) {
        return false;
      }
    }
    return failures.equals(other.failures);
  }

  /** Whether this has no failure that another lacks, and no instance, from a level on, either. */
  boolean covers(Scenario other, int fromLevel) {
    for (int level = fromLevel; level < instances.length; level++) {
      InstanceState mine = instances[level];
      if (!mine.resembles(other.instances[level])
          || !mine.due().contains(other.instances[level].due())) {
        return false;
      }
    }
    return failures.equals(other.failures);
  }

  Scenario hull(Scenario other) {
    InstanceState[] wider = new InstanceState[instances.length];
    Arrays.setAll(wider, level -> instances[level].hull(other.instances[level]));
    return new Scenario(wider, failures);
  }

  /** A child's scenario that has these instances as its parents, and the rest of another's. */
  Scenario extendedBy(Scenario child) {
    InstanceState[] all = child.instances.clone();
    System.arraycopy(instances, 0, all, 0, instances.length);
    return new Scenario(all, List.of());
  }

  void write(ByteWriter out) {
    out.writeVarint(instances.length);
    for (InstanceState instance : instances) {
      instance.write(out);
    }
    out.writeVarint(failures.size());
    for (Span when : failures) {
      out.writeLong(when.firstNs());
      out.writeLong(when.lastNs());
    }
  }

  static Scenario read(ByteReader in) {
    InstanceState[] instances = new InstanceState[in.readCount()];
    Arrays.setAll(instances, _ -> InstanceState.read(in));
    List<Span> failures = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      failures.add(new Span(in.readLong(), in.readLong()));
    }
    return new Scenario(instances, failures);
  }
}
