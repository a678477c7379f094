package io.slicewatch.bench;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a run plays, in all of its processes together.
 *
 * @param rate events a second
 * @param warmupSeconds played before the measured seconds. Its verdicts are checked too
 * @param parts the number of load processes
 * @param overload counts only with {@link Profile#OVERLOAD}
 * @param shape rules and traffic to play in place of Tallyfin's
 */
public record Workload(
    long rate,
    int sources,
    int seconds,
    int warmupSeconds,
    long seed,
    Set<Profile> profiles,
    int parts,
    Overload overload,
    @Nullable BenchShape shape) {
  /**
   * Ends the name of every event type and rule. So a cluster's own rules neither clash with the
   * workload's nor see its events.
   */
  public static final String SUFFIX = "_bench";

  static final long SECOND_NS = 1_000_000_000L;
  static final long MILLISECOND_NS = 1_000_000L;

  /** In a failover a source has several sockets, and many systems allow a process 20,000. */
  private static final int SOURCES_PER_PART = 4_000;

  /** Each of these decides what kind of emitter a source is. */
  private static final List<Profile> KINDS_OF_SOURCE =
      List.of(Profile.STRAGGLERS, Profile.CHURN, Profile.UNTAGGED, Profile.SHARED_SENDER);

  /** These lose holds, or know only the standard rules. */
  private static final List<Profile> NOT_WITH_OLD_KEYS =
      List.of(Profile.STRAGGLERS, Profile.CHURN, Profile.OVERLOAD, Profile.MANY_RULES);

  private static final int EVENTS_PER_SECOND_PER_PLAYER = 300_000;
  private static final int EVENTS_PER_SECOND_PER_SHAPE_PLAYER = 100_000;

  /** One that holds, one that settles and one that closes accounts. */
  private static final int LEAST_SOURCES = 3;

  /** The rate is multiplied by a factor for some seconds in the middle of the measured time. */
  public record Overload(double factor, int seconds) {
    /** Twice the rate for a third of the measured time, and at most a minute. */
    public static Overload usual(int measuredSeconds) {
      return new Overload(2, Math.min(60, measuredSeconds / 3));
    }
  }

  /** A workload with the usual overload, if any. */
  public Workload(
      long rate,
      int sources,
      int seconds,
      int warmupSeconds,
      long seed,
      Set<Profile> profiles,
      int parts) {
    this(
        rate,
        sources,
        seconds,
        warmupSeconds,
        seed,
        profiles,
        parts,
        Overload.usual(seconds),
        null);
  }

  public Workload {
    if (!(overload.factor > 0 && overload.factor <= 1000)) {
      throw new IllegalArgumentException("the overload's factor must be above 0, and at most 1000");
    }
    if (overload.seconds < 0 || overload.seconds > Math.max(0, seconds)) {
      throw new IllegalArgumentException("the overload must fit in the measured seconds");
    }
    if (rate < 1 || seconds < 1 || warmupSeconds < 0) {
      throw new IllegalArgumentException("the rate and the seconds must be above 0");
    }
    if (parts < 1 || parts > Ids.MAX_PARTS) {
      throw new IllegalArgumentException("a run has from 1 to " + Ids.MAX_PARTS + " parts");
    }
    if (sources < parts) {
      throw new IllegalArgumentException("each part needs at least one source");
    }
    if (KINDS_OF_SOURCE.stream().filter(profiles::contains).count() > 1) {
      throw new IllegalArgumentException(
          "a run has at most one of the profiles " + KINDS_OF_SOURCE);
    }
    if (oldShare(profiles) > 0 && NOT_WITH_OLD_KEYS.stream().anyMatch(profiles::contains)) {
      throw new IllegalArgumentException(
          "long-lived and many-old go with none of the profiles " + NOT_WITH_OLD_KEYS);
    }
    if (shape != null && !profiles.isEmpty()) {
      throw new IllegalArgumentException("a shape takes no profile");
    }
    if (shape != null && (parts > 1 || sources < ShapePlayer.LEAST_SOURCES)) {
      throw new IllegalArgumentException("a shape has one part, with 4 to 4,000 sources");
    }
  }

  /** The fewest processes that can hold this many sources. */
  public static int partsFor(int sources) {
    return Math.max(1, Math.ceilDiv(sources, SOURCES_PER_PART));
  }

  ShapeTraffic shapeTraffic() {
    return ShapeTraffic.at(rate, Objects.requireNonNull(shape));
  }

  boolean has(Profile profile) {
    return profiles.contains(profile);
  }

  /** The share of the events that name an old hold. */
  double oldShare() {
    return oldShare(profiles);
  }

  private static double oldShare(Set<Profile> profiles) {
    if (profiles.contains(Profile.MANY_OLD)) {
      return 0.1;
    }
    return profiles.contains(Profile.LONG_LIVED) ? 0.01 : 0;
  }

  boolean hasSourceFaults() {
    return has(Profile.STRAGGLERS) || has(Profile.CHURN);
  }

  boolean hasTotal() {
    return !has(Profile.NO_TOTAL) && !has(Profile.HOLD_ONLY);
  }

  /** Whether the hot account's total is checked at the end. */
  boolean hasAudit() {
    return hasTotal() && !has(Profile.MANY_RULES);
  }

  int playersPerPart() {
    if (shape != null) {
      long wanted = Math.ceilDiv(rate, EVENTS_PER_SECOND_PER_SHAPE_PLAYER);
      return Math.clamp(wanted, 1, sources / ShapePlayer.LEAST_SOURCES);
    }
    double peak = rate * (has(Profile.OVERLOAD) ? Math.max(1, overload.factor) : 1);
    long wanted = Math.ceilDiv((long) peak / parts + 1, EVENTS_PER_SECOND_PER_PLAYER);
    return Math.clamp(wanted, 1, Math.max(1, sources / parts / LEAST_SOURCES));
  }

  /** The number of emitting threads, in all parts. */
  int players() {
    return parts * playersPerPart();
  }

  double ratePerPlayer() {
    return (double) rate / players();
  }

  int sourcesOf(int player) {
    return sources / players() + (player < sources % players() ? 1 : 0);
  }

  long warmupNs() {
    return warmupSeconds * SECOND_NS;
  }

  long endNs() {
    return warmupNs() + seconds * SECOND_NS;
  }

  long overloadFromNs() {
    return warmupNs() + (seconds - overload.seconds) / 2 * SECOND_NS;
  }

  long overloadUntilNs() {
    return overloadFromNs() + overload.seconds * SECOND_NS;
  }

  /** When the rate falls, with an overload: at its end, or at its start if it is a lull. */
  long rateFallsNs() {
    return overload.factor > 1 ? overloadUntilNs() : overloadFromNs();
  }

  /** The number of events that a player has still to play at a time in the run. */
  double slotsAfter(double atNs) {
    double plainNs = endNs() - atNs;
    if (has(Profile.OVERLOAD)) {
      double overloadLeftNs =
          Math.max(0, overloadUntilNs() - Math.max(atNs, (double) overloadFromNs()));
      plainNs += (overload.factor - 1) * overloadLeftNs;
    }
    return plainNs * ratePerPlayer() / SECOND_NS;
  }

  /** The time between a player's events, at a time in the run. */
  double periodNs(long atNs) {
    boolean raised = has(Profile.OVERLOAD) && atNs >= overloadFromNs() && atNs < overloadUntilNs();
    return SECOND_NS / ratePerPlayer() / (raised ? overload.factor : 1);
  }
}
