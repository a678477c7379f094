package io.slicewatch.engine.windows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a rule's windows leave open about one failure.
 *
 * @param reason why it is only a suspect, whatever the gaps
 * @param events those that could have spared it, if a gap held any from {@code fromNs} on
 * @param fromNs the earliest time that bears on it through a window
 */
public record WindowDoubt(@Nullable String reason, List<String> events, long fromNs) {
  static final String UNSETTLED =
      "window: error bounds or dropped events leave open which events a window held, and the rule may not be broken by all that it could have";
}
