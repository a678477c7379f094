package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.clock.ClockVote.Basis;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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

  /** A wall clock that misses a witness's interval by more than this is taken to have been set. */
  private static final long AGREEMENT_NS = Duration.ofMillis(1).toNanos();

  /** More than a pause between the readings of two clocks, and less than a node takes to start. */
  private static final long SHORTFALL_NS = Duration.ofMillis(250).toNanos();

  private static final long SAVE_AFTER_NS = Duration.ofMillis(1500).toNanos();
  public static final String PATH = "clock";

  /** Release 0.1.0 stored only the first two, and 0.3.0 lacks the last two. */
  record Saved(
      long clusterNs,
      long aheadOfWallNs,
      @Nullable Uptime uptime,
      long monotonicNs,
      @Nullable TimeGuess guess,
      @Nullable List<SkewHistory.PastSkew> skews,
      @Nullable TimerError timerError) {
    long guessedAtNs() {
      return guess == null ? 0 : guess.atNs();
    }

    /** The time by the machine's uptime, if that has run on since. A file of 0.1.0 has none. */
    Optional<Witness> byUptime(Context context) {
      Uptime now = context.uptime();
      if (uptime == null || now == null || !now.boot().equals(uptime.boot())) {
        return Optional.empty();
      }
      long elapsedNs = now.elapsedNs() - uptime.elapsedNs();
      long passedNs = context.monotonicNs() - monotonicNs;
      long driftNs = Protocol.driftNs(elapsedNs);
      // The monotonic clock is more exact, unless the uptime shows that it has stopped. It is
      // read a moment later, so it may be ahead by more than the uptime's rounding.
      long aheadNs = passedNs - elapsedNs;
      if (-Uptime.GRAIN_NS < aheadNs && aheadNs < 2 * Uptime.GRAIN_NS) {
        return Optional.of(new Witness(clusterNs + passedNs, driftNs, 0));
      }
      Witness coarse =
          new Witness(clusterNs + elapsedNs, Uptime.GRAIN_NS + driftNs, Uptime.GRAIN_NS);
      // A suspension stops only the monotonic clock. An uptime that has counted less than that
      // clock
      // may be a container's own, which began again, so it cannot overrule the wall clock.
      boolean isShort = aheadNs > SHORTFALL_NS;
      return isShort && !bearsOut(coarse, context.wallNs() + aheadOfWallNs)
          ? Optional.empty()
          : Optional.of(coarse);
    }
  }

  private final Context context;
  private final SlewedClock clock;
  private final EmitterWitnesses emitters;
  private @Nullable Saved saved;
  private boolean saving;
  private boolean remembers;

  // The last vote before the clock was set, if witnesses stood behind it, and when it was cast.
  private long witnessedNs;
  private long witnessedAtNs;
  private long witnessedErrorNs;
  private int witnessedUpsets;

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
              if (saved != null) {
                clock.remember(
                    saved.clusterNs, Objects.requireNonNullElse(saved.guess, TimeGuess.NONE));
                clock.skews.merge(Objects.requireNonNullElse(saved.skews, List.of()));
                clock.setTimerError(Objects.requireNonNullElse(saved.timerError, TimerError.NONE));
              }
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
      saved = AtOneMoment.read(context::monotonicNs, this::readClocks);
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

  private Saved readClocks() {
    Uptime uptime = context.uptime();
    long monotonicNs = context.monotonicNs();
    long wallNs = context.wallNs();
    long clusterNs = monotonicNs + clock.offsetNs();
    return new Saved(
        clusterNs,
        clusterNs - wallNs,
        uptime,
        monotonicNs,
        clock.guess(),
        clock.skews.largerThan(0),
        clock.timerError());
  }

  /** A vote, and when the cluster last set the witness that it rests on, or 0 if it has none. */
  public record DatedVote(ClockVote vote, long witnessSetNs) {}

  public ClockVote vote() {
    return datedVote().vote();
  }

  public DatedVote datedVote() {
    return AtOneMoment.read(context::monotonicNs, this::castVote);
  }

  private DatedVote castVote() {
    if (clock.isSet()) {
      long nowNs = clock.nowNs();
      long sinceNs = context.monotonicNs() - witnessedAtNs;
      boolean isRecent =
          witnessedNs != 0
              && sinceNs < ClockKeeper.LONGEST_REVIEW_NS
              && witnessedUpsets == clock.upsets();
      long errorNs = clock.ownErrorNs();
      long leastNs = witnessedNs + sinceNs - witnessedErrorNs - Protocol.driftNs(sinceNs);
      ClockVote running =
          new ClockVote(
              Basis.RUNNING,
              nowNs,
              errorNs,
              0,
              nowNs,
              context.wallNs(),
              clock.guess(),
              isRecent ? witnessedNs + sinceNs : 0,
              isRecent && leastNs - nowNs - errorNs > SlewedClock.AGREEING_NS);
      return new DatedVote(running, 0);
    }
    DatedVote dated = voteFromMemory();
    ClockVote vote = dated.vote();
    witnessedAtNs = context.monotonicNs();
    witnessedNs = vote.basis().compareTo(Basis.CORRECTED) >= 0 ? vote.nowNs() : 0;
    long downNs = vote.floorNs() == 0 ? 0 : vote.nowNs() - vote.floorNs();
    witnessedErrorNs = vote.errorNs() + Protocol.driftNs(Math.max(0, downNs));
    witnessedUpsets = clock.upsets();
    return dated;
  }

  /** What this process knows of the time now, for a later one to date its monotonic times by. */
  public ClockSnapshot snapshot() {
    return AtOneMoment.read(context::monotonicNs, this::readSnapshot);
  }

  private ClockSnapshot readSnapshot() {
    ClockVote vote = (clock.isSet() ? castVote() : voteFromMemory()).vote();
    long aheadOfWallNs = vote.nowNs() - vote.wallNs();
    return new ClockSnapshot(
        new Saved(
            vote.nowNs(),
            aheadOfWallNs,
            context.uptime(),
            context.monotonicNs(),
            vote.guess(),
            null,
            null),
        vote.errorNs(),
        vote.basis().compareTo(Basis.CORRECTED) >= 0,
        clock.rememberedNs());
  }

  private DatedVote voteFromMemory() {
    TimeGuess guess = clock.guess();
    List<Witness> witnesses = new ArrayList<>(emitters.heard());
    Optional<Witness> uptime = saved == null ? Optional.empty() : saved.byUptime(context);
    long wallNs = context.wallNs();
    uptime.ifPresent(witnesses::add);
    long floorNs = saved == null ? 0 : saved.clusterNs;
    long byWallNs = wallNs + (saved == null ? 0 : saved.aheadOfWallNs);
    witnesses.removeIf(witness -> witness.nowNs() + witness.errorNs() < floorNs);
    if (!witnesses.stream().allMatch(Witness::mayHaveSlept)) {
      witnesses.removeIf(Witness::mayHaveSlept);
    }
    long newestNs = witnesses.stream().mapToLong(Witness::setNs).max().orElse(0);
    witnesses.removeIf(witness -> Witness.isStale(witness.setNs(), newestNs));
    if (witnesses.isEmpty()) {
      ClockVote byWall =
          saved == null
              ? new ClockVote(Basis.WALL, byWallNs, 0, floorNs, wallNs, guess)
              : new ClockVote(Basis.REMEMBERED, byWallNs, ERROR_NS, floorNs, wallNs, guess);
      return new DatedVote(byWall, 0);
    }
    List<Witness> best = witnesses.stream().map(one -> mostExact(one, witnesses)).toList();
    Witness middle = middleOfLargestGroup(best);
    Optional<Witness> bearing =
        best.stream()
            .filter(one -> bearsOut(one, byWallNs))
            .min(Comparator.comparingLong(Witness::measuredErrorNs));
    if (middle.nowNs() - byWallNs <= middle.errorNs() + AGREEMENT_NS && bearing.isPresent()) {
      Witness witness = bearing.get();
      long wallErrorNs = Math.abs(byWallNs - witness.nowNs()) + witness.measuredErrorNs();
      boolean isWitnessBetter = witness.isExact() && wallErrorNs > ClockElection.NEGLIGIBLE_NS;
      long nowNs = isWitnessBetter ? witness.nowNs() : byWallNs;
      return new DatedVote(
          new ClockVote(Basis.CONFIRMED, nowNs, ERROR_NS, floorNs, wallNs, guess)
              .measuredWithin(isWitnessBetter ? witness.measuredErrorNs() : wallErrorNs),
          witness.setNs());
    }
    boolean isSure = middle.measuredErrorNs() <= ERROR_NS && !middle.mayHaveSlept();
    Basis basis = isSure ? Basis.CORRECTED : Basis.ROUGH;
    return new DatedVote(
        new ClockVote(basis, middle.nowNs(), middle.errorNs(), floorNs, wallNs, guess)
            .measuredWithin(middle.measuredErrorNs()),
        middle.setNs());
  }

  /**
   * A witness that is wrong has most likely been suspended. It is then behind, by an amount that no
   * other is. So the witnesses that agree with most others count, and among equals the later.
   */
  private static Witness middleOfLargestGroup(List<Witness> witnesses) {
    Comparator<Witness> byTime = Comparator.comparingLong(Witness::nowNs);
    Comparator<Witness> bySupport =
        Comparator.comparingLong(one -> witnesses.stream().filter(one::agreesWith).count());
    Witness best = Collections.max(witnesses, bySupport.thenComparing(byTime));
    return ClockElection.median(
        witnesses.stream().filter(best::agreesWith).toList(), byTime.reversed());
  }

  /** A wall clock gets no allowance for drift, or one that was set by less would be believed. */
  private static boolean bearsOut(Witness witness, long byWallNs) {
    return Math.abs(byWallNs - witness.nowNs()) <= witness.measuredErrorNs() + AGREEMENT_NS;
  }

  /** Returns a witness itself if it is exact, and otherwise the most exact that agrees with it. */
  private static Witness mostExact(Witness witness, List<Witness> all) {
    return witness.isExact()
        ? witness
        : all.stream()
            .filter(witness::agreesWith)
            .min(Comparator.comparingLong(Witness::measuredErrorNs))
            .orElse(witness);
  }
}
