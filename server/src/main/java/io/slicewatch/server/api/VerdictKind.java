package io.slicewatch.server.api;

import io.slicewatch.engine.Verdict;

/** The kinds of verdict that operators tell apart. All but the first are inconclusive. */
enum VerdictKind {
  VIOLATION,
  SUSPECT,
  WITHDRAWAL,
  MASS_LOSS,
  /** Any other inconclusive verdict: a gap or a drop has touched a rule or a binding. */
  DOUBT;

  static VerdictKind of(Verdict verdict) {
    if (verdict.isViolation()) {
      return VIOLATION;
    } else if (verdict.withdraws() != null) {
      return WITHDRAWAL;
    } else if (verdict.lostEvents() > 0) {
      return MASS_LOSS;
    }
    return verdict.suspect() ? SUSPECT : DOUBT;
  }
}
