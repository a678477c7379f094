package io.slicewatch.cluster.shard;

import java.util.concurrent.TimeUnit;

/** Weighs the CPU that a trailing copy needs for the log against that for its twin's state. */
final class CopyingCost {
  /** A shorter trail is soon worked off. */
  static final long LONG_TRAIL_NS = TimeUnit.SECONDS.toNanos(45);

  /** A state is copied at about 90 MB/s. */
  private static final int NS_A_STATE_BYTE = 11;

  /** Replaying an event costs at least about what copying this much state does. */
  private static final int STATE_BYTES_AN_EVENT = 128;

  /** Spare work may have this part of the time, however late alerts are. */
  private static final int SPARE_PARTS = 16;

  private static final long MEASURED_NS = TimeUnit.SECONDS.toNanos(2);

  enum Choice {
    REPLAY,
    COPY,
    /** The state costs so little, beside the events that it stands for, that no alert waits. */
    COPY_AT_ONCE
  }

  /** Twins may leap a moment apart, as when a rule that held both back is removed. */
  private static final long SETTLED_NS = TimeUnit.SECONDS.toNanos(1);

  private long firstCutNs;
  private long trailsSinceNs = Long.MAX_VALUE;
  private long measuredFromNs;
  private long measuredFromCpuNs;
  private double eventsPerNs;

  /** The CPU time that a stretch of event time has lately taken, over its length. */
  private double cores;

  /**
   * The copy has a new state. What its events cost still holds, and a twin that now rests would not
   * measure it again.
   */
  void startAt(long cutNs, long cpuNs) {
    firstCutNs = cutNs;
    measuredFromNs = cutNs;
    measuredFromCpuNs = cpuNs;
    trailsSinceNs = Long.MAX_VALUE;
    eventsPerNs = 0;
  }

  /** Takes the copy's cut, and all the events and CPU time that it has had. */
  void reached(long cutNs, long events, long cpuNs) {
    // Events are counted before the cut passes them, so a copy that has only just loaded its state
    // would otherwise take their rate for huge, and fetch its state again and again.
    eventsPerNs = events / (Math.max(0, (double) cutNs - firstCutNs) + LONG_TRAIL_NS);
    if (cutNs - measuredFromNs >= MEASURED_NS) {
      cores = (double) (cpuNs - measuredFromCpuNs) / (double) (cutNs - measuredFromNs);
      measuredFromNs = cutNs;
      measuredFromCpuNs = cpuNs;
    }
  }

  /**
   * Takes how far the copy trails, which is 0 while no leader is heard, and tells whether that has
   * been long for a while.
   */
  boolean staysFarBehind(long trailNs, long cutNs, long nowNs) {
    if (trailNs >= LONG_TRAIL_NS) {
      trailsSinceNs = Math.min(trailsSinceNs, nowNs);
    } else if (trailNs > 0 || nowNs - cutNs < LONG_TRAIL_NS) {
      trailsSinceNs = Long.MAX_VALUE;
    }
    return trailNs >= LONG_TRAIL_NS && nowNs - trailsSinceNs >= SETTLED_NS;
  }

  /**
   * @param transferNs how long the last transfer took. A state is that old when it has arrived
   * @param isDue whether copying may take time from the leader
   */
  Choice choose(long trailNs, long stateBytes, long transferNs, boolean isDue) {
    if (trailNs < Math.clamp(2 * transferNs, LONG_TRAIL_NS, Lead.MOST_TRAIL_NS)) {
      return Choice.REPLAY;
    }
    double copyingNs = (double) stateBytes * NS_A_STATE_BYTE;
    if (trailNs * cores > SPARE_PARTS * copyingNs) {
      return Choice.COPY_AT_ONCE;
    }
    double leastCores = eventsPerNs * STATE_BYTES_AN_EVENT * NS_A_STATE_BYTE;
    return isDue && trailNs * Math.max(cores, leastCores) > copyingNs ? Choice.COPY : Choice.REPLAY;
  }
}
