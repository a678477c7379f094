package io.slicewatch.engine.races;

import io.slicewatch.engine.TimeText;

/** Words the reasons of suspects that hang on a race. */
final class Reasons {
  static final String SOME_RACE = "some of this slice's events and deadlines";

  private Reasons() {}

  /** Names a race between an event and another, or the {@link #deadline}. */
  static String race(SliceEvent event, String other) {
    return event.describe() + " at " + TimeText.format(event.timeNs()) + " and " + other;
  }

  static String deadline(SliceEvent event) {
    return race(event, "a deadline");
  }

  static String window(SliceEvent event) {
    return race(event, "the end of a time window");
  }

  static String reason(String race) {
    return "race: "
        + race
        + " are closer than their clocks can order, and another order may not break the rule."
        + " A causal tag proves which of two events came first.";
  }
}
