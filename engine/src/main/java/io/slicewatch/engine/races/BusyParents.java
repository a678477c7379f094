package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.BindingMap;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Bounds what the races of one parent cost its children, each of which would have to try every
 * order of them again.
 *
 * <p>A parent that has more than {@link #MOST_RACES} in a second is <em>busy</em> for the next few.
 * The bindings under it are then not replayed, and their failures are suspects. Each that lives or
 * has an event meanwhile is <em>marked</em>, and stays untried until it has ended in every order.
 *
 * <p>All of this changes only at whole seconds of the trace, where stretches are made to end. So it
 * does not depend on where else an engine pauses.
 */
final class BusyParents {
  /** A race is an event that may have come before the parent's previous one, to some effect. */
  static final int MOST_RACES = 4;

  private static final long SECOND_NS = 1_000_000_000;
  private static final long BUSY_NS = 10 * SECOND_NS;

  /** The value of a mark whose binding has ended, though an event that races with that may come. */
  private static final long ENDED = Long.MIN_VALUE;

  private record Race(Binding parent, long timeNs) {}

  /** Holds each parent's races in the present second, and until when it is busy or else 0. */
  final BindingMap parents;

  /** Holds the true time by which each marked binding had last been started or renewed. */
  final SpillingMap marks;

  private final Engine engine;
  private final RuleRaces races;
  private final List<Race> found = new ArrayList<>();

  BusyParents(Engine engine, RuleRaces races, Room room, int[] partMasks) {
    this.engine = engine;
    this.races = races;
    this.parents = new BindingMap(room, engine.program(), new int[0]);
    this.marks = new SpillingMap(room, engine.program(), partMasks, engine.spillSpace());
  }

  private static long endOfSecondNs(long timeNs) {
    return Times.plus(timeNs, Math.floorMod(-timeNs, SECOND_NS));
  }

  long size() {
    return parents.size() + marks.size();
  }

  boolean isBusy(Binding parent) {
    byte[] value = parents.get(parent);
    return value != null && ByteBuffer.wrap(value).getLong(Integer.BYTES) != 0;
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
      ByteBuffer value = ByteBuffer.wrap(Objects.requireNonNull(parents.get(parent)));
      boolean hasTooMany = value.getInt() > MOST_RACES;
      long busyUntilNs = value.getLong();
      if (hasTooMany && busyUntilNs == 0) {
        markChildren(parent, cutNs);
      }
      busyUntilNs = hasTooMany ? cutNs + BUSY_NS : busyUntilNs;
      if (busyUntilNs > cutNs) {
        put(parent, 0, busyUntilNs, busyUntilNs);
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

  private void put(Binding parent, int count, long busyUntilNs, long dueNs) {
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
    parents.put(parent, value.putInt(count).putLong(busyUntilNs).array(), dueNs);
  }

  private void mark(Binding child, long lastNs, long nowNs) {
    long overNs =
        lastNs == ENDED ? nowNs + 2 * Protocol.MAX_ERROR_NS : races.endings(nowNs).overNs(lastNs);
    marks.put(
        child, ByteBuffer.allocate(Long.BYTES).putLong(lastNs).array(), endOfSecondNs(overNs));
    races.raced.remove(child);
  }

  /** Notes a race of the stretch that is being searched, which may yet end before it. */
  void raced(Binding parent, long timeNs) {
    found.add(new Race(parent, timeNs));
  }

  /** How far the stretch may go, given the time of its first event. */
  long limitNs(long firstNs) {
    return size() == 0 && found.isEmpty()
        ? Long.MAX_VALUE
        : Math.min(endOfSecondNs(firstNs), Math.min(parents.firstDueNs(), marks.firstDueNs()));
  }

  /** Counts the races of a stretch whose end is certain. */
  void admit(long cutNs, long untilNs) {
    for (Race race : found) {
      if (race.timeNs <= untilNs) {
        byte[] old = parents.get(race.parent);
        int count = old == null ? 0 : ByteBuffer.wrap(old).getInt();
        long busyUntilNs = old == null ? 0 : ByteBuffer.wrap(old).getLong(Integer.BYTES);
        put(race.parent, count + 1, busyUntilNs, endOfSecondNs(race.timeNs));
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
