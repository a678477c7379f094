package io.slicewatch.bench;

import java.util.Locale;

/** A kind of rule, with traffic of its own, whose cost is compared with Tallyfin's. */
public enum BenchShape {
  /** The standard rules, played in the same way as the others. */
  TALLYFIN,
  /** A response within 10 s of its request. */
  DEADLINE,
  /** Five steps, with text and numbers to remember. */
  SAGA,
  /** Renewals of a computed deadline. */
  LEASES,
  /** At most 100 in any 10 s. */
  RATE_LIMIT,
  /** A sliding sum. */
  WINDOW_SUM,
  /** An event that finds its key through another. */
  LOOK_UP,
  /** Three keys, each inside the last. */
  THREE_LEVELS,
  /** A balance in decimals, which a guard reads. */
  LEDGER,
  /** Events of 30 fields. */
  WIDE,
  /** Steps a few milliseconds apart, with no causal tags. */
  HAND_OFFS,
  /** One instance for all events. */
  PER_ALL,
  /** At most three values in any 10 s. */
  DISTINCT,
  /** A timer that starts another. */
  ESCALATION,
  /** A total with a limit, which a third event reads. */
  STOCK,
  /** A sliding maximum, which moves an instance. */
  PEAKS,
  /** Twenty rules on one type of event. */
  TWENTY_RULES;

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
