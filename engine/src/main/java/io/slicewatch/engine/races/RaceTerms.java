package io.slicewatch.engine.races;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.KeptBindings;
import io.slicewatch.engine.Sources;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells which of one rule's bindings the {@link RaceSearch} could pick, if it were shown them. */
public final class RaceTerms {
  private final RuleRaces races;

  /** Is good until the program changes. */
  public RaceTerms(Races all, int rule) {
    all.followProgram();
    this.races = all.ofRule(rule);
  }

  /** Whether even an event that races with nothing must be shown. */
  public boolean wantsEveryEvent() {
    return races.commutation().isSteeredByTime() || races.storedTimes().isNeeded();
  }

  /** The shortest time from a step to a deadline that it sets. */
  public long shortestTimerNs() {
    return races.shortestTimerNs();
  }

  /** The bindings that a race has left in doubt or is being replayed for, or null for none. */
  public @Nullable KeptBindings kept() {
    BusyParents busy = races.busy;
    return races.picked.size() + busy.size() == 0
        ? (races.raced.size() == 0 ? null : races.raced)
        : (mask, hash, orLarger) ->
            races.raced.mayHave(mask, hash, orLarger)
                || races.picked.mayHave(mask, hash, orLarger)
                || busy.parents.mayHave(mask, hash, false)
                || busy.marks.mayHave(mask, hash, orLarger);
  }

  /** The pairs whose order can matter, among the triggers of one row's events. */
  public List<int[]> rivals(int[] triggers) {
    return Arrays.stream(races.masks())
        .boxed()
        .flatMap(mask -> ChainKinds.contest(races, mask, triggers).pairs().stream())
        .toList();
  }

  /** Whether two triggers can start the same timer. See {@link TimerStarts}. */
  public boolean shareTimer(int trigger, int other) {
    int family = races.commutation().timerFamily(trigger);
    return family != Commutation.NO_TIMER && family == races.commutation().timerFamily(other);
  }

  /** Whether a source or a tag shows which of two events of a block came first. */
  public static boolean isProved(Sources sources, EventBlock block, int earlier, int later) {
    return SliceEvent.isProved(sources, block, earlier, later);
  }
}
