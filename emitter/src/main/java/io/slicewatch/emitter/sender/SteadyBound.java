package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;

/**
 * An error bound that covers what each record needs but seldom changes, since a change takes bytes.
 * It grows at once, and about once a second falls to the most that was needed in that second.
 */
final class SteadyBound {
  private static final long PERIOD_NS = 1_000_000_000;

  /** A bound that is over twice what is needed, and this much more, falls at once. */
  private static final long SLACK_NS = 1_000_000;

  private long boundNs;
  private long mostNeededNs;
  private long fellAtNs;

  long cover(long neededNs, long timeNs) {
    mostNeededNs = Math.max(mostNeededNs, neededNs);
    boolean farTooWide = boundNs > 2 * neededNs + SLACK_NS;
    if (farTooWide || timeNs - fellAtNs > PERIOD_NS) {
      boundNs = Records.roundUp(farTooWide ? neededNs : mostNeededNs);
      mostNeededNs = neededNs;
      fellAtNs = timeNs;
    } else if (neededNs > boundNs) {
      boundNs = Records.roundUp(neededNs);
    }
    return boundNs;
  }
}
