package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Doubts cluster time that has run on only one machine while the others restarted, if their wall
 * clocks have gained on it. Either those were set, or that machine was paused with all its clocks.
 * So a restarted node is not given the time until a second machine confirms it, or an emitter has
 * told the node. If neither happens, the time counts as a {@link TimeGuess}.
 */
final class UnconfirmedClock {
  /** A wall clock starts from a battery's, which counts whole seconds. */
  private static final long LEAST_GAIN_NS = Duration.ofSeconds(2).toNanos();

  /** Emitters that find no lane go round the nodes a few times in this long. */
  private static final long WAIT_NS = Duration.ofSeconds(2).toNanos();

  private record Doubt(long bootId, long sinceNs) {}

  private final SlewedClock clock;
  private final Map<String, Long> runningAtNsByMachine = new HashMap<>();
  private final Map<Integer, Doubt> doubtsByNode = new HashMap<>();

  UnconfirmedClock(SlewedClock clock) {
    this.clock = clock;
  }

  /** Notes a node that has the time. */
  void hearRunning(int node, String machine, long nowNs) {
    runningAtNsByMachine.put(machine, nowNs);
    doubtsByNode.remove(node);
  }

  /** The time by a node's wall clock. An old disk does not know that it has been set since. */
  private long byWallNs(int node, ClockVote vote) {
    ClockVote last = clock.lastRunningVotes.get(node);
    return last != null && last.nowNs() > vote.floorNs() + ClockMemory.OLDEST_SAVE_NS
        ? vote.wallNs() + last.nowNs() - last.wallNs()
        : vote.nowNs();
  }

  /** Returns whether a node that has cast this vote must wait for the time. */
  boolean holdsBack(
      int node, String machine, long bootId, ClockVote vote, long timeNs, long nowNs) {
    if (vote.basis() != ClockVote.Basis.REMEMBERED
        || byWallNs(node, vote) - timeNs <= LEAST_GAIN_NS) {
      doubtsByNode.remove(node);
      return false;
    }
    long sinceNs =
        doubtsByNode.merge(
                node, new Doubt(bootId, nowNs), (old, now) -> old.bootId == bootId ? old : now)
            .sinceNs;
    // A node that runs on this one's own machine has come through the same restart.
    boolean isBorneOut =
        runningAtNsByMachine.values().stream().filter(atNs -> atNs - sinceNs >= 0).count() > 1
            || runningAtNsByMachine.getOrDefault(machine, sinceNs - 1) - sinceNs >= 0;
    // One guess does for all the nodes that come back together.
    if (isBorneOut || clock.guess().atNs() > timeNs - (nowNs - sinceNs) - WAIT_NS) {
      return false;
    } else if (nowNs - sinceNs < WAIT_NS) {
      return true;
    }
    clock.noteGuess(clock.guess().nextAfterPause(timeNs));
    return false;
  }
}
