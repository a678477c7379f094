package io.slicewatch.engine.sieve;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.order.SketchRun;
import io.slicewatch.engine.order.Surroundings;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.rings.RingStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, among one family's events around a pass, those that can bear on its steps:
 *
 * <ul>
 *   <li>the key has an event in the pass, and the order of their two types can matter;
 *   <li>the key's row has a deadline near the end of the pass, and the event is after that end;
 *   <li>the engine holds the key or its parent, or the parent has an event.
 * </ul>
 *
 * <p>Any other commutes with its key's events in the pass, or its key takes no step there. For such
 * a key the pass is as if it had not been, and where passes end decides no verdict. If a key goes
 * to the engine after all, its {@link Escorts} follow.
 */
final class Neighbours implements Surroundings.Chooser {
  private final FamilyTerms terms;
  private final PassTerms pass;
  private final PassMatches matches;
  private final IntList runs;
  private final @Nullable KeyFilter deadlines;

  /** Whether a timer that an event starts in the pass may fire there, or near another event. */
  private final boolean hasShortTimers;

  /** The slots of the family's events in the pass. */
  private final int slots;

  /** By slot, those of them whose order with it can matter, or -1 until that is asked. */
  private final int[] rivalsBySlot = new int[RuleFamily.MOST_SLOTS];

  /** The keys of the pass's events of some slots. */
  private final Map<Integer, KeyFilter> keysBySlots = new HashMap<>();

  /**
   * Takes the runs of the matches that are the family's.
   *
   * @param spanNs a timer is short if it is no longer than this
   */
  Neighbours(
      FamilyTerms terms,
      PassTerms pass,
      PassMatches matches,
      IntList runs,
      long spanNs,
      @Nullable KeyFilter deadlines) {
    this.terms = terms;
    this.pass = pass;
    this.matches = matches;
    this.runs = runs;
    this.deadlines = deadlines;
    this.hasShortTimers = terms.shortestTimerNs() <= spanNs;
    int present = 0;
    for (int i = 0; i < runs.size(); i++) {
      present |= 1 << slotOf(runs.get(i));
    }
    this.slots = present;
    Arrays.fill(rivalsBySlot, -1);
  }

  /**
   * Returns the keys of a family's rows whose deadlines are in the pass and may race with an event
   * after its stop, or null if there are none.
   *
   * @param reachNs the errors of a deadline and an event together
   */
  static @Nullable KeyFilter deadlines(
      RingStore rings, FamilyTerms terms, PassTimes times, long stopNs, long reachNs) {
    long afterNs = Math.max(times.cutNs(), Times.plus(stopNs, -reachNs));
    IntList hashes = new IntList();
    for (long rest = terms.hasDue ? terms.active : 0; rest != 0; rest &= rest - 1) {
      int rule = terms.rule(Long.numberOfTrailingZeros(rest));
      rings.reader().forEachDueKey(rule, afterNs, times.untilNs(), hashes::add);
    }
    return KeyFilter.of(hashes);
  }

  private int slotOf(int run) {
    return pass.entrances[matches.entrances[matches.runStarts[run]]].slot;
  }

  @Override
  public void mark(SketchRun run, boolean isAhead, int[] marks) {
    long members = pass.applying[run.entrance.id];
    if (members == 0) {
      return;
    }
    KeyFilter keys = keysOf(rivalsOf(run.entrance.slot));
    if (keys != null) {
      keys.mark(run.own(), run.count(), marks);
    }
    if (deadlines != null && isAhead) {
      deadlines.mark(run.own(), run.count(), marks);
    }
    if (terms.family.wide == 0 || run.entrance.isWide()) {
      terms.markBusyParents(run, marks);
    }
    terms.markHeld(members, run, marks);
  }

  private int rivalsOf(int slot) {
    if (rivalsBySlot[slot] < 0) {
      rivalsBySlot[slot] =
          hasShortTimers ? slots : terms.racingMembers.rivalSlots(slot, slots, terms.active);
    }
    return rivalsBySlot[slot];
  }

  private @Nullable KeyFilter keysOf(int some) {
    return some == 0 ? null : keysBySlots.computeIfAbsent(some, this::collect);
  }

  private KeyFilter collect(int some) {
    int[] starts = matches.runStarts;
    int count = 0;
    for (int i = 0; i < runs.size(); i++) {
      int run = runs.get(i);
      count += (some >>> slotOf(run) & 1) * (starts[run + 1] - starts[run]);
    }
    KeyFilter keys = new KeyFilter(count);
    for (int i = 0; i < runs.size(); i++) {
      int run = runs.get(i);
      if ((some >>> slotOf(run) & 1) != 0) {
        keys.add(matches.hashes, starts[run], starts[run + 1]);
      }
    }
    return keys;
  }
}
