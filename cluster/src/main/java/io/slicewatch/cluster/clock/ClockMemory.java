package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.clock.ClockVote.Basis;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries cluster time over a restart, by keeping on disk how far it is from the wall clock and
 * from the machine's uptime. A wall clock that jumps while the node runs changes that distance, and
 * so does no harm later. One that jumps while the node is down is found out by a {@link Witness}.
 */
public final class ClockMemory {
  /** The time on disk is at most about this old, since heartbeats prompt each save. */
  static final long OLDEST_SAVE_NS = Duration.ofMillis(2500).toNanos();

  /** How exactly a wall clock that nobody has set is taken to carry the time over a restart. */
  static final long ERROR_NS = Duration.ofMillis(20).toNanos();

  private static final long SAVE_AFTER_NS = Duration.ofMillis(1500).toNanos();
  private static final String PATH = "clock";

  /** Release 0.1.0 stored no uptime. */
  record Saved(long clusterNs, long aheadOfWallNs, @Nullable Uptime uptime) {}

  private final Context context;
  private final SlewedClock clock;
  private final EmitterWitnesses emitters;
  private @Nullable Saved saved;
  private boolean saving;
  private boolean remembers;

  public ClockMemory(Context context, SlewedClock clock, EmitterWitnesses emitters) {
    this.context = context;
    this.clock = clock;
    this.emitters = emitters;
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
    long aheadOfWallNs = nowNs - context.wallNs();
    if (saved == null
        || !remembers
        || nowNs - saved.clusterNs >= SAVE_AFTER_NS
        || Math.abs(aheadOfWallNs - saved.aheadOfWallNs) > ERROR_NS) {
      Uptime uptime = context.uptime();
      long savedNs = clock.nowNs();
      saved = new Saved(savedNs, savedNs - context.wallNs(), uptime);
      saving = true;
      context
          .disk()
          .replace(
              PATH,
              StoredRecords.frame(saved),
              () -> {
                saving = false;
                remembers = true;
                done.run();
              });
    }
  }

  public ClockVote vote() {
    if (clock.isSet()) {
      long nowNs = clock.nowNs();
      return new ClockVote(Basis.RUNNING, nowNs, clock.errorNs(), nowNs, context.wallNs());
    }
    List<Witness> witnesses = witnesses();
    long wallNs = context.wallNs();
    long floorNs = saved == null ? 0 : saved.clusterNs;
    long byWallNs = wallNs + (saved == null ? 0 : saved.aheadOfWallNs);
    witnesses.removeIf(witness -> witness.nowNs() + witness.errorNs() < floorNs);
    if (witnesses.isEmpty()) {
      return saved == null
          ? new ClockVote(Basis.WALL, byWallNs, 0, floorNs, wallNs)
          : new ClockVote(Basis.REMEMBERED, byWallNs, ERROR_NS, floorNs, wallNs);
    } else if (witnesses.stream()
        .anyMatch(
            witness -> Math.abs(byWallNs - witness.nowNs()) <= witness.errorNs() + ERROR_NS)) {
      return new ClockVote(Basis.CONFIRMED, byWallNs, ERROR_NS, floorNs, wallNs);
    }
    // A witness that is wrong has most likely been suspended, so of two the later one counts.
    Witness middle =
        ClockElection.median(witnesses, Comparator.comparingLong(Witness::nowNs).reversed());
    return new ClockVote(Basis.CORRECTED, middle.nowNs(), middle.errorNs(), floorNs, wallNs);
  }

  private List<Witness> witnesses() {
    Uptime now = context.uptime();
    List<Witness> witnesses = new ArrayList<>(emitters.heard());
    if (saved != null
        && saved.uptime != null
        && now != null
        && now.boot().equals(saved.uptime.boot())) {
      long elapsedNs = now.elapsedNs() - saved.uptime.elapsedNs();
      witnesses.add(
          new Witness(saved.clusterNs + elapsedNs, Uptime.GRAIN_NS + Protocol.driftNs(elapsedNs)));
    }
    return witnesses;
  }
}
