package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Command;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.cluster.map.RuleEdit;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Renames;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Does a lane's part in a {@link Change}, such as one of rules. It logs a marker and tells the
 * controller the marker's time. Once the controller has fixed when the change takes effect, it
 * reports which event types the lane accepted before then.
 */
final class ChangeMarks {
  private static final long RESEND_NS = 200_000_000;

  /** After this, types that an overdue source may still send count as having a past. */
  private static final long PATIENCE_NS = 2_000_000_000L;

  private final Context context;
  private final ClusterClock clock;
  private final Programs programs;
  private final int lane;
  private @Nullable Command lastSent;
  private long lastSentNs;

  ChangeMarks(Context context, NodeServices services, int lane) {
    this.context = context;
    this.clock = services.clock();
    this.programs = services.programs();
    this.lane = lane;
  }

  static boolean isDue(ClusterMap map, LaneFrontier frontier) {
    return map.changes().getLast().number() > frontier.change();
  }

  /**
   * The newest change whose marker is logged and that may have changed the rules. Events that a
   * node read without knowing it may lack what it needs.
   */
  static int lastOfRules(ClusterMap map, LaneFrontier frontier) {
    int number = frontier.change();
    for (Change change; number > 0 && (change = map.change(number)) != null; number--) {
      if (!RuleEdit.NONE.equals(change.edit())) {
        break;
      }
    }
    return number;
  }

  /** The event types that the newest change declares. */
  Set<String> newestTypes(ClusterMap map) {
    return programs.latest(map).latest().events().keySet();
  }

  /** When the rules take effect whose past may last until this type's first event. */
  LongStream awaitingFirstEvent(ClusterMap map, String type) {
    Change last = map.changes().getLast();
    boolean isPending =
        !last.inForce()
            && last.effectiveNs() != Change.UNDECIDED
            && PastTypes.lastUntilFirstEvents(map, last);
    return LongStream.concat(
        isPending ? LongStream.of(last.effectiveNs()) : LongStream.empty(),
        programs.latest(map).rules().stream()
            .filter(rule -> rule.awaitsFirstEvent() && rule.eventNames().contains(type))
            .mapToLong(RuleVersion::fromNs));
  }

  Renames renames(ClusterMap map) {
    return programs.latest(map).renames();
  }

  /** Adds the marker of the newest change to a frontier that lacks it. */
  LaneFrontier mark(ClusterMap map, LaneFrontier next, long greatestNs) {
    if (!isDue(map, next)) {
      return next;
    }
    Change change = map.changes().getLast();
    // A change can be decided without this lane's marker only if the lane is newer than it.
    long markNs =
        change.effectiveNs() == Change.UNDECIDED
            ? Math.max(greatestNs, Math.max(next.commonNs(), clock.nowNs()))
            : change.effectiveNs() - 1;
    return new LaneFrontier(next.commonNs(), next.lagging(), change.number(), markNs);
  }

  /** Tells the controller what it is waiting for, once that is committed. */
  void report(ClusterMap map, LaneState committed, LaneState draft) {
    Change change = map.changes().getLast();
    LaneFrontier frontier = committed.frontier();
    if (change.inForce() || frontier.change() != change.number()) {
      return;
    }
    if (change.effectiveNs() == Change.UNDECIDED) {
      send(new Command.LaneMarked(lane, change.number(), frontier.markNs()));
      return;
    }
    long beforeNs = change.effectiveNs() - 1;
    // Where every type has a past anyway, this tells only whose past need not last any longer. An
    // event that comes after this report ends that past by its notice.
    boolean onlyEvents = PastTypes.lastUntilFirstEvents(map, change);
    Map<String, Long> used = committed.firstUses().until(beforeNs, onlyEvents);
    if (onlyEvents && !used.keySet().equals(draft.firstUses().until(beforeNs, true).keySet())) {
      // A first event is on its way to the disks, perhaps with no notice. It may yet be lost.
      return;
    }
    boolean unsettled = frontier.commonNs() < beforeNs;
    unsettled |= !onlyEvents && addUnknown(map, committed, beforeNs, used);
    if (!unsettled || clock.nowNs() > beforeNs + PATIENCE_NS) {
      Program program = programs.latest(map);
      Set<String> types = PastTypes.of(used, program, program.latest());
      send(new Command.LanePast(lane, change.number(), types, HomeLanes.isNobodysHome(map, draft)));
    }
  }

  /** Adds the types that may have had events unheard, and tells whether waiting may show that. */
  private static boolean addUnknown(
      ClusterMap map, LaneState committed, long beforeNs, Map<String, Long> used) {
    if (map.settings().values().containsKey(Settings.RESTORED_FROM)) {
      // The cluster before this one may have accepted events of any type.
      used.put(PastTypes.ANY, 0L);
    }
    LaneFrontier frontier = committed.frontier();
    boolean unsettled = false;
    for (Source source : committed.sources()) {
      for (String type : source.ended() ? List.<String>of() : source.awaitedTypes()) {
        if (source.hasOpenGap()) {
          used.putIfAbsent(type, beforeNs);
        } else if (frontier.ofType(type) < beforeNs) {
          unsettled |= used.putIfAbsent(type, beforeNs) == null;
        }
      }
    }
    // Senders that make no promises may still hold events of a type that is kept behind.
    for (String type : committed.postedNs().keySet()) {
      if (frontier.ofType(type) < beforeNs) {
        unsettled |= used.putIfAbsent(type, beforeNs) == null;
      }
    }
    return unsettled;
  }

  private void send(Command command) {
    long nowNs = context.monotonicNs();
    if (!command.equals(lastSent) || nowNs - lastSentNs > RESEND_NS) {
      lastSent = command;
      lastSentNs = nowNs;
      context.send(Address.agent(context.self().node()), command);
    }
  }
}
