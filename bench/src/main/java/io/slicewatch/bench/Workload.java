package io.slicewatch.bench;

import java.util.Set;

/**
 * What a run plays, in all of its processes together.
 *
 * @param rate events a second
 * @param warmupSeconds played before the measured seconds. Its verdicts are checked too
 * @param parts the number of load processes
 */
public record Workload(
    long rate,
    int sources,
    int seconds,
    int warmupSeconds,
    long seed,
    Set<Profile> profiles,
    int parts) {
  static final long SECOND_NS = 1_000_000_000L;
  static final long MILLISECOND_NS = 1_000_000L;

  /** A source takes a socket and a spool, and many systems allow a process 20,000 open files. */
  private static final int SOURCES_PER_PART = 8_000;

  private static final int EVENTS_PER_SECOND_PER_PLAYER = 300_000;

  /** One that holds, one that settles and one that closes accounts. */
  private static final int LEAST_SOURCES = 3;

  public Workload {
    if (rate < 1 || seconds < 1 || warmupSeconds < 0) {
      throw new IllegalArgumentException("the rate and the seconds must be above 0");
    }
    if (parts < 1 || parts > Ids.MAX_PARTS) {
      throw new IllegalArgumentException("a run has from 1 to " + Ids.MAX_PARTS + " parts");
    }
    if (sources < parts) {
      throw new IllegalArgumentException("each part needs at least one source");
    }
  }

  /** The fewest processes that can hold this many sources. */
  public static int partsFor(int sources) {
    return Math.max(1, Math.ceilDiv(sources, SOURCES_PER_PART));
  }

  boolean has(Profile profile) {
    return profiles.contains(profile);
  }

  boolean hasTotal() {
    return !has(Profile.NO_TOTAL) && !has(Profile.HOLD_ONLY);
  }

  /** Whether the hot account's total is checked at the end. */
  boolean hasAudit() {
    return hasTotal() && !has(Profile.MANY_RULES);
  }

  int playersPerPart() {
    long wanted = Math.ceilDiv(rate / parts + 1, EVENTS_PER_SECOND_PER_PLAYER);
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

  /** The time between a player's events, at a time in the run. */
  double periodNs(long atNs) {
    long fromNs = warmupNs() + seconds * SECOND_NS / 3;
    long lengthNs = Math.min(60 * SECOND_NS, seconds * SECOND_NS / 3);
    boolean doubled = has(Profile.OVERLOAD) && atNs >= fromNs && atNs < fromNs + lengthNs;
    return SECOND_NS / ratePerPlayer() / (doubled ? 2 : 1);
  }
}
