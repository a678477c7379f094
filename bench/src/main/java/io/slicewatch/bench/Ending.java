package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

/**
 * Decides when a run may stop waiting for verdicts. An alert is lost only if the cluster has judged
 * past its time and it did not come. If the cluster never gets that far, the alert is only late.
 */
final class Ending {
  /** The wait ends when the cluster has got no further for this long. */
  static final long PATIENCE_NS = 60 * SECOND_NS;

  /** The wait also ends after this, however steadily the cluster creeps on. */
  private static final long LONGEST_NS = 600 * SECOND_NS;

  private final long lastNs;
  private final long fromNs;
  private long judgedNs = Progress.UNKNOWN;
  private long clusterNowNs;
  private long alerts;
  private long advancedNs;
  private boolean complete;

  /**
   * Starts to wait.
   *
   * @param lastNs the cluster's time of the run's last event or deadline
   * @param nowNs the time in the run
   */
  Ending(long lastNs, long nowNs) {
    this.lastNs = lastNs;
    this.fromNs = nowNs;
    this.advancedNs = nowNs;
  }

  /** Takes a reading, with the alerts that have come and are to come, and says whether to stop. */
  boolean isOver(Progress progress, long arrived, long outstanding, long nowNs) {
    if ((judgedNs < lastNs && progress.judgedNs() > judgedNs + SECOND_NS / 10)
        || arrived > alerts) {
      advancedNs = nowNs;
    }
    alerts = arrived;
    judgedNs = Math.max(judgedNs, progress.judgedNs());
    clusterNowNs = Math.max(clusterNowNs, progress.nowNs());
    complete = progress.judgedNs() >= lastNs && (outstanding == 0 || progress.unpublished() == 0);
    return complete || nowNs - advancedNs > PATIENCE_NS || nowNs - fromNs > LONGEST_NS;
  }

  /** Whether the cluster has judged the whole run, and stored the verdicts. */
  boolean isComplete() {
    return complete;
  }

  /** An alert up to this time of the cluster's that has not come is lost. */
  long judgedNs() {
    if (complete) {
      return Long.MAX_VALUE;
    }
    // Past the end and yet incomplete, its verdicts are stuck on their way to the log.
    return judgedNs >= lastNs ? Progress.UNKNOWN : judgedNs;
  }

  /** How far checking was behind the cluster's time, or 0 if the cluster did not say. */
  long behindMs() {
    return judgedNs == Progress.UNKNOWN ? 0 : (clusterNowNs - judgedNs) / MILLISECOND_NS;
  }
}
