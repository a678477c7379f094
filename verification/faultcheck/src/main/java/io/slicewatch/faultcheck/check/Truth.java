package io.slicewatch.faultcheck.check;

import io.slicewatch.faultcheck.history.TimeSpan;

/** An answer from times that a client knows only within bounds. */
enum Truth {
  NO,
  MAYBE,
  YES;

  static Truth after(TimeSpan one, TimeSpan other) {
    if (one.earliestNs() > other.latestNs()) {
      return YES;
    }
    return one.latestNs() > other.earliestNs() ? MAYBE : NO;
  }

  Truth and(Truth other) {
    return compareTo(other) < 0 ? this : other;
  }

  Truth or(Truth other) {
    return compareTo(other) > 0 ? this : other;
  }

  Truth not() {
    return values()[YES.ordinal() - ordinal()];
  }
}
