package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries cluster time over a restart, by keeping on disk how far it is from the wall clock. A wall
 * clock that jumps while the node runs changes that distance, and so does no harm later.
 */
public final class ClockMemory {
  /** The time on disk is at most this old. */
  static final long SAVE_PERIOD_NS = Duration.ofSeconds(30).toNanos();

  private static final String PATH = "clock";
  private static final long DRIFT_WORTH_SAVING_NS = Duration.ofMillis(20).toNanos();

  record Saved(long clusterNs, long aheadOfWallNs) {}

  private final Context context;
  private final SlewedClock clock;
  private @Nullable Saved saved;
  private boolean saving;
  private boolean remembers;

  public ClockMemory(Context context, SlewedClock clock) {
    this.context = context;
    this.clock = clock;
  }

  public void load(Runnable done) {
    context
        .disk()
        .readAll(
            PATH,
            bytes -> {
              List<Saved> found = StoredRecords.read(bytes, Saved.class);
              saved = found.isEmpty() ? null : found.getFirst();
              done.run();
            });
  }

  /** Whether the time that this process runs on could be found again after a loss of power. */
  public boolean remembers() {
    return remembers;
  }

  /** Saves the clock if what is on disk has become old or wrong, and if so then runs a task. */
  public void refresh(Runnable done) {
    if (!clock.isSet() || saving) {
      return;
    }
    long nowNs = clock.nowNs();
    Saved now = new Saved(nowNs, nowNs - context.wallNs());
    if (saved == null
        || !remembers
        || nowNs - saved.clusterNs >= SAVE_PERIOD_NS
        || Math.abs(now.aheadOfWallNs - saved.aheadOfWallNs) > DRIFT_WORTH_SAVING_NS) {
      saved = now;
      saving = true;
      context
          .disk()
          .replace(
              PATH,
              StoredRecords.frame(now),
              () -> {
                saving = false;
                remembers = true;
                done.run();
              });
    }
  }

  public ClockVote vote() {
    long wallNs = context.wallNs();
    if (clock.isSet()) {
      long nowNs = clock.nowNs();
      return new ClockVote(ClockVote.Basis.RUNNING, nowNs, nowNs, wallNs);
    }
    return saved == null
        ? new ClockVote(ClockVote.Basis.WALL, wallNs, 0, wallNs)
        : new ClockVote(
            ClockVote.Basis.REMEMBERED, wallNs + saved.aheadOfWallNs, saved.clusterNs, wallNs);
  }
}
