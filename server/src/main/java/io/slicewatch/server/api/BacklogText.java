package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.lane.LaneStatus.Allowance;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts a backlog into words: its length, its trend, and how much more of it the lanes take. */
final class BacklogText {
  /** A speed this near to 1 neither gains nor loses. */
  private static final double LEVEL_WITHIN = 0.05;

  private BacklogText() {}

  /**
   * @param speed the seconds of events that are judged in a second
   * @param allowances those of the lanes that have told of one
   */
  static String of(long lagMs, double speed, List<Allowance> allowances) {
    return "checking is %d s behind, and %s%s"
        .formatted(lagMs / 1000, trend(lagMs, speed), left(allowances));
  }

  private static String trend(long lagMs, double speed) {
    if (speed == 0) {
      return "stands still";
    } else if (speed < 1 - LEVEL_WITHIN) {
      return "loses " + Math.round(60 * (1 - speed)) + " s a minute";
    } else if (speed < 1 + LEVEL_WITHIN) {
      return "is not gaining";
    }
    return "at this pace will catch up in " + (long) Math.ceil(lagMs / 1000.0 / (speed - 1)) + " s";
  }

  private static String left(List<Allowance> allowances) {
    if (allowances.isEmpty()) {
      return "";
    }
    long leftNs = allowances.stream().mapToLong(Allowance::leftNs).min().orElseThrow();
    long leftBytes = allowances.stream().mapToLong(Allowance::leftBytes).min().orElseThrow();
    return leftNs == 0 || leftBytes == 0
        ? ". The backlog may not grow"
        : ". The backlog may grow by %d s, or by %d MiB on the fullest disk"
            .formatted(NANOSECONDS.toSeconds(leftNs), leftBytes >> 20);
  }

  /** Why a lane whose log is sound holds events back. */
  static String whyHeldBack(@Nullable Allowance allowance) {
    if (allowance != null && allowance.leftNs() > 0) {
      return "while it takes the older events that sources have kept";
    }
    return allowance != null && allowance.leftBytes() == 0
        ? "because shards are behind, and a disk is too low for a backlog"
        : "because shards are behind";
  }
}
