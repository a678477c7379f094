package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.BindingMap;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds what the races of one parent cost its children, each of which would have to try every
 * order of them again.
 *
 * <p>A parent that has more than {@link #MOST_RACES} in a second is <em>busy</em> for the next few.
 * The bindings under it are then not replayed, and their failures are suspects. Each that lives or
 * has an event meanwhile is <em>marked</em>, and stays untried until it has ended in every order.
 *
 * <p>All of this changes only at whole ticks of the trace's time, where stretches are made to end.
 * So it does not depend on where else an engine pauses.
 */
final class BusyParents {
  /**
   * A race is an event that may have come before the parent's previous one, to some effect. One
   * more than this takes over 8 events, and up to 8 must be tried.
   */
  static final int MOST_RACES = 7;

  private static final long SECOND_NS = 1_000_000_000;
  private static final long TICK_NS = SECOND_NS / 20;
  private static final byte[] NO_TALLY = new byte[Integer.BYTES + Long.BYTES];
  private static final long BUSY_NS = 10 * SECOND_NS;

  /** The value of a mark whose binding has ended, though an event that races with that may come. */
  private static final long ENDED = Long.MIN_VALUE;

  private record Race(Binding parent, long timeNs) {}

  /** A parent's races in the present second, and until when it is busy or else 0. */
  private record Tally(int races, long busyUntilNs) {
    Tally withRace() {
      return new Tally(races + 1, busyUntilNs);
    }

    long dueNs(long nowNs) {
      boolean becomesBusy = races > MOST_RACES && busyUntilNs == 0;
      return races == 0 ? busyUntilNs : endOf(becomesBusy ? TICK_NS : SECOND_NS, nowNs);
    }
  }

  /** Holds a {@link Tally} for each parent that has either. */
  final BindingMap parents;

  /** Holds the true time by which each marked binding had last been started or renewed. */
  final SpillingMap marks;

  private final EngineCore engine;
  private final RuleRaces races;
  private final List<Race> found = new ArrayList<>();

  BusyParents(EngineCore engine, RuleRaces races, Room room, int[] partMasks) {
    this.engine = engine;
    this.races = races;
    this.parents = new BindingMap(room, engine.program(), new int[0]);
    this.marks = new SpillingMap(room, engine.program(), partMasks, engine.spillSpace());
  }

  private static long endOf(long periodNs, long timeNs) {
    return Times.plus(timeNs, Math.floorMod(-timeNs, periodNs));
  }

  long size() {
    return parents.size() + marks.size();
  }

  boolean isBusy(Binding parent) {
    return parents.size() > 0 && tally(parent).busyUntilNs != 0;
  }

  /** Whether a binding is marked, or is under a parent that is busy or marked. */
  boolean leavesUntried(Binding binding) {
    for (int i = 0; size() > 0 && i < races.masks().length; i++) {
      int mask = races.masks()[i];
      if ((mask & ~binding.mask()) == 0) {
        Binding part = binding.project(mask);
        if ((mask != binding.mask() && isBusy(part)) || marks.has(part)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Does what is due by the start of a stretch, when the rows are there too. */
  void reach(long cutNs) {
    found.clear();
    for (Binding parent; (parent = parents.firstDueBy(cutNs)) != null; ) {
      Tally tally = tally(parent);
      if (tally.races > MOST_RACES && tally.busyUntilNs == 0) {
        markChildren(parent, cutNs);
      }
      long untilNs =
          tally.races > MOST_RACES ? endOf(SECOND_NS, cutNs) + BUSY_NS : tally.busyUntilNs;
      if (untilNs > cutNs) {
        put(parent, new Tally(0, untilNs), cutNs);
      } else {
        parents.remove(parent);
      }
    }
    for (Binding child; (child = marks.firstDueBy(cutNs)) != null; ) {
      long lastNs = startedByNs(child);
      // An edit may have made its life longer.
      if (lastNs != ENDED && races.endings(cutNs).overNs(lastNs) > cutNs) {
        mark(child, lastNs, cutNs);
      } else {
        marks.remove(child);
      }
    }
    parents.trim();
    marks.trim();
  }

  private void markChildren(Binding parent, long cutNs) {
    engine.forEachContaining(
        races.rule().index(),
        parent,
        row -> {
          if (row.binding().mask() != parent.mask()) {
            mark(row.binding(), cutNs + Protocol.MAX_ERROR_NS, cutNs);
          }
        });
  }

  private Tally tally(Binding parent) {
    ByteBuffer value = ByteBuffer.wrap(Objects.requireNonNullElse(parents.get(parent), NO_TALLY));
    return new Tally(value.getInt(), value.getLong());
  }

  private void put(Binding parent, Tally tally, long nowNs) {
    ByteBuffer value = ByteBuffer.allocate(NO_TALLY.length).putInt(tally.races);
    parents.put(parent, value.putLong(tally.busyUntilNs).array(), tally.dueNs(nowNs));
  }

  private void mark(Binding child, long lastNs, long nowNs) {
    long overNs =
        lastNs == ENDED ? nowNs + 2 * Protocol.MAX_ERROR_NS : races.endings(nowNs).overNs(lastNs);
    marks.put(
        child, ByteBuffer.allocate(Long.BYTES).putLong(lastNs).array(), endOf(SECOND_NS, overNs));
    races.raced.remove(child);
  }

  /** Notes a race of the stretch that is being searched, which may yet end before it. */
  void raced(Binding parent, long timeNs) {
    found.add(new Race(parent, timeNs));
  }

  /** How far the stretch may go, given the time of its first event. */
  long limitNs(long firstNs) {
    long limitNs = size() == 0 && found.isEmpty() ? Long.MAX_VALUE : endOf(SECOND_NS, firstNs);
    Map<Binding, Tally> tallies = new HashMap<>();
    for (Race race : found) {
      Tally tally = tallies.computeIfAbsent(race.parent, this::tally).withRace();
      tallies.put(race.parent, tally);
      limitNs = Math.min(limitNs, tally.dueNs(race.timeNs));
    }
    return Math.min(limitNs, Math.min(parents.firstDueNs(), marks.firstDueNs()));
  }

  /** Counts the races of a stretch whose end is certain. */
  void admit(long cutNs, long untilNs) {
    for (Race race : found) {
      if (race.timeNs <= untilNs) {
        put(race.parent, tally(race.parent).withRace(), race.timeNs);
      }
    }
    found.clear();
    if (races.mayMeetGaps) {
      marks.forEachDue(cutNs, untilNs, child -> races.settlements.put(child, List.of(untilNs)));
    }
  }

  /** Takes a step of that stretch. */
  void step(Route route, EventBlock block, int event) {
    long timeNs = block.timeNs(event);
    Endings endings = races.endings(timeNs);
    if (endings.mayStart(route) && !block.isOutOfPlace(event)) {
      Binding child = Binding.of(route, block, event);
      if (leavesUntried(child) && races.holds(child)) {
        mark(child, Math.max(startedByNs(child), block.latestNs(event)), timeNs);
      }
    } else if (endings.endsAny(route) && block.flags(event) == 0) {
      marks.changeEachContaining(
          Binding.of(route, block, event),
          child -> {
            if (endings.ends(route, races.steps().levelOf(child.mask()))
                && startedByNs(child) <= block.earliestNs(event)) {
              mark(child, ENDED, timeNs);
            }
          });
    }
  }

  private long startedByNs(Binding child) {
    byte[] value = marks.get(child);
    return value == null ? ENDED : ByteBuffer.wrap(value).getLong();
  }
}
