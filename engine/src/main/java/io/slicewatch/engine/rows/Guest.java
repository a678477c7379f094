package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.RowStore.NONE;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * The instances of one rule that are kept in the rows of another, the <em>host</em>.
 *
 * <p>Such an instance was opened by the event that opened the host's, and has not changed since. So
 * the row already has its keys and evidence, its state and deadline follow from those, and all that
 * it adds is a bit and its variables. It needs no index entry and no timer, and {@link GuestSteps}
 * steps it with the host's look-up.
 *
 * <p>This is only a way to store an instance, which can be <em>released</em> at any moment to a row
 * in its own table. That is the answer to everything else: a step that changes it or fails, its
 * deadline, the host's next arrow, and any event that the two rules do not take together because
 * their frontiers, versions or doubts differ.
 */
final class Guest {
  /** A release costs about what this many instances save that end where they are. */
  private static final int RELEASE_COST = 2;

  private static final int MOST_CREDIT = 4096;
  private static final long FIRST_PAUSE_OPENINGS = 1 << 18;
  private static final long MOST_AHEAD_NS = TimeUnit.SECONDS.toNanos(1);

  final Table table;
  final Table host;
  final GuestSteps steps = new GuestSteps(this);

  /** The trigger that opens these instances, and the state that they are in. */
  final int trigger;

  final int state;

  /** Its bit in an annex. */
  final int bit;

  /** How many instances the host's rows hold. */
  long count;

  /** None of them has a deadline at or before this time. */
  long releasedUntilNs = Long.MIN_VALUE;

  /** Whether it has {@linkplain #leave left}, so that its bits in the host's rows mean nothing. */
  boolean isGone;

  private final int hostTrigger;
  private final int numbersOffset;
  private final long durationNs;
  private final Row row = new Row();
  private final BoundKeys keys = new BoundKeys();

  private int credit = MOST_CREDIT;
  private long pausedOpenings;
  private long nextPauseOpenings = FIRST_PAUSE_OPENINGS;

  Guest(Table table, Table host, Sharing.Pair pair, int place, int numbersOffset) {
    this.table = table;
    this.host = host;
    this.trigger = pair.guest().route().trigger();
    this.state = pair.guest().state();
    this.hostTrigger = pair.host().route().trigger();
    this.bit = 1 << place;
    this.numbersOffset = numbersOffset;
    this.durationNs = table.run.rule.timer(state).durationNs();
  }

  /** Tells whether a row that the host opens through a trigger should have room for this guest. */
  boolean wantsPlace(int opening) {
    if (opening != hostTrigger || !steps.wasAllowed() || table.run.drainFromNs != Timer.NEVER) {
      return false;
    } else if (pausedOpenings == 0) {
      return true;
    }
    pausedOpenings--;
    credit = MOST_CREDIT;
    return false;
  }

  long deadlineNs(long openedNs) {
    return Timer.fixedDeadlineNs(openedNs, durationNs);
  }

  /** Gives a frame the variables in an annex, and returns their hash. */
  long readNumbers(long annex, Frame into) {
    return table.layout.readNumbersAt(annex + numbersOffset, into);
  }

  /** Puts a new instance, with a frame's variables, in an annex that has room for it. */
  void enter(long annex, int keysHash, long deadlineNs, Frame frame) {
    Memory.putByte(annex, (byte) (Memory.getByte(annex) | bit));
    long numbersHash = table.layout.writeNumbersAt(annex + numbersOffset, frame);
    count(1, RowLayout.weightOf(keysHash, numbersHash), deadlineNs);
  }

  /** Ends the instance in the annex of one of the host's rows. */
  void end(int ref, long annex, long weight, long deadlineNs) {
    clearBit(ref, annex);
    count(-1, weight, deadlineNs);
    credit = Math.min(MOST_CREDIT, credit + 1);
  }

  private void clearBit(int ref, long annex) {
    host.store.beforeChange(RowStore.pageOf(ref));
    Memory.putByte(annex, (byte) (Memory.getByte(annex) & ~bit));
  }

  private void count(int change, long weight, long deadlineNs) {
    count += change;
    table.count(state, change, change * weight * Row.digestFactor(state, deadlineNs));
  }

  /** Tells whether one of the host's rows holds an instance. */
  boolean isIn(long address) {
    return RowLayout.places(address) != 0
        && (Memory.getByte(host.layout.annex(address)) & bit) != 0;
  }

  /** Returns the host's row that holds the instance with these keys, or NONE. */
  int find(BoundKeys wanted) {
    int ref = count == 0 ? NONE : host.find(wanted);
    return ref != NONE && isIn(host.store.address(ref)) ? ref : NONE;
  }

  /** Reads the instance in one of the host's rows, and returns the hash of its variables. */
  long read(long address, Row into, Frame frame) {
    long openedNs = RowLayout.openedNs(address);
    long cause = Cause.of(Cause.origin(RowLayout.openedCause(address)), trigger, 0);
    into.makeFresh();
    into.enter(state, deadlineNs(openedNs), openedNs, cause);
    into.openedNs = openedNs;
    into.openedCause = Cause.in(cause, state);
    return readNumbers(host.layout.annex(address), frame);
  }

  /** Moves the instance in one of the host's rows to a row of its own. */
  void release(int ref) {
    long address = host.store.address(ref);
    clearBit(ref, host.layout.annex(address));
    if (isGone) {
      return;
    }
    Frame frame = host.store.scratchFrame();
    host.loadKeys(address, keys);
    long weight = RowLayout.weightOf(keys.hash, read(address, row, frame));
    count(-1, weight, row.deadlineNs);
    table.insert(keys, row, frame);
    credit -= steps.wasAllowed() ? RELEASE_COST : 0;
    if (credit < 0 && pausedOpenings == 0) {
      pausedOpenings = nextPauseOpenings;
      nextPauseOpenings = Math.min(Integer.MAX_VALUE, 4 * nextPauseOpenings);
    }
  }

  /** Stops sharing, and forgets any instances that are still in the host's rows. */
  void leave() {
    isGone = true;
    steps.forbid();
    table.asGuest = null;
    table.store.guests.remove(this);
  }

  /** No instance here is due before the time that this returns. */
  long firstDueNs() {
    return count == 0 || durationNs == 0
        ? Timer.NEVER
        : Math.max(host.run.timers.firstDueNs(), Times.plus(releasedUntilNs, 1));
  }

  /**
   * Returns how far to release, for timers that are to fire up to a time. If the host lags, its due
   * pages are read each time, so this looks further ahead and that happens less often.
   */
  long releaseUntilNs(long untilNs) {
    long lagNs = untilNs - host.run.timers.firstDueNs();
    return Times.plus(untilNs, Math.clamp(lagNs, 0, MOST_AHEAD_NS));
  }

  /** Returns the host's pages that may hold an instance that is due by a time. */
  List<RowPage> duePages(long untilNs) {
    List<RowPage> pages = new ArrayList<>();
    if (firstDueNs() <= Math.min(untilNs, Timer.NEVER - 1)) {
      host.run.timers.forEachDue(
          untilNs,
          due -> {
            if (due instanceof RowPage page && host.mayHaveGuestsIn(page)) {
              pages.add(page);
            }
          });
    }
    return pages;
  }

  /** Visits a page's rows that hold an instance with a deadline in (afterNs, untilNs]. */
  void forEachDue(RowPage page, long afterNs, long untilNs, IntConsumer visitor) {
    host.forEachRow(
        page,
        ref -> {
          long address = host.store.address(ref);
          long deadlineNs = deadlineNs(RowLayout.openedNs(address));
          if (afterNs < deadlineNs && deadlineNs <= untilNs && isIn(address)) {
            visitor.accept(ref);
          }
        });
  }

  /** Visits all the rows that hold an instance. */
  void forEach(IntConsumer visitor) {
    host.shelves.forEach(page -> {
      if (count > 0 && host.mayHaveGuestsIn(page)) {
        forEachDue(page, Long.MIN_VALUE, Timer.NEVER, visitor);
      }
    });
  }
}
