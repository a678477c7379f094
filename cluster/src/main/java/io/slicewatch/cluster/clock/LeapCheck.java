package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out why the leader's clock has suddenly moved far ahead, before the other nodes follow it.
 * Either the process was paused and the time is right, or the clock jumped. One node whose clock
 * agrees shows a pause. Two whose clocks are behind outvote the leader.
 */
final class LeapCheck {
  /** Time for several heartbeats of every node. */
  private static final long LONGEST_NS = Duration.ofSeconds(3).toNanos();

  private final SlewedClock clock;

  /** The leader's offsets by the clocks that are provably behind it. */
  private final Map<Integer, Long> offsetsByNode = new HashMap<>();

  private boolean open;
  private long openedNs;
  private long leapNs;

  LeapCheck(SlewedClock clock) {
    this.clock = clock;
  }

  /** Returns whether the leader must keep its time to itself. */
  boolean isOpen(long nowNs) {
    // Neither a further leap nor a part that is borne out may use up the time.
    long beforeNs = leapNs;
    leapNs = clock.leapNs();
    openedNs = open ? openedNs + Math.max(0, leapNs - beforeNs) : nowNs;
    open = leapNs > 0;
    if (open && nowNs - openedNs > LONGEST_NS) {
      // Of two clocks, one has jumped or the other has stopped. Time cannot go back on a guess.
      if (!offsetsByNode.isEmpty()) {
        clock.noteGuess(clock.guess().next(clock.nowNs()));
      }
      clock.confirm(nowNs + clock.targetOffsetNs());
      open = false;
    }
    if (!open) {
      offsetsByNode.clear();
    }
    return open;
  }

  /** Takes another node's vote. Returns how far the leader has now proved to be ahead, or 0. */
  long hear(int node, ClockVote vote, RoundTrip trip) {
    if (!isOpen(trip.returnedNs()) || vote.basis() != ClockVote.Basis.RUNNING) {
      return 0;
    }
    long highNs = vote.nowNs() + vote.errorNs() - trip.earliestAnswerNs();
    long aheadNs = clock.targetOffsetNs() - highNs;
    if (aheadNs <= SlewedClock.AGREEING_NS || aheadNs > clock.leapNs()) {
      return 0;
    }
    offsetsByNode.put(node, vote.nowNs() - trip.returnedNs());
    clock.dispute(clock.leapNs());
    List<Long> offsets = offsetsByNode.values().stream().sorted().toList();
    return offsets.size() > 1 && offsets.getLast() - offsets.getFirst() <= SlewedClock.AGREEING_NS
        ? clock.targetOffsetNs() - offsets.getLast()
        : 0;
  }
}
