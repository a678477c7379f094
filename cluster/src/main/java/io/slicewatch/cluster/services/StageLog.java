package io.slicewatch.cluster.services;

import io.slicewatch.cluster.clock.ClusterClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when each stage between {@code emit} and the verdict log gets how far, from which {@code
 * bench/where} works out where an alert's delay goes.
 *
 * <p>It is off, since it writes about 40 lines a second for each lane and copy, and three for each
 * verdict. To turn it on, set {@code -Dorg.slf4j.simpleLogger.log.stages=debug}. See
 * journal/where-the-time-goes.md.
 */
public enum StageLog {
  /** A lane has ended an entry with this frontier. */
  WRITTEN,
  /** That entry is on two disks. */
  COMMITTED,
  /** The lane's feed starts to route what is committed. The time is not used. */
  ROUTING,
  /** It has sent everything up to this frontier. */
  SENT,
  /** A copy's thread has taken every lane's events up to this time. */
  RECEIVED,
  /** A copy starts a turn, with this frontier. */
  JUDGING,
  /** It has raised a verdict with this time. */
  RAISED,
  /** It has ended the turn, with every rule judged up to this time. */
  JUDGED,
  /** A verdict with this time is on two disks. */
  STORED;

  private static final Logger LOG = LoggerFactory.getLogger("stages");

  /** Ask this first, if the time takes work to find. */
  public static boolean isOn() {
    return LOG.isDebugEnabled();
  }

  /** Logs the stage, the ID of the lane or copy, the cluster's time now, and the time reached. */
  public void reached(long id, ClusterClock clock, long timeNs) {
    if (isOn()) {
      LOG.debug("{} {} {} {}", this, id, clock.nowNs(), timeNs);
    }
  }
}
