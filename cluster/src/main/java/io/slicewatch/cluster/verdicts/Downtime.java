package io.slicewatch.cluster.verdicts;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.verdicts.VerdictMessage.Put;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps verdicts from ageing while the cluster is down, or when its time is put forward. Nothing
 * tells those apart, and nobody could read the verdicts meanwhile.
 *
 * <p>The primary stores the time now and then. When the next such mark comes much too late, all
 * verdicts count as stored that much later.
 */
final class Downtime {
  private static final String KEY = "verdicts/running";
  private static final long LEAST_PERIOD_NS = SECONDS.toNanos(10);
  private static final long MOST_PERIOD_NS = HOURS.toNanos(1);

  /** A time at which the log ran, and how soon the next mark was due. */
  private record Mark(long timeNs, long periodNs) {
    boolean isMissedAt(long nowNs) {
      return nowNs - timeNs > 2 * periodNs;
    }
  }

  private final StoredValues values;
  private final VerdictRuns runs;
  private boolean isMarking;

  Downtime(StoredValues values, VerdictRuns runs) {
    this.values = values;
    this.runs = runs;
  }

  private @Nullable Mark mark() {
    byte[] value = values.get(KEY).value();
    ByteBuffer in = value == null ? null : ByteBuffer.wrap(value);
    return in == null ? null : new Mark(in.getLong(), in.getLong());
  }

  /** Applies an entry that stores a value, which may be a mark. */
  void applyPut(byte[] entry) {
    Mark before = mark();
    values.apply(entry);
    Mark after = mark();
    if (after != null && !after.equals(before)) {
      isMarking = false;
      if (before != null && before.isMissedAt(after.timeNs)) {
        runs.rejuvenate(after.timeNs - before.timeNs, after.timeNs);
      }
    }
  }

  /** The entry to append now, if a mark is due. */
  byte @Nullable [] dueEntry(Retention retention, long nowNs) {
    Mark last = mark();
    long periodNs = Math.clamp(retention.ageNs() / 8, LEAST_PERIOD_NS, MOST_PERIOD_NS);
    if (isMarking
        || runs.all().isEmpty()
        || (last != null && Math.abs(nowNs - last.timeNs) < Math.min(periodNs, last.periodNs))) {
      return null;
    }
    isMarking = true;
    byte[] value = ByteBuffer.allocate(2 * Long.BYTES).putLong(nowNs).putLong(periodNs).array();
    return StoredValues.entryFor(new Put(KEY, value));
  }

  /** The time by which to judge ages, which stands still until a missed mark has been made up. */
  long ageingNs(long nowNs) {
    Mark last = mark();
    return last != null && last.isMissedAt(nowNs) ? last.timeNs : nowNs;
  }
}
