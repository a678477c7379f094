package io.slicewatch.cluster.shard;

import java.util.concurrent.TimeUnit;

/** The bytes that come for a second of events, however fast or slowly they are let in. */
final class InputRate {
  /** More than a block of a backlog, whose bytes come before its frontier. */
  private static final long MEASURED_NS = TimeUnit.SECONDS.toNanos(4);

  private long fromNs;
  private long bytes;
  private double perSecond;

  /** Takes bytes that have come, and the frontier that they have brought. */
  void add(long moreBytes, long frontierNs) {
    bytes += moreBytes;
    boolean starts = fromNs <= 0 || frontierNs < fromNs;
    if (starts || frontierNs - fromNs >= MEASURED_NS) {
      perSecond = starts ? perSecond : (double) bytes * 1e9 / (double) (frontierNs - fromNs);
      fromNs = frontierNs;
      bytes = 0;
    }
  }

  double perSecond() {
    return perSecond;
  }
}
