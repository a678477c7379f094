package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.clock.ClockVote.Basis;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out the time from the nodes' votes, for a leader that has only now started. Votes with a
 * stronger {@link Basis} win, and among equals the median does.
 */
final class ClockElection {
  private static final long VOTING_NS = Duration.ofSeconds(2).toNanos();

  /** Emitters look for the cluster a few times a second, and get this long to be heard. */
  private static final long WITNESS_WAIT_NS = Duration.ofMillis(1500).toNanos();

  private static final long SLOWEST_NS = Duration.ofSeconds(1).toNanos();
  private static final long NEAR_NS = Duration.ofMinutes(1).toNanos();
  private static final long WALL_VOTE_LASTS_NS = Duration.ofSeconds(10).toNanos();

  /** A vote may take this long to come, and on a slow network ever longer. */
  private static final long PROMPT_NS = Duration.ofMillis(10).toNanos();

  private static final int PATIENCE_DIVISOR = 25;

  /** Cluster time, as an offset from this node's monotonic clock. */
  record Result(long offsetNs, long errorNs) {}

  private record Counted(ClockVote vote, Result result, long wallOffsetNs, long atNs) {
    long offsetNs() {
      return result.offsetNs();
    }
  }

  private final int self;
  private final long startedNs;
  private final Map<Integer, Counted> votes = new TreeMap<>();

  ClockElection(int self, long nowNs) {
    this.self = self;
    this.startedNs = nowNs;
  }

  /** Counts a vote that was cast between two monotonic times, unless they are too far apart. */
  void count(int node, ClockVote vote, long notBeforeNs, long nowNs) {
    long halfTripNs = (nowNs - notBeforeNs) / 2;
    long patienceNs = Math.clamp((nowNs - startedNs) / PATIENCE_DIVISOR, PROMPT_NS, SLOWEST_NS);
    if (2 * halfTripNs <= patienceNs) {
      long castNs = nowNs - halfTripNs;
      Result result = new Result(vote.nowNs() - castNs, vote.errorNs() + Math.abs(halfTripNs));
      votes.put(node, new Counted(vote, result, vote.wallNs() - castNs, nowNs));
    }
  }

  /**
   * Returns the median of the wall clocks heard lately, as an offset. Until every node has had time
   * to be heard, it takes three, so that one wrong clock cannot be the median. Otherwise it is
   * null.
   */
  @Nullable Long wallOffsetNs(long nowNs) {
    List<Long> offsets =
        votes.values().stream()
            .filter(counted -> nowNs - counted.atNs() < WALL_VOTE_LASTS_NS)
            .map(Counted::wallOffsetNs)
            .toList();
    return offsets.size() < (nowNs - startedNs > VOTING_NS ? 1 : 3) ? null : median(offsets);
  }

  /**
   * Returns the time once every voter has been heard, or most have and the others have been waited
   * for, and until then null.
   */
  @Nullable Result result(Collection<Integer> voters, long nowNs) {
    long waitedNs = nowNs - startedNs;
    long heard = voters.stream().filter(votes::containsKey).count();
    if (heard < voters.size() && (heard <= voters.size() / 2 || waitedNs <= VOTING_NS)) {
      return null;
    }
    List<Counted> running = with(Basis.RUNNING, votes.values());
    if (!running.isEmpty()) {
      return middleOf(running).result();
    }
    long floorNs = votes.values().stream().mapToLong(c -> c.vote().floorNs()).max().orElseThrow();
    List<Counted> possible =
        votes.values().stream().filter(c -> nowNs + c.offsetNs() >= floorNs).toList();
    List<Counted> confirmed = with(Basis.CONFIRMED, possible);
    List<Counted> corrected = with(Basis.CORRECTED, possible);
    if (!confirmed.isEmpty()) {
      return mostExactOf(middleOf(confirmed));
    } else if (floorNs != 0 && waitedNs < WITNESS_WAIT_NS) {
      return null;
    } else if (!corrected.isEmpty()) {
      return mostExactOf(middleOf(corrected));
    } else if (!possible.isEmpty()) {
      return mostExactOf(byWallClocks(possible));
    }
    // Every clock has gone back. After this wait, the time is past all that the cluster has used,
    // and still not ahead of the truth.
    return waitedNs < ClockMemory.OLDEST_SAVE_NS
        ? null
        : new Result(floorNs + waitedNs - nowNs, ClockMemory.ERROR_NS);
  }

  /**
   * A bare wall clock can outvote one that has jumped, but a remembered one near it is more exact.
   */
  private static Counted byWallClocks(List<Counted> possible) {
    Counted rough = middleOf(possible);
    List<Counted> near =
        with(Basis.REMEMBERED, possible).stream()
            .filter(c -> Math.abs(c.offsetNs() - rough.offsetNs()) < NEAR_NS)
            .toList();
    return near.isEmpty() || near.contains(rough) ? rough : middleOf(near);
  }

  /**
   * This node's own vote did not cross the network, so it is the most exact of those that agree. A
   * slow network may have shifted the chosen one by half its trip, which is no disagreement.
   */
  private Result mostExactOf(Counted chosen) {
    Counted own = votes.get(self);
    long halfTripNs = chosen.result().errorNs() - chosen.vote().errorNs();
    return own != null && Math.abs(own.offsetNs() - chosen.offsetNs()) < PROMPT_NS + halfTripNs
        ? own.result()
        : chosen.result();
  }

  private static List<Counted> with(Basis basis, Collection<Counted> counted) {
    return counted.stream().filter(c -> c.vote().basis() == basis).toList();
  }

  private static Counted middleOf(List<Counted> counted) {
    return median(counted, Comparator.comparingLong(Counted::offsetNs));
  }

  static long median(List<Long> values) {
    return median(values, Comparator.naturalOrder());
  }

  /** The lower of two middle values: a clock that is behind can catch up, but cannot go back. */
  static <T> T median(List<T> values, Comparator<T> order) {
    return values.stream().sorted(order).toList().get((values.size() - 1) / 2);
  }
}
