package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.CoreUse;
import io.slicewatch.wire.Protocol;
import java.time.Duration;

/**
 * How often the sources of a crowded lane send. A machine that spends most of its time on packets,
 * and has none to spare, asks for fewer: alerts then come up to half a second later, where they
 * would have fallen ever further behind. See journal/six-machines.md.
 */
final class CrowdPace {
  static final long SHORTEST_NS = 2 * Protocol.PERIOD_NS;

  /** Emitters take no longer period. */
  private static final long LONGEST_NS = 4 * Protocol.PERIOD_NS;

  private static final double MOSTLY_PACKETS = 0.5;

  /** A machine that is no busier has room for a step's more packets. */
  private static final double ROOMY = 0.65;

  private static final long ROOM_FOR_NS = Duration.ofSeconds(20).toNanos();

  /** A source learns of a change with its next answer, which comes within this time. */
  private static final long NEWS_TAKES_NS = Duration.ofSeconds(4).toNanos();

  private long periodNs = SHORTEST_NS;
  private long formerNs = SHORTEST_NS;
  private long changedNs;
  private long tightNs;

  /** Call this every second or two. */
  void review(CoreUse use, long nowNs) {
    if (use.busy() > ROOMY) {
      tightNs = nowNs;
    }
    if (nowNs - changedNs < NEWS_TAKES_NS) {
      return;
    }
    formerNs = periodNs;
    if (use.isSaturated() && use.kernel() >= MOSTLY_PACKETS) {
      periodNs = Math.min(LONGEST_NS, periodNs + Protocol.PERIOD_NS);
    } else if (nowNs - Math.max(tightNs, changedNs) >= ROOM_FOR_NS) {
      periodNs = Math.max(SHORTEST_NS, periodNs - Protocol.PERIOD_NS);
    }
    changedNs = periodNs == formerNs ? changedNs : nowNs;
  }

  /** The period that sources are told. */
  long periodNs() {
    return periodNs;
  }

  /** The longest period that a source may still be keeping. */
  long longestKeptNs() {
    return Math.max(periodNs, formerNs);
  }
}
