package io.slicewatch.engine;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The doubt about one failure that comes from the windows and look-ups that its step read.
 *
 * @param reason why it is only a suspect, whatever the gaps
 * @param events those that could have spared it, if a gap held any from {@code fromNs} on
 * @param fromNs the earliest time that bears on it through a window or a look-up
 */
public record IndirectDoubt(@Nullable String reason, List<String> events, long fromNs) {
  public static final IndirectDoubt NONE = new IndirectDoubt(null, List.of(), Long.MAX_VALUE);

  /** Joins this to the doubt from another cause. */
  public IndirectDoubt and(IndirectDoubt other) {
    return new IndirectDoubt(
        other.reason != null ? other.reason : reason,
        Stream.concat(events.stream(), other.events.stream()).toList(),
        Math.min(fromNs, other.fromNs));
  }
}
