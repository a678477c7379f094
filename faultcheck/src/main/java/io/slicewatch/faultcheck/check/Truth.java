package io.slicewatch.faultcheck.check;

import io.slicewatch.faultcheck.history.Span;

/** An answer from times that a client knows only within bounds. */
enum Truth {
  NO,
  MAYBE,
  YES;

  static Truth after(Span one, Span other) {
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
