package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.StepState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What some orders of its events have made of a {@link Binding}. It never changes.
 *
 * <p>Scenarios are compared and joined by their instances alone. So the instances that a binding
 * may have never depend on its failures, and a child works out the same ones for its parent as the
 * parent does.
 *
 * @param instances for each level inside the binding, its own last
 * @param failures the recent ones of its own instance in all of these orders, less the failures
 *     that were reported
 */
record Scenario(InstanceState[] instances, List<Failure> failures) {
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
    while (parent > 0 && instances[parent].state() == StepState.ABSENT) {
      parent--;
    }
    return instances[parent];
  }

  /** The instance that an event of the binding's own steps or copies. */
  InstanceState original() {
    return original(top());
  }

  /** The state in which the binding meets an event of its own. */
  int stateMet() {
    int state = original(top()).state();
    return state == StepState.ABSENT ? 0 : state;
  }

  Scenario with(int level, InstanceState instance) {
    InstanceState[] changed = instances.clone();
    changed[level] = instance;
    return new Scenario(changed, failures);
  }

  Scenario withOwnDeadline(UnaryOperator<Moment> change) {
    InstanceState own = own();
    return with(
        top(), new InstanceState(own.state(), own.variables(), change.apply(own.deadline())));
  }

  boolean hasFailed() {
    return !failures.isEmpty();
  }

  Scenario withFailures(List<Failure> others) {
    return new Scenario(instances, others);
  }

  Scenario withoutFailures() {
    return hasFailed() ? withFailures(List.of()) : this;
  }

  Scenario failing(Failure failure) {
    List<Failure> more = new ArrayList<>(failures);
    more.add(failure);
    return withFailures(more);
  }

  /** Forgets the failures that were over before a time. */
  Scenario forgetting(long beforeNs) {
    return hasFailed()
        ? withFailures(failures.stream().filter(each -> each.lastNs() >= beforeNs).toList())
        : this;
  }

  boolean hasStandIn(Failure failure) {
    return failures.stream().anyMatch(failure::standsFor);
  }

  /** Takes out the failure that stands for a violation. */
  Scenario reporting(Failure violation) {
    return withFailures(violation.takenFrom(failures));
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

  /** No timer fires before this. */
  long earliestTimerNs() {
    long earliestNs = Long.MAX_VALUE;
    for (InstanceState instance : instances) {
      earliestNs = Math.min(earliestNs, instance.due().firstNs());
    }
    return earliestNs;
  }

  /** The level whose timer is the first that is sure to have fired. */
  int firstOverdue() {
    int first = 0;
    for (int level = 1; level < instances.length; level++) {
      first = instances[level].due().lastNs() < instances[first].due().lastNs() ? level : first;
    }
    return first;
  }

  /** By this time some timer is sure to have fired. */
  long overdueNs() {
    return instances[firstOverdue()].due().lastNs();
  }

  /** A hash that is the same for scenarios that resemble each other. */
  int likeness() {
    int hash = 0;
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
    return true;
  }

  boolean covers(Scenario other) {
    for (int level = 0; level < instances.length; level++) {
      if (!instances[level].covers(other.instances[level])) {
        return false;
      }
    }
    return true;
  }

  /** Stands for both this and one that it {@link #resembles}. */
  Scenario join(Scenario other) {
    InstanceState[] wider = new InstanceState[instances.length];
    Arrays.setAll(wider, level -> instances[level].hull(other.instances[level]));
    return new Scenario(wider, Failure.common(failures, other.failures));
  }

  /** A child's scenario that has these instances as its parents, and the rest of another's. */
  Scenario extendedBy(Scenario child) {
    InstanceState[] all = child.instances.clone();
    System.arraycopy(instances, 0, all, 0, instances.length);
    return new Scenario(all, List.of());
  }

  void write(ByteWriter out) {
    out.writeAll(List.of(instances), InstanceState::write);
    out.writeAll(failures, Failure::write);
  }

  static Scenario read(ByteReader in) {
    return new Scenario(
        in.readAll(InstanceState::read).toArray(InstanceState[]::new), in.readAll(Failure::read));
  }
}
