package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.runtime.Context;
import java.util.ArrayDeque;

/**
 * How often a log has changed its pair lately.
 *
 * <p>A change of primary makes thousands of sources connect again, which starves the new one, which
 * looks like another fault. So each change makes the next one need more evidence.
 */
final class FailoverBackoff {
  private static final long COLD_NS = SECONDS.toNanos(5);
  private static final long FLURRY_NS = SECONDS.toNanos(20);
  private static final long MEMORY_NS = SECONDS.toNanos(60);

  /** A backlog counts for this long after the last word of it, which outlasts a doubled wait. */
  private static final long BACKLOG_NS = SECONDS.toNanos(2);

  /** One fault can bring a failover and a move, so that many are no flurry. */
  private static final int USUAL_CHANGES = 2;

  private static final int MOST_DOUBLINGS = 3;

  private final Context context;
  private final long startNs;
  private final ArrayDeque<Long> changesNs = new ArrayDeque<>();
  private long backlogSeenNs;

  FailoverBackoff(Context context) {
    this.context = context;
    this.startNs = context.monotonicNs();
    this.backlogSeenNs = startNs - BACKLOG_NS;
  }

  void sawBacklog() {
    backlogSeenNs = context.monotonicNs();
  }

  void changed() {
    changesNs.add(context.monotonicNs());
    if (changesNs.size() > USUAL_CHANGES + MOST_DOUBLINGS) {
      changesNs.remove();
    }
  }

  /**
   * Stretches the wait for a node that is wholly silent. A cold JVM stalls as it loads classes, and
   * one with a backlog as it collects garbage.
   */
  int patienceWithSilence() {
    int mayStall = context.monotonicNs() - backlogSeenNs < BACKLOG_NS ? 1 : younger(COLD_NS);
    return doubled(Math.max(mayStall, changesWithin(FLURRY_NS) - USUAL_CHANGES));
  }

  /** Stretches the wait for a copy whose node still answers. */
  int patienceWithLoad() {
    return doubled(younger(MEMORY_NS) + changesWithin(MEMORY_NS));
  }

  /** Stretches the wait for a disk that is slow. */
  int patienceWithDisks() {
    return doubled(younger(COLD_NS) + changesWithin(MEMORY_NS));
  }

  private int younger(long ageNs) {
    return context.monotonicNs() - startNs < ageNs ? 1 : 0;
  }

  private int changesWithin(long spanNs) {
    long nowNs = context.monotonicNs();
    return (int) changesNs.stream().filter(atNs -> nowNs - atNs < spanNs).count();
  }

  private static int doubled(int times) {
    return 1 << Math.min(times, MOST_DOUBLINGS);
  }
}
