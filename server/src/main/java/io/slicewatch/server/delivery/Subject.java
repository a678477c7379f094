package io.slicewatch.server.delivery;

import java.util.Locale;

/** What one notification is about. Subjects are never mixed, so no suspect reads as a violation. */
enum Subject {
  VIOLATIONS,
  SUSPECTS,
  MASS_LOSS,
  WITHDRAWALS,
  /** Resolutions and acknowledgements. */
  ENDINGS,
  /** Every kind of inconclusive verdict, for a destination that asked for exactly those. */
  INCONCLUSIVE,
  /** Verdicts that the destination should have had, and refuses or will not get. */
  UNDELIVERED;

  /** Whether these are about a violation, and so come after it, and pass a mute. */
  boolean followsViolation() {
    return this == WITHDRAWALS || this == ENDINGS;
  }

  /** The name that a receiver sees. */
  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
