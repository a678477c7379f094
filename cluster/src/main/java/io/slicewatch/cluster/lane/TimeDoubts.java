package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.CalendarSkew;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.Skews;
import io.slicewatch.rules.ast.Dates;
import io.slicewatch.wire.Protocol;
import java.util.List;

/**
 * Logs what is doubtful about cluster time itself, before the frontier passes it. Every shard reads
 * every lane, so only the first does.
 */
final class TimeDoubts {
  /** A skew is logged this far ahead, so that a term need not know what the last one logged. */
  private static final long SKEW_AHEAD_NS = 4 * Protocol.MAX_AHEAD_NS;

  private final NodeServices services;
  private final Draft draft;
  private final SourceGaps gaps;

  /** The last guess of the time that this term has dealt with. */
  private long guessedAtNs;

  private long skewUntilNs;
  private long loggedSkewNs;

  TimeDoubts(NodeServices services, Draft draft, SourceGaps gaps, boolean newLane) {
    this.services = services;
    this.draft = draft;
    this.gaps = gaps;
    this.guessedAtNs = newLane ? services.clock().guessedAtNs() : 0;
  }

  /** Call this before each frontier. */
  void log(ClusterMap map, int lane) {
    if (lane != map.lanes().getFirst().id()) {
      return;
    }
    long nowNs = services.clock().nowNs();
    long commonNs = draft.state().frontier().commonNs();
    long atNs = services.clock().guessedAtNs();
    if (atNs > guessedAtNs && atNs > commonNs) {
      coverGuess(map, commonNs, nowNs);
    }
    guessedAtNs = atNs;
    long skewNs = services.clock().calendarSkewNs();
    if (CalendarSkew.matters(skewNs)
        && (skewUntilNs < nowNs + SKEW_AHEAD_NS / 2 || Math.abs(skewNs) > loggedSkewNs)) {
      skewUntilNs = Math.max(nowNs, commonNs) + SKEW_AHEAD_NS;
      loggedSkewNs = Skews.roundedUpNs(skewNs);
      draft.gap(Skews.notice(commonNs + 1, skewUntilNs, skewNs));
    }
  }

  /** Time that was lost or gained changes no order, so only rules that measure it are in doubt. */
  private void coverGuess(ClusterMap map, long commonNs, long nowNs) {
    List<String> types =
        services.programs().latest(map).rules().stream()
            .filter(rule -> rule.untilNs() > commonNs && Dates.isTimeReadBy(rule.written()))
            .flatMap(rule -> rule.eventNames().stream())
            .distinct()
            .toList();
    if (!types.isEmpty()) {
      long untilNs = nowNs + Protocol.MAX_AHEAD_NS;
      gaps.stretch(Gap.CLUSTER_TIME, types, commonNs + 1, untilNs, Gap.Reason.CLOCK);
    }
  }
}
