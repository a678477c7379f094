package io.slicewatch.cluster.verdicts;

/**
 * A stretch of the verdict log, which ends where the next one starts.
 *
 * @param minTimeNs no verdict in it has an earlier time
 * @param maxTimeNs no verdict in it has a later time
 * @param storedNs the cluster's time when the newest was stored, or later
 */
public record Run(long firstOffset, int verdicts, long minTimeNs, long maxTimeNs, long storedNs) {
  static Run startingAt(long offset) {
    return new Run(offset, 0, Long.MAX_VALUE, Long.MIN_VALUE, 0);
  }

  /** The number and the times of one batch's verdicts. */
  static Run of(byte[] batch) {
    return startingAt(0).plus(batch, 0);
  }

  /** This run with a batch added. */
  Run plus(byte[] batch, long nowNs) {
    int count = verdicts;
    long minNs = minTimeNs;
    long maxNs = maxTimeNs;
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); count++) {
      minNs = Math.min(minNs, verdict.timeNs());
      maxNs = Math.max(maxNs, verdict.timeNs());
    }
    return new Run(firstOffset, count, minNs, maxNs, nowNs);
  }

  Run from(long offset) {
    return new Run(offset, verdicts, minTimeNs, maxTimeNs, storedNs);
  }

  boolean overlaps(Run other) {
    return minTimeNs <= other.maxTimeNs && other.minTimeNs <= maxTimeNs;
  }

  boolean covers(long timeNs) {
    return minTimeNs <= timeNs && timeNs <= maxTimeNs;
  }
}
