package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Command;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A lane's part in a {@link Change}: first its marker, then the event types from before it. */
final class ChangeMarks {
  private static final long RESEND_NS = 200_000_000;

  /** After this, types that an overdue source may still send count as having a past. */
  private static final long PATIENCE_NS = 2_000_000_000L;

  private final Context context;
  private final ClusterClock clock;
  private final int lane;
  private @Nullable Command lastSent;
  private long lastSentNs;

  ChangeMarks(Context context, ClusterClock clock, int lane) {
    this.context = context;
    this.clock = clock;
    this.lane = lane;
  }

  static boolean isDue(ClusterMap map, LaneFrontier frontier) {
    return map.changes().getLast().number() > frontier.change();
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
  void report(ClusterMap map, LaneState committed) {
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
    Set<String> types = new TreeSet<>();
    committed
        .firstUseNs()
        .forEach((type, firstNs) -> {
          if (firstNs <= beforeNs) {
            types.add(type);
          }
        });
    boolean unsettled = frontier.commonNs() < beforeNs;
    for (Source source : committed.sources()) {
      for (String type : source.ended() ? List.<String>of() : source.declarations.names) {
        if (source.hasOpenGap()) {
          types.add(type);
        } else if (frontier.ofType(type) < beforeNs) {
          unsettled |= types.add(type);
        }
      }
    }
    if (!unsettled || clock.nowNs() > beforeNs + PATIENCE_NS) {
      send(new Command.LanePast(lane, change.number(), types));
    }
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
