package io.slicewatch.simulator.invariants;

import org.jspecify.annotations.Nullable;

/** Lets a run go on when it breaks one invariant, so that all the others are still checked. */
public final class Excuse {
  private static final ScopedValue<Excuse> OF_RUN = ScopedValue.newInstance();

  private final @Nullable Invariant excused;
  private @Nullable String firstBreach;

  /** With null, it excuses nothing. */
  public Excuse(@Nullable Invariant excused) {
    if (excused == Invariant.PROGRESS || excused == Invariant.NO_CRASH) {
      throw new IllegalArgumentException("a run cannot go on once it has broken " + excused);
    }
    this.excused = excused;
  }

  /** Runs checks on this thread, with the invariant excused. */
  public void during(Runnable checks) {
    ScopedValue.where(OF_RUN, this).run(checks);
  }

  /** How the invariant was first broken, or null if it held. */
  public @Nullable String firstBreach() {
    return firstBreach;
  }

  /** Notes a breach if the run on this thread excuses it, and tells whether it does. */
  static boolean accepts(Invariant broken, String detail) {
    if (!OF_RUN.isBound() || OF_RUN.get().excused != broken) {
      return false;
    }
    Excuse excuse = OF_RUN.get();
    excuse.firstBreach = excuse.firstBreach == null ? detail : excuse.firstBreach;
    return true;
  }
}
