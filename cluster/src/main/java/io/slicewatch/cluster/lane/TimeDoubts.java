package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.CalendarSkew;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.Skews;
import io.slicewatch.rules.ast.Dates;
import io.slicewatch.wire.Protocol;
import java.util.List;

/**
 * Logs a notice when cluster time itself is doubtful: when it had to be guessed, or differs from
 * the calendar. Every shard reads every lane, so only the first lane does this.
 */
final class TimeDoubts {
  /** A skew is logged this far ahead, so that a term need not know what the last one logged. */
  private static final long SKEW_AHEAD_NS = 4 * Protocol.MAX_AHEAD_NS;

  /** This long after a guess, every node and emitter has come over to it. */
  private static final long SETTLED_NS = 10 * Protocol.MAX_AHEAD_NS;

  private final NodeServices services;
  private final EntryDraft draft;
  private final SourceGaps gaps;

  private long skewUntilNs;
  private long loggedSkewNs;

  TimeDoubts(NodeServices services, EntryDraft draft, SourceGaps gaps, boolean newLane) {
    this.services = services;
    this.draft = draft;
    this.gaps = gaps;
    if (newLane && services.clock().guess().atNs() > 0) {
      draft.note(new Note.Guessed(services.clock().guess().atNs()));
    }
  }

  /** Call this before each frontier. */
  void log(ClusterMap map, int lane) {
    if (lane != map.lanes().getFirst().id()) {
      return;
    }
    long nowNs = services.clock().nowNs();
    long commonNs = draft.state().frontier().commonNs();
    long atNs = services.clock().guess().atNs();
    if (atNs > draft.state().guessedAtNs()) {
      // If word of it was slow to come, the gap reaches back, and withdraws what it must.
      long untilNs = Math.min(nowNs, atNs + SETTLED_NS) + Protocol.MAX_AHEAD_NS;
      long sureNs =
          Math.max(commonNs, services.clock().unguessedUntilNs(draft.state().guessedAtNs()));
      coverGuess(map, Math.min(sureNs, atNs - 1), untilNs);
      draft.note(new Note.Guessed(atNs));
    }
    long skewNs = services.clock().calendarSkewNs();
    if (CalendarSkew.matters(skewNs)
        && (skewUntilNs < nowNs + SKEW_AHEAD_NS / 2 || Math.abs(skewNs) > loggedSkewNs)) {
      skewUntilNs = Math.max(nowNs, commonNs) + SKEW_AHEAD_NS;
      loggedSkewNs = Skews.roundedUpNs(skewNs);
      draft.gap(Skews.notice(commonNs + 1, skewUntilNs, skewNs));
    }
  }

  /** Time that was lost or gained changes no order, so only rules that measure it are in doubt. */
  private void coverGuess(ClusterMap map, long sureNs, long untilNs) {
    List<String> types =
        services.programs().latest(map).rules().stream()
            .filter(rule -> rule.untilNs() > sureNs && Dates.isTimeReadBy(rule.written()))
            .flatMap(rule -> rule.eventNames().stream())
            .distinct()
            .toList();
    if (!types.isEmpty()) {
      gaps.stretch(Gap.CLUSTER_TIME, types, sureNs + 1, untilNs, Gap.Reason.CLOCK);
    }
  }
}
