package io.slicewatch.server.delivery;

import java.util.Locale;

/** What one notification is about. Subjects are never mixed, so no suspect reads as a violation. */
enum Subject {
  VIOLATIONS,
  SUSPECTS,
  MASS_LOSS,
  WITHDRAWALS,
  /** Every kind of inconclusive verdict, for a destination that asked for exactly those. */
  INCONCLUSIVE,
  /** Verdicts that the destination should have had, and refuses or will not get. */
  UNDELIVERED;

  /** The name that a receiver sees. */
  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
