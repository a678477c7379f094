package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.clock.ClockVote.Basis;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the time from the nodes' votes, for a leader that has only now started. Votes with a
 * stronger {@link Basis} win, and among equals the median does.
 */
final class ClockElection {
  /** Every deadline is allowed an error of this much, so an election may have it too. */
  static final long NEGLIGIBLE_NS = Duration.ofMillis(2).toNanos();

  static final long UNBOUNDED = Long.MAX_VALUE;

  private static final long VOTING_NS = Duration.ofSeconds(2).toNanos();

  /** Emitters look for the cluster a few times a second, and get this long to be heard. */
  private static final long WITNESS_WAIT_NS = Duration.ofMillis(1500).toNanos();

  private static final long SLOWEST_NS = Duration.ofSeconds(1).toNanos();
  private static final long UNSURE_NS = Duration.ofMillis(250).toNanos();
  private static final long NEAR_NS = Duration.ofMinutes(1).toNanos();
  private static final long WALL_VOTE_LASTS_NS = Duration.ofSeconds(10).toNanos();

  /** Two wall clocks that differ by less than a gap would give a third this long to be heard. */
  private static final long THIRD_CLOCK_WAIT_NS = Duration.ofSeconds(5).toNanos();

  /** A vote may take this long to come, and on a slow network ever longer. */
  private static final long PROMPT_NS = Duration.ofMillis(10).toNanos();

  private static final int PATIENCE_DIVISOR = 25;

  /**
   * Cluster time, as an offset from this node's monotonic clock.
   *
   * @param timerErrorNs how wrong a timer that spans the outage may be: 0 if that is negligible,
   *     and {@link #UNBOUNDED} if nothing measured it
   */
  record Result(long offsetNs, long errorNs, long timerErrorNs) {}

  private record Counted(
      ClockVote vote, Result result, long wallOffsetNs, long atNs, long witnessSetNs) {
    long offsetNs() {
      return result.offsetNs();
    }

    long halfTripNs() {
      return result.errorNs() - vote.errorNs();
    }

    /** How far a witnessed vote may be off, through its witness and its trip. */
    long looseNs() {
      return vote.measuredErrorNs() + halfTripNs();
    }
  }

  private final int self;
  private final long startedNs;
  private final Map<Integer, Counted> votes = new TreeMap<>();

  /** Since when there have been enough votes, but no good one of a running clock, or no third. */
  private @Nullable Long wantingSinceNs;

  private boolean isProvisional;

  ClockElection(int self, long nowNs) {
    this.self = self;
    this.startedNs = nowNs;
  }

  /** Counts a vote that was cast between two monotonic times, unless they are too far apart. */
  void count(int node, ClockVote vote, long notBeforeNs, long nowNs, long witnessSetNs) {
    long halfTripNs = (nowNs - notBeforeNs) / 2;
    long patienceNs = Math.clamp((nowNs - startedNs) / PATIENCE_DIVISOR, PROMPT_NS, SLOWEST_NS);
    // A trip is negative if the voter's clock has jumped ahead meanwhile.
    if (2 * Math.abs(halfTripNs) <= patienceNs) {
      long castNs = nowNs - halfTripNs;
      Result result = new Result(vote.nowNs() - castNs, vote.errorNs() + Math.abs(halfTripNs), 0);
      votes.put(node, new Counted(vote, result, vote.wallNs() - castNs, nowNs, witnessSetNs));
    }
  }

  /**
   * Returns the median of the wall clocks heard lately, as an offset. Until every node has had time
   * to be heard, it takes three, so that one wrong clock cannot be the median. Otherwise it is
   * null.
   *
   * @param likelyNs each wall clock is taken to be as near to this offset as its vote's trip allows
   */
  @Nullable Long wallOffsetNs(long likelyNs, long nowNs) {
    List<Long> offsets = wallOffsets(likelyNs, c -> nowNs - c.atNs() < WALL_VOTE_LASTS_NS);
    return offsets.size() < (nowNs - startedNs > VOTING_NS ? 1 : 3) ? null : median(offsets);
  }

  /** The same of all the wall clocks that have been heard, however few. There must be one. */
  long roughWallOffsetNs(long likelyNs) {
    return median(wallOffsets(likelyNs, _ -> true));
  }

  private List<Long> wallOffsets(long likelyNs, Predicate<Counted> counts) {
    return votes.values().stream()
        .filter(counts)
        .map(c ->
            Math.clamp(
                likelyNs, c.wallOffsetNs() - c.halfTripNs(), c.wallOffsetNs() + c.halfTripNs()))
        .toList();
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
    if (!remembersTime() && !wallClocksSuffice(nowNs)) {
      return null;
    }
    List<Counted> running = with(Basis.RUNNING, votes.values());
    if (!running.isEmpty()) {
      return byRunningClocks(running, nowNs);
    }
    long floorNs = floorNs();
    votes.replaceAll((_, c) ->
        new Counted(
            c.vote().roughIfStale(c.witnessSetNs(), floorNs),
            c.result(),
            c.wallOffsetNs(),
            c.atNs(),
            c.witnessSetNs()));
    List<Counted> possible =
        votes.values().stream().filter(c -> nowNs + c.offsetNs() >= floorNs).toList();
    List<Counted> confirmed = with(Basis.CONFIRMED, possible);
    List<Counted> corrected = with(Basis.CORRECTED, possible);
    List<Counted> rough = with(Basis.ROUGH, possible);
    List<Counted> contrary = Stream.concat(corrected.stream(), rough.stream()).toList();
    if (!confirmed.isEmpty()) {
      return resultOf(unlessBehind(middleOf(confirmed), contrary), corrected, waitedNs);
    } else if (floorNs != 0 && waitedNs < WITNESS_WAIT_NS) {
      return null;
    } else if (!contrary.isEmpty()) {
      return resultOf(latestOf(contrary), corrected, waitedNs);
    } else if (!possible.isEmpty()) {
      // Wall clocks that were set in an outage look just like a longer or a shorter one.
      Result unmeasured = mostExactOf(byWallClocks(possible));
      return new Result(
          unmeasured.offsetNs(),
          unmeasured.errorNs(),
          with(Basis.REMEMBERED, votes.values()).isEmpty() ? 0 : UNBOUNDED);
    }
    // Every clock has gone back. After this wait, the time is past all that the cluster has used,
    // and still not ahead of the truth.
    return waitedNs < ClockMemory.OLDEST_SAVE_NS
        ? null
        : new Result(floorNs + waitedNs - nowNs, ClockMemory.ERROR_NS, UNBOUNDED);
  }

  /**
   * Whether the wall clocks are enough to found the time on, though any one of them is wrong. That
   * takes three, or two that agree, since a third could not move their median far.
   */
  private boolean wallClocksSuffice(long nowNs) {
    if (votes.size() != 2) {
      return votes.size() > 2;
    }
    wantingSinceNs = Objects.requireNonNullElse(wantingSinceNs, nowNs);
    return !CalendarSkew.matters(twoWallClocksApartNs())
        || (twoWallClocksApartNs() <= Protocol.MAX_ERROR_NS
            && nowNs - wantingSinceNs > THIRD_CLOCK_WAIT_NS);
  }

  /** How far apart the votes provably are, if they are two bare wall clocks, and otherwise 0. */
  long twoWallClocksApartNs() {
    if (votes.size() != 2 || remembersTime()) {
      return 0;
    }
    List<Counted> two = List.copyOf(votes.values());
    long apartNs = Math.abs(two.getFirst().offsetNs() - two.getLast().offsetNs());
    return Math.max(0, apartNs - two.getFirst().halfTripNs() - two.getLast().halfTripNs());
  }

  /**
   * Timers run on through this election, and are wrong by what a slow network shifts the time by.
   * So it waits a while for a vote that comes promptly.
   */
  private @Nullable Result byRunningClocks(List<Counted> running, long nowNs) {
    List<Counted> sure = running.stream().filter(c -> c.vote().errorNs() < UNSURE_NS).toList();
    Counted middle = unlessStopped(middleOf(sure.isEmpty() ? running : sure));
    Counted chosen =
        middle.looseNs() <= NEGLIGIBLE_NS
            ? middle
            : tightestNear(middle, running.contains(middle) ? sure.stream() : witnessed());
    long errorNs = errorBesideWitnessesNs(chosen);
    boolean isLoose = chosen.looseNs() > NEGLIGIBLE_NS;
    // A node whose wall clock has just been set is unsure for a moment.
    if (isLoose || errorNs >= UNSURE_NS) {
      wantingSinceNs = Objects.requireNonNullElse(wantingSinceNs, nowNs);
      if (nowNs - wantingSinceNs < WITNESS_WAIT_NS) {
        return null;
      }
    }
    isProvisional = isLoose && running.contains(chosen) && running.size() == votes.size() - 1;
    Counted own = votes.get(self);
    if (isLoose && !isProvisional && own != null && hasKeptTime(own, chosen)) {
      long apartNs = Math.abs(own.offsetNs() - chosen.offsetNs());
      return new Result(own.offsetNs(), errorNs + apartNs, 0);
    }
    return new Result(chosen.offsetNs(), errorNs, isLoose ? chosen.looseNs() : 0);
  }

  /**
   * Whether a restart has cost this node nothing: its witness is exact, was set only seconds ago,
   * and lies within a running clock's trip. It then leads on that time, as a follower would.
   */
  private static boolean hasKeptTime(Counted own, Counted running) {
    Basis basis = own.vote().roughIfStale(own.witnessSetNs(), running.vote().nowNs()).basis();
    return basis.compareTo(Basis.CORRECTED) >= 0
        && own.looseNs() <= NEGLIGIBLE_NS
        && running.vote().basis() == Basis.RUNNING
        && Math.abs(own.offsetNs() - running.offsetNs()) <= running.looseNs();
  }

  /** Whether every other clock runs on, so that a prompt vote can still put the result right. */
  boolean isProvisional() {
    return isProvisional;
  }

  /** Of the votes that agree with one, returns that which was measured and carried most exactly. */
  private static Counted tightestNear(Counted chosen, Stream<Counted> others) {
    return others
        .filter(other ->
            Math.abs(other.offsetNs() - chosen.offsetNs())
                <= chosen.looseNs() + other.looseNs() + NEGLIGIBLE_NS)
        .min(Comparator.comparingLong(Counted::looseNs))
        .orElse(chosen);
  }

  /** The latest time that any vote remembers. There must be a vote. */
  long floorNs() {
    return votes.values().stream().mapToLong(c -> c.vote().floorNs()).max().orElseThrow();
  }

  /** This node's vote, if the result will be another node's running clock. */
  @Nullable ClockVote ownVoteBesideARunningOne() {
    Counted own = votes.get(self);
    return own == null || with(Basis.RUNNING, votes.values()).isEmpty() ? null : own.vote();
  }

  /** Whether any vote rests on more than a wall clock. */
  boolean remembersTime() {
    return with(Basis.WALL, votes.values()).size() < votes.size();
  }

  /**
   * Returns how far a slow network may have shifted a result, through the votes or the witnesses.
   */
  long shiftNs(Result result) {
    Counted own = votes.get(self);
    if (own != null && own.offsetNs() == result.offsetNs() && !contradictsWall(own.vote())) {
      return 0;
    }
    return votes.values().stream().mapToLong(Counted::halfTripNs).max().orElse(0);
  }

  private static boolean contradictsWall(ClockVote vote) {
    return vote.basis() == Basis.CORRECTED || vote.basis() == Basis.ROUGH;
  }

  /** A rough vote yields to a better one that agrees with it, and without one is a guess. */
  private @Nullable Result resultOf(Counted chosen, List<Counted> better, long waitedNs) {
    if (chosen.vote().basis() != Basis.ROUGH) {
      return bestWitnessed(chosen, waitedNs);
    }
    List<Counted> agreeing = better.stream().filter(other -> agree(chosen, other)).toList();
    return agreeing.isEmpty()
        ? new Result(chosen.offsetNs(), chosen.result().errorNs(), UNBOUNDED)
        : bestWitnessed(latestOf(agreeing), waitedNs);
  }

  /**
   * The time is that of the most exact witnessed vote. One whose error is not negligible is taken
   * only once better ones have been waited for.
   */
  private @Nullable Result bestWitnessed(Counted chosen, long waitedNs) {
    Counted best = tightestNear(chosen, witnessed());
    if (best.looseNs() <= NEGLIGIBLE_NS) {
      return best.result();
    }
    return waitedNs < WITNESS_WAIT_NS
        ? null
        : new Result(best.offsetNs(), best.result().errorNs(), best.looseNs());
  }

  /** Describes each vote for the log, by how far it is from a result. */
  List<String> describeVotes(Result result) {
    List<String> lines = new ArrayList<>();
    votes.forEach((node, counted) ->
        lines.add(
            "node %d: %s, %+d us, measured within %d us, half trip %d us"
                .formatted(
                    node,
                    counted.vote().basis(),
                    (counted.offsetNs() - result.offsetNs()) / 1000,
                    counted.vote().measuredErrorNs() / 1000,
                    counted.halfTripNs() / 1000)));
    return lines;
  }

  private static boolean agree(Counted one, Counted other) {
    return Math.abs(one.offsetNs() - other.offsetNs())
        <= one.result().errorNs() + other.result().errorNs();
  }

  /** A running clock whose error says that it may have stopped yields to a witnessed one. */
  private Counted unlessStopped(Counted running) {
    List<Counted> later =
        witnessed()
            .filter(other -> isBehind(running.offsetNs(), 0, other))
            .filter(other -> !isBehind(running.offsetNs(), running.result().errorNs(), other))
            .toList();
    return later.isEmpty() ? running : middleOf(later);
  }

  /** A running clock is no further from the truth than from a witness that bears it out. */
  private long errorBesideWitnessesNs(Counted running) {
    return witnessed()
        .filter(
            other -> Math.abs(other.offsetNs() - running.offsetNs()) <= other.result().errorNs())
        .mapToLong(other -> 2 * other.result().errorNs())
        .reduce(running.result().errorNs(), Math::min);
  }

  private Stream<Counted> witnessed() {
    return Stream.of(Basis.CONFIRMED, Basis.CORRECTED)
        .flatMap(basis -> with(basis, votes.values()).stream());
  }

  /** A suspended witness may happen to bear out a wall clock that was set back. */
  private static Counted unlessBehind(Counted confirmed, List<Counted> corrected) {
    return !corrected.isEmpty()
            && isBehind(confirmed.offsetNs(), confirmed.result().errorNs(), latestOf(corrected))
        ? latestOf(corrected)
        : confirmed;
  }

  private static boolean isBehind(long offsetNs, long errorNs, Counted other) {
    return offsetNs + errorNs < other.offsetNs() - other.result().errorNs();
  }

  /**
   * A bare wall clock can outvote one that has jumped, but a remembered one near it is more exact.
   */
  private static Counted byWallClocks(List<Counted> possible) {
    Counted rough = middleOf(possible);
    List<Counted> near =
        possible.stream()
            .filter(c -> c.vote().basis() != Basis.WALL)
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
    return own != null
            && Math.abs(own.offsetNs() - chosen.offsetNs()) < NEGLIGIBLE_NS + chosen.halfTripNs()
        ? own.result()
        : chosen.result();
  }

  private static List<Counted> with(Basis basis, Collection<Counted> counted) {
    return counted.stream().filter(c -> c.vote().basis() == basis).toList();
  }

  /**
   * A witness that is wrong has most likely been suspended, and several nodes may have heard only
   * that one. So only the latest vote counts, and those that agree with it.
   */
  private static Counted latestOf(List<Counted> counted) {
    Counted latest = Collections.max(counted, Comparator.comparingLong(Counted::offsetNs));
    return middleOf(counted.stream().filter(other -> agree(latest, other)).toList());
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
