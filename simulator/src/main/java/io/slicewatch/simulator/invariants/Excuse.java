package io.slicewatch.simulator.invariants;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lets a run go on when it breaks certain invariants, so that all the others are still checked. */
public final class Excuse {
  private static final ScopedValue<Excuse> OF_RUN = ScopedValue.newInstance();

  private final Set<Invariant> excused;
  private Invariant.@Nullable Broken firstBreach;

  public Excuse(Set<Invariant> excused) {
    if (excused.contains(Invariant.PROGRESS) || excused.contains(Invariant.NO_CRASH)) {
      throw new IllegalArgumentException("a run cannot go on without PROGRESS or NO_CRASH");
    }
    this.excused = excused;
  }

  /** Runs checks on this thread, with the invariants excused. */
  public void during(Runnable checks) {
    ScopedValue.where(OF_RUN, this).run(checks);
  }

  /** The first breach that was excused, or null if there was none. */
  public Invariant.@Nullable Broken firstBreach() {
    return firstBreach;
  }

  /** Notes a breach if the run on this thread excuses it, and tells whether it does. */
  static boolean accepts(Invariant.Broken breach) {
    if (!OF_RUN.isBound() || !OF_RUN.get().excused.contains(breach.invariant())) {
      return false;
    }
    Excuse excuse = OF_RUN.get();
    excuse.firstBreach = excuse.firstBreach == null ? breach : excuse.firstBreach;
    return true;
  }
}
