package io.slicewatch.cluster.clock;

import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps a node's clock on the leader's. Each round trip proves that the offset is in an interval,
 * and the node keeps the intersection of them all, so a slow one does no harm.
 *
 * <p>A clock that stops only ever falls behind. So a leader that is ahead is believed at once: it
 * does not answer while it may have jumped far, and is told of a lesser push. One that is behind is
 * given time to catch up, which this node's probes make it do.
 */
public final class ClockFollower {
  private static final long TIGHT_NS = Duration.ofMillis(1).toNanos();
  private static final long BELIEVED_AT_ONCE_NS = Duration.ofMillis(2).toNanos();
  private static final long PATIENCE_NS = Duration.ofSeconds(3).toNanos();
  private static final long PUSH_TOLD_NS = Duration.ofMillis(1500).toNanos();

  private final SlewedClock clock;
  private final long bootId;
  private long taken;
  private boolean disputes;
  private long disputesSinceNs;
  private long pushedNs;
  private long pushedAtNs;

  public ClockFollower(SlewedClock clock, long bootId) {
    this.clock = clock;
    this.bootId = bootId;
  }

  public ClockMessage.Probe probe(long nowNs, Supplier<ClockVote> vote) {
    return new ClockMessage.Probe(
        bootId,
        nowNs,
        clock.isSet() ? nowNs + clock.lowOffsetNs() : 0,
        clock.leapNs(),
        latelyPushedNs(nowNs) > ClockElection.NEGLIGIBLE_NS ? pushedNs : 0,
        clock.isSet() ? null : vote.get());
  }

  /**
   * Whether the next probe cannot wait: there is no time yet, or a lane's frontier waits for it.
   */
  public boolean isUnsure(long nowNs) {
    return !clock.isSet() || clock.leapNs() > 0 || disputes || latelyPushedNs(nowNs) > 0;
  }

  /** Takes the leader's answer, which has just arrived. */
  public void read(ClockMessage.Reading reading, long nowNs) {
    if (reading.bootId() != bootId || clock.wasUpsetSince(reading.sentNs())) {
      return;
    }
    clock.setCalendarSkew(reading.calendarSkewNs());
    clock.setTimerError(clock.timerError().restated(reading.leanErrorNs(), reading.clusterNs()));
    clock.noteGuess(reading.guess());
    clock.confirm(reading.clusterNs() - reading.errorNs());
    long tripNs = nowNs - reading.sentNs();
    long errorNs = reading.errorNs() + Protocol.driftNs(tripNs);
    long lowNs = reading.clusterNs() - errorNs - nowNs;
    long highNs = reading.clusterNs() + errorNs - reading.sentNs();
    if (clock.isBounded()) {
      long ownLowNs = clock.lowOffsetNs();
      long ownHighNs = clock.highOffsetNs();
      if (clock.isSet() && keepsDisputing(ownLowNs - highNs, nowNs)) {
        clock.dispute(ownLowNs - lowNs);
        return;
      } else if (lowNs <= ownHighNs && highNs >= ownLowNs) {
        lowNs = Math.max(lowNs, ownLowNs);
        highNs = Math.min(highNs, ownHighNs);
      } else if (clock.isSet() && lowNs - ownHighNs > Math.max(0, 2 * clock.wallGainNs())) {
        // Timers lose all that the clock moves by, which is more than the intervals are apart.
        long movedNs = aimOf(lowNs, highNs, tripNs / 2) - clock.targetOffsetNs();
        pushedNs = latelyPushedNs(nowNs) + movedNs;
        pushedAtNs = nowNs;
      }
    }
    steer(lowNs, highNs, tripNs / 2);
    clock.bound(lowNs, highNs, reading.sentNs());
  }

  /** Pushes in a row add up, since a leader whose clock is slewed gives many small ones. */
  private long latelyPushedNs(long nowNs) {
    return nowNs - pushedAtNs < PUSH_TOLD_NS ? pushedNs : 0;
  }

  private boolean keepsDisputing(long behindNs, long nowNs) {
    disputesSinceNs = disputes ? disputesSinceNs : nowNs;
    disputes = behindNs > BELIEVED_AT_ONCE_NS && nowNs - disputesSinceNs < PATIENCE_NS;
    return disputes;
  }

  private void steer(long lowNs, long highNs, long halfTripNs) {
    if (clock.isSet()) {
      clock.aimAt(aimOf(lowNs, highNs, halfTripNs));
    } else if (halfTripNs <= TIGHT_NS * ++taken) {
      // On a slow network, a node that has no time yet asks ever less of a reading.
      clock.aimAt(lowNs + (highNs - lowNs) / 2);
    }
  }

  /** A loose reading moves the clock only as far as it proves it wrong. */
  private long aimOf(long lowNs, long highNs, long halfTripNs) {
    boolean tight = halfTripNs <= TIGHT_NS && highNs - lowNs <= 4 * TIGHT_NS;
    return tight ? lowNs + (highNs - lowNs) / 2 : Math.clamp(clock.targetOffsetNs(), lowNs, highNs);
  }
}
