package io.slicewatch.engine.scout;

import io.slicewatch.engine.Caveats;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.rows.EarlyStops;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Reports, while a rule waits for an overdue source and while it catches up, the violations that
 * nothing still to come can change. The engine reaches each of them later, with the same ID.
 *
 * <p>The scout has no instances of its own. It reads the inbox ahead of the engine and threads the
 * events by binding. When a step could fail, it {@linkplain BindingReplay replays} that one binding
 * from the engine's row, and only if that does fail does it reason about what the overdue sources
 * could still send. A step that they could change is asked about again when they return. A copy of
 * the rows would go stale as soon as a source returned and the engine moved. A list of events does
 * not: the returned events join it, and each replay starts from wherever the engine is.
 *
 * <p>It only reads the engine, and it may skip anything, so giving up is always safe. It takes a
 * rule's rows to be as they were at the cut, so a rule that it {@link #isOutFor} must not be
 * interrupted.
 */
public final class Scout implements Inbox.Latecomers, AutoCloseable {
  /** Waiting this long leaves an alert well inside two seconds, and makes short pauses free. */
  public static final long PATIENCE_NS = 700_000_000;

  private final Engine engine;
  private final Program program;
  private final VerdictSink sink;
  private final long patienceNs;
  private final LongPredicate room;
  private final List<ScoutGroup> scoutGroups = new ArrayList<>();

  /** A stall that began before this time gets no new group. */
  private long gaveUpNs = Long.MIN_VALUE;

  private long bytes;

  /**
   * Makes a scout for an engine's present program. It is of no use after that changes.
   *
   * @param room hears of each change in the memory that the scout holds, and tells whether that
   *     fits. If not, the scout gives up until the next stall
   */
  public Scout(Engine engine, VerdictSink sink, long patienceNs, LongPredicate room) {
    this.engine = engine;
    this.program = engine.program();
    this.sink = new Caveats(engine, new EarlyStops(engine, sink));
    this.patienceNs = patienceNs;
    this.room = room;
  }

  /**
   * Whether a rule that waits for some event types may have a violation that they cannot change.
   */
  public static boolean mayFindAny(Program program, Set<String> overdueTypes) {
    return overdueTypes.stream()
        .flatMap(name -> program.typesNamed(name).stream())
        .flatMap(type -> Arrays.stream(type.routes()))
        .anyMatch(route -> FailurePoints.mayFailWhatever(route.rule(), overdueTypes));
  }

  /** Whether this was made for an engine, as it is now. */
  public boolean serves(Engine other) {
    return engine.equals(other) && program.equals(other.program());
  }

  /**
   * Does a little work between two of the engine's turns, and tells whether there is more.
   *
   * @param commonNs the time up to which the inbox has all but the overdue sources' events
   * @param overdue the event types with an earlier frontier than that
   */
  public boolean advance(Inbox inbox, long commonNs, Map<String, Long> overdue) {
    // Beside a prompt rule, one that is level stays over half of the patience behind.
    long levelNs = commonNs - patienceNs / 4 * 3;
    for (ScoutGroup scoutGroup : List.copyOf(scoutGroups)) {
      if (scoutGroup.leave(rule -> engine.cutNs(rule) >= levelNs)) {
        end(scoutGroup);
      } else if (scoutGroup.isWornOut()) {
        end(scoutGroup);
        scoutGroups.add(new ScoutGroup(engine, scoutGroup.rules(), sink));
      }
    }
    setOut(commonNs, overdue);
    while (!fits() && !scoutGroups.isEmpty()) {
      gaveUpNs = commonNs;
      end(scoutGroups.getFirst());
    }
    boolean more = false;
    for (ScoutGroup scoutGroup : scoutGroups) {
      more |= scoutGroup.readAhead(inbox, commonNs, overdue);
    }
    return more;
  }

  private void setOut(long commonNs, Map<String, Long> overdue) {
    BitSet rules = new BitSet();
    overdue.forEach((name, frontierNs) -> {
      for (RoutedType type :
          commonNs - frontierNs > patienceNs ? program.typesNamed(name) : List.<RoutedType>of()) {
        for (Route route : type.routes()) {
          int rule = route.rule().index();
          if (frontierNs >= gaveUpNs
              && frontierNs < route.untilNs()
              && (engine.cutNs(rule) == frontierNs || engine.races().awaits(rule, frontierNs))
              && !route.rule().hasWindowsOrLookups()
              && !engine.isInterrupted(rule)) {
            rules.set(rule);
          }
        }
      }
    });
    scoutGroups.forEach(scoutGroup -> rules.andNot(scoutGroup.rules()));
    if (!rules.isEmpty()) {
      scoutGroups.add(new ScoutGroup(engine, rules, sink));
    }
  }

  private void end(ScoutGroup scoutGroup) {
    scoutGroups.remove(scoutGroup);
    scoutGroup.close();
  }

  private boolean fits() {
    long before = bytes;
    bytes = bytes();
    return (bytes == 0 && before == 0) || room.test(bytes - before);
  }

  /** Whether some rule is being scouted for. */
  public boolean isOut() {
    return !scoutGroups.isEmpty();
  }

  /** Whether this rule is being scouted for. */
  public boolean isOutFor(int rule) {
    return scoutGroups.stream().anyMatch(scoutGroup -> scoutGroup.rules().get(rule));
  }

  /** Stops until a stall that begins after a time, up to which another engine has reported all. */
  public void standDown(long timeNs) {
    gaveUpNs = Math.max(gaveUpNs, timeNs);
    close();
  }

  @Override
  public long passedNs() {
    long passedNs = Long.MIN_VALUE;
    for (ScoutGroup scoutGroup : scoutGroups) {
      passedNs = Math.max(passedNs, scoutGroup.cutNs());
    }
    return passedNs;
  }

  @Override
  public void take(EventBlock events) {
    scoutGroups.forEach(scoutGroup -> scoutGroup.takeLatecomers(events));
  }

  @Override
  public void take(GapNotice notice) {
    scoutGroups.forEach(scoutGroup -> scoutGroup.apply(notice, scoutGroup.rules()));
  }

  /** Returns about how much memory is held. */
  public long bytes() {
    return scoutGroups.stream().mapToLong(ScoutGroup::bytes).sum();
  }

  @Override
  public void close() {
    List.copyOf(scoutGroups).forEach(this::end);
    fits();
  }
}
