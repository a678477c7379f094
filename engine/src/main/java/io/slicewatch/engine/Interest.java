package io.slicewatch.engine;

/**
 * Which of one rule's steps the {@link GapHooks} want to see. Unless this is {@link #IDLE}, they
 * also get the rule's verdicts and advances, and every call comes in order of time. Nobody changes
 * the arrays.
 *
 * @param events by trigger, for {@link GapHooks#beforeEvent}
 * @param untraced by trigger and then by state plus one, for {@link GapHooks#untraced}
 * @param timers by state, for {@link GapHooks#beforeTimer}
 * @param byKey spares {@link GapHooks#beforeEvent} the events of bindings that it has nothing on
 * @param untouched spares the other two the steps of bindings that no gap bears on any more
 * @param expectsTimeouts whether an overflow is losing events that would end rows before their
 *     deadlines. This is only a hint
 */
public record Interest(
    boolean[] events,
    boolean[][] untraced,
    boolean[] timers,
    ByKey byKey,
    Untouched untouched,
    boolean expectsTimeouts) {
  /** Tells from a binding's hash, and as things are now, whether its event may matter. */
  public interface ByKey {
    ByKey ALL = (_, _) -> true;

    /** The hash is the low half of what {@link Binding#combine} gives for the event's keys. */
    boolean passes(int trigger, int hash);
  }

  /** Tells, as things are now, that a whole binding's step or deadline needs no mark or case. */
  public interface Untouched {
    Untouched NONE = (_, _) -> false;

    /** The time is that at which its row opened, or the step's if it has none. */
    boolean has(long openedNs, int hash);
  }

  /** One that spares no binding. */
  public Interest(
      boolean[] events, boolean[][] untraced, boolean[] timers, boolean expectsTimeouts) {
    this(events, untraced, timers, ByKey.ALL, Untouched.NONE, expectsTimeouts);
  }

  /** Nothing of the rule needs to be seen, and its verdicts go straight to the sink. */
  public static final Interest IDLE =
      new Interest(new boolean[0], new boolean[0][], new boolean[0], false);

  public boolean isIdle() {
    return events.length == 0;
  }

  public boolean inEvent(int trigger) {
    return trigger < events.length && events[trigger];
  }

  /** The state is that of the binding's own instance, or {@link StepState#ABSENT}. */
  public boolean inUntraced(int trigger, int state) {
    return trigger < untraced.length && untraced[trigger][state + 1];
  }

  /** The same for one binding. See {@link Untouched}. */
  public boolean inUntraced(int trigger, int state, long openedNs, int hash) {
    return inUntraced(trigger, state) && !untouched.has(openedNs, hash);
  }

  public boolean inTimer(int state) {
    return state < timers.length && timers[state];
  }
}
