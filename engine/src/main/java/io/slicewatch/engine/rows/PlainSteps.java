package io.slicewatch.engine.rows;

import io.slicewatch.engine.Interest;
import io.slicewatch.engine.StepState;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;

/**
 * A short cut for the steps that nearly all events take: one that reports nothing, on the event's
 * own row, which holds only numbers.
 *
 * <p>It writes straight to the row, in half the instructions of a {@link Stepper}. Whenever a step
 * turns out to need more, it gives up before it has changed anything, and the stepper takes it.
 */
final class PlainSteps {
  private final RowStore store;
  private final MatchedBlock matched;
  private final DecodedEvents events;
  final Frame frame = new Frame();
  private final BoundKeys keys = new BoundKeys();

  PlainSteps(RowStore store, MatchedBlock matched) {
    this.store = store;
    this.matched = matched;
    this.events = matched.events;
  }

  /** Takes some of one rule's matches, and returns the first that it does not. */
  int take(int first, int end, Interest interest) {
    boolean idle = interest.isIdle();
    long[] matches = matched.matches.byRule;
    RoutePlan[] plans = matched.plans;
    for (int step = first; step < end; step++) {
      long match = matches[step];
      RoutePlan plan = plans[Matches.plan(match)];
      Table table = plan.plainTable;
      int hash = matched.hash(match);
      if (table == null
          || events.isFlagged(Matches.record(match))
          || !(idle || isUnseen(plan, interest, match, hash))) {
        return step;
      }
      long slot = table.index.find(hash);
      if (!(slot == 0
          ? stepFresh(plan, table, match, hash, interest)
          : stepStored(plan, table, match, slot, interest))) {
        return step;
      }
    }
    return end;
  }

  /**
   * Tells whether the gap hooks need not see an event first. They may look at other levels when a
   * timer fires, so if there are any, the timers before the event must have fired.
   */
  private boolean isUnseen(RoutePlan plan, Interest interest, long match, int hash) {
    return !(interest.inEvent(plan.trigger) && interest.byKey().passes(plan.trigger, hash))
        && (plan.run.tables.length == 1
            || plan.run.timers.firstDueNs() >= events.timeNs(Matches.record(match)));
  }

  private boolean stepFresh(RoutePlan plan, Table table, long match, int hash, Interest interest) {
    if (!plan.touchesOneRow || table.index.isFrozen(hash)) {
      return false;
    }
    int record = Matches.record(match);
    long timeNs = events.timeNs(record);
    Line line = plan.firstLines[0];
    if (line == null || timeNs >= plan.run.drainFromNs) {
      return !interest.inUntraced(plan.trigger, StepState.ABSENT, timeNs, hash);
    }
    RowLayout layout = table.layout;
    layout.initialVariables(frame);
    line = matched.run(line, match, frame);
    if (MatchedBlock.isExtreme(plan.firstLines[0], frame)) {
      return false;
    } else if (line == null || !line.isSimple()) {
      return line == null && !interest.inUntraced(plan.trigger, StepState.ABSENT, timeNs, hash);
    }
    if (!line.keepsCopy()) {
      return !interest.inUntraced(plan.trigger, StepState.ABSENT, timeNs, hash);
    }
    int state = Math.max(0, line.target());
    long deadlineNs = line.deadlineNs(timeNs);
    int cell = Matches.cell(match);
    int length = events.length(cell);
    int size = layout.plainSize(length);
    layout.noteSize(size);
    int ref = place(table, size, state, deadlineNs, interest);
    long address = store.address(ref);
    long cause = ChangeCause.of(events.origin(record), plan.trigger, 0);
    RowLayout.writeOpened(address, timeNs, ChangeCause.in(cause, state));
    if (line.target() == Line.STAY) {
      RowLayout.writeEntered(address, state, Row.NO_TIME, 0);
      layout.writeChanged(address, timeNs, cause);
    } else {
      RowLayout.writeEntered(address, state, timeNs, cause);
      layout.writeChanged(address, Row.NO_TIME, 0);
    }
    Memory.write(address + layout.keysOffset, events.bytes, events.offset(record, cell), length);
    long weight = RowLayout.weightOf(hash, layout.writeNumbers(address, frame));
    table.count(state, 1, weight * Row.digestFactor(state, deadlineNs));
    table.index.add(hash, ref);
    plan.run.opened++;
    int next = 0;
    for (PartialIndex partial = table.firstPartial;
        partial != null;
        partial = partial.nextPartial) {
      keys.view(events, record, record + plan.partialCells[next++], partial.mask);
      partial.add(ref, address, keys, weight);
    }
    return true;
  }

  private boolean stepStored(
      RoutePlan plan, Table table, long match, long slot, Interest interest) {
    int ref = Buckets.value(slot);
    long address = store.address(ref);
    int state = RowLayout.liveState(address);
    int record = Matches.record(match);
    int cell = Matches.cell(match);
    int length = events.length(cell);
    RowLayout layout = table.layout;
    if (state < 0
        || !Memory.matches(
            address + layout.keysOffset, events.bytes, events.offset(record, cell), length)
        || table.movedGroup(address) != null) {
      return false;
    }
    long timeNs = events.timeNs(record);
    long deadlineNs = layout.plainDeadlineNs(address, state);
    long openedNs = RowLayout.openedNs(address);
    int hash = matched.hash(match);
    Line line = plan.firstLines[state];
    if (deadlineNs < timeNs || line == null) {
      return deadlineNs >= timeNs && !interest.inUntraced(plan.trigger, state, openedNs, hash);
    }
    long weight = RowLayout.weightOf(hash, layout.readVariables(address, frame));
    line = matched.run(line, match, frame);
    if (MatchedBlock.isExtreme(plan.firstLines[state], frame)) {
      return false;
    } else if (line == null || !line.isSimple()) {
      return line == null && !interest.inUntraced(plan.trigger, state, openedNs, hash);
    }
    int target = line.target();
    if (line.keepsCopy()
        ? table.firstPartial != null
        : interest.inUntraced(plan.trigger, state, openedNs, hash)) {
      return false;
    } else if (target == Line.STAY && !line.sets()) {
      return true;
    }
    store.beforeChange(RowStore.pageOf(ref));
    long factor = Row.digestFactor(state, deadlineNs);
    long cause = ChangeCause.of(events.origin(record), plan.trigger, state);
    if (line.sets()) {
      layout.keepGrade(address, ChangeCause.grade(cause));
    }
    if (target == Line.STAY) {
      layout.writeChanged(address, timeNs, cause);
      table.digest +=
          (RowLayout.weightOf(hash, layout.writeNumbers(address, frame)) - weight) * factor;
      return true;
    }
    table.count(state, -1, -weight * factor);
    int size = layout.plainSize(length);
    if (target == Line.DONE) {
      int next = 0;
      for (PartialIndex partial = table.firstPartial;
          partial != null;
          partial = partial.nextPartial) {
        keys.view(events, record, record + plan.partialCells[next++], partial.mask);
        partial.remove(ref, address, keys, weight);
      }
      table.index.removeAt(slot, hash);
      table.shelves.end(ref, address, size);
      return true;
    }
    long newDeadlineNs = line.deadlineNs(timeNs);
    if (newDeadlineNs != deadlineNs) {
      int newRef = place(table, size, target, newDeadlineNs, interest);
      long newAddress = store.address(newRef);
      Memory.copy(address, newAddress, size);
      Buckets.replace(slot, newRef);
      table.shelves.end(ref, address, size);
      address = newAddress;
    }
    RowLayout.writeEntered(address, target, timeNs, cause);
    layout.writeChanged(address, Row.NO_TIME, 0);
    weight = RowLayout.weightOf(hash, layout.writeNumbers(address, frame));
    table.count(target, 1, weight * Row.digestFactor(target, newDeadlineNs));
    return true;
  }

  /**
   * Filling holes scatters deadlines over pages, which makes each that passes a few cache misses.
   */
  private static int place(Table table, int size, int state, long deadlineNs, Interest interest) {
    return interest.expectsTimeouts()
        ? table.shelves.placeAtEnd(size, state, deadlineNs)
        : table.shelves.place(size, state, deadlineNs);
  }
}
