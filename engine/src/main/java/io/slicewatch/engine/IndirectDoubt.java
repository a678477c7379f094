package io.slicewatch.engine;

import io.slicewatch.rules.ast.Window;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The doubt about one failure that comes from the windows and look-ups that its step read.
 *
 * @param reason why it is only a suspect, whatever the gaps
 * @param events those that could have spared it, if a gap held any from {@code fromNs} on
 * @param fromNs the earliest time that bears on it through a window or a look-up
 * @param gaps those whose dismissal ends the reason
 * @param unknown the windows whose values its message must not state
 */
public record IndirectDoubt(
    @Nullable String reason,
    List<String> events,
    long fromNs,
    List<Verdict.Gap> gaps,
    List<Window> unknown) {
  public static final IndirectDoubt NONE =
      new IndirectDoubt(null, List.of(), Long.MAX_VALUE, List.of(), List.of());

  /** Joins this to the doubt from another cause. */
  public IndirectDoubt and(IndirectDoubt other) {
    return new IndirectDoubt(
        other.reason != null ? other.reason : reason,
        Stream.concat(events.stream(), other.events.stream()).toList(),
        Math.min(fromNs, other.fromNs),
        Stream.concat(gaps.stream(), other.gaps.stream()).distinct().toList(),
        Stream.concat(unknown.stream(), other.unknown.stream()).toList());
  }
}
