package io.slicewatch.cluster.clock;

import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Takes back what cluster time gains on the median of the nodes' monotonic clocks. {@link
 * ClockRates} needs seconds to prove a rate, and until then time runs at the leader's, which would
 * shorten every running timer. A gain is taken back as soon as probes show it, but no faster than a
 * clock may drift. Meanwhile every bound includes the rest. A loss is a negative gain.
 *
 * <p>A <em>lead</em> is cluster time less a node's monotonic time. Its rise is a gain on that
 * clock, and counts only as far as probes prove it, so clocks that run alike move nothing.
 */
final class UnprovedDrift {
  private static final long MEDIANS_APART_NS = Duration.ofMillis(50).toNanos();
  private static final long FORGOTTEN_AFTER_NS = Duration.ofSeconds(10).toNanos();

  /** What is known of the lead on one node's clock. */
  private static final class Lead {
    // All probes since it last moved put it between these.
    long lowNs;
    long highNs;

    long heardNs;

    /** The gain on this clock, less what has been counted as a gain on the median. */
    long uncountedNs;

    Lead(long lowNs, long highNs) {
      this.lowNs = lowNs;
      this.highNs = highNs;
    }
  }

  private final SlewedClock clock;
  private final int self;
  private final Map<Integer, Lead> leadsByNode = new HashMap<>();

  /** The sum of the moves that were made on purpose, which the leads leave out. */
  private long movedNs;

  private long aheadNs;
  private long countedAtNs;

  UnprovedDrift(SlewedClock clock, int self, long nowNs) {
    this.clock = clock;
    this.self = self;
    this.countedAtNs = nowNs;
  }

  /** The gain that has not been taken back yet. */
  long aheadNs() {
    return aheadNs;
  }

  /** Moves cluster time a little on purpose, which is no gain. */
  void move(long byNs) {
    if (byNs != 0) {
      movedNs += byNs;
      clock.aimAt(clock.targetOffsetNs() + byNs);
    }
  }

  /** Call this when the time has been put right by a step, which is no gain either. */
  void startAnew() {
    leadsByNode.clear();
    aheadNs = 0;
  }

  /** Takes a probe that has just arrived, from a node that has the time. */
  void hear(int node, ClockMessage.Probe probe, long nowNs, long periodNs) {
    long ownNs = clock.targetOffsetNs() - movedNs;
    long lowNs = probe.earliestNs() - movedNs - probe.sentNs();
    long highNs = nowNs + ownNs - probe.sentNs();
    if (probe.leapNs() == 0 && lowNs <= highNs) {
      measure(node, lowNs, highNs, nowNs, periodNs);
    }
    if (nowNs - countedAtNs >= MEDIANS_APART_NS) {
      measure(self, ownNs, ownNs, nowNs, periodNs);
      aheadNs += takeMedian(nowNs);
      long mostNs = Protocol.driftNs(Math.min(nowNs - countedAtNs, periodNs));
      long backNs = Math.clamp(aheadNs, -mostNs, mostNs);
      aheadNs -= backNs;
      move(-backNs);
      countedAtNs = nowNs;
    }
  }

  private void measure(int node, long lowNs, long highNs, long nowNs, long periodNs) {
    Lead lead = leadsByNode.computeIfAbsent(node, _ -> new Lead(lowNs, highNs));
    long gainNs = Math.max(0, lowNs - lead.highNs) + Math.min(0, highNs - lead.lowNs);
    if (Math.abs(gainNs) > ClockElection.NEGLIGIBLE_NS + Protocol.driftNs(nowNs - lead.heardNs)) {
      // No drift is so fast. A stop, a jump or a slew is made up for elsewhere, or is a gap.
      lead = new Lead(lowNs, highNs);
      leadsByNode.put(node, lead);
    } else {
      // The other nodes' probes would have shown more than this by now, if they shared it.
      long mostNs = Protocol.driftNs(2 * periodNs) + highNs - lowNs;
      lead.uncountedNs = Math.clamp(lead.uncountedNs, -mostNs, mostNs) + gainNs;
      lead.lowNs = Math.clamp(lead.lowNs, lowNs, highNs);
      lead.highNs = Math.clamp(lead.highNs, lowNs, highNs);
    }
    lead.heardNs = nowNs;
  }

  /**
   * Counts the median of the uncounted gains, and returns it. Of two middle ones it is the lesser.
   */
  private long takeMedian(long nowNs) {
    leadsByNode.values().removeIf(lead -> nowNs - lead.heardNs > FORGOTTEN_AFTER_NS);
    long[] gains =
        leadsByNode.values().stream().mapToLong(lead -> lead.uncountedNs).sorted().toArray();
    long medianNs = Math.clamp(0, gains[(gains.length - 1) / 2], gains[gains.length / 2]);
    leadsByNode.values().forEach(lead -> lead.uncountedNs -= medianNs);
    return medianNs;
  }
}
