package io.slicewatch.simulator.invariants;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lets a run go on after certain breaches, so that all else is still checked. */
public final class Excuse {
  private static final ScopedValue<Excuse> OF_RUN = ScopedValue.newInstance();

  private final Set<Invariant> excused;
  private final Pattern message;
  private Invariant.@Nullable Broken firstBreach;

  /**
   * @param message a regular expression that must be found in a breach's message. Its dot matches
   *     line breaks too
   */
  public Excuse(Set<Invariant> excused, String message) {
    if (excused.contains(Invariant.PROGRESS) || excused.contains(Invariant.NO_CRASH)) {
      throw new IllegalArgumentException("a run cannot go on without PROGRESS or NO_CRASH");
    }
    this.excused = excused;
    this.message = Pattern.compile(message, Pattern.DOTALL);
  }

  /** Runs checks on this thread, with the invariants excused. */
  public void during(Runnable checks) {
    ScopedValue.where(OF_RUN, this).run(checks);
  }

  /** The first breach that was excused, or null if there was none. */
  public Invariant.@Nullable Broken firstBreach() {
    return firstBreach;
  }

  /** Whether it excuses a breach of this invariant with this message. */
  public boolean covers(@Nullable Invariant broken, String detail) {
    return broken != null && excused.contains(broken) && message.matcher(detail).find();
  }

  /** Notes a breach if the run on this thread excuses it, and tells whether it does. */
  static boolean accepts(Invariant.Broken breach) {
    if (!OF_RUN.isBound()
        || !OF_RUN.get().covers(breach.invariant(), String.valueOf(breach.getMessage()))) {
      return false;
    }
    Excuse excuse = OF_RUN.get();
    excuse.firstBreach = excuse.firstBreach == null ? breach : excuse.firstBreach;
    return true;
  }
}
