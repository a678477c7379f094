package io.slicewatch.cluster.verdicts;

/**
 * A stretch of the verdict log, from one batch of verdicts to the same or a later one.
 *
 * @param end the offset after its last batch
 * @param minTimeNs no verdict in it has an earlier time
 * @param maxTimeNs no verdict in it has a later time
 * @param storedNs the cluster's time when the newest was stored, or later
 */
public record Run(
    long firstOffset,
    long end,
    long verdicts,
    long bytes,
    long minTimeNs,
    long maxTimeNs,
    long storedNs) {
  /** The run that is one batch. */
  static Run of(long offset, byte[] batch, long nowNs) {
    long count = 0;
    long minNs = Long.MAX_VALUE;
    long maxNs = Long.MIN_VALUE;
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); count++) {
      minNs = Math.min(minNs, verdict.timeNs());
      maxNs = Math.max(maxNs, verdict.timeNs());
    }
    return new Run(offset, offset + 1, count, batch.length, minNs, maxNs, nowNs);
  }

  Run plus(Run later) {
    return new Run(
        firstOffset,
        later.end,
        verdicts + later.verdicts,
        bytes + later.bytes,
        Math.min(minTimeNs, later.minTimeNs),
        Math.max(maxTimeNs, later.maxTimeNs),
        Math.max(storedNs, later.storedNs));
  }

  Run storedAt(long timeNs) {
    return new Run(firstOffset, end, verdicts, bytes, minTimeNs, maxTimeNs, timeNs);
  }

  /** What is left from an offset on. Its counts and times stay, and so are only bounds. */
  Run from(long offset) {
    return new Run(offset, end, verdicts, bytes, minTimeNs, maxTimeNs, storedNs);
  }
}
