package io.slicewatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a verdict's step stands among those of its binding. Within an instant, events come by the
 * names of their sources, their incarnations and then in each source's order, and a deadline comes
 * last.
 *
 * @param source null for a deadline
 * @param sequence null for a deadline, and in the verdicts of release 0.4.0
 */
public record StepOrder(long timeNs, @Nullable String source, Verdict.@Nullable Sequence sequence) {
  /** A verdict without evidence counts as the last of its instant. */
  public static StepOrder of(Verdict verdict) {
    String source =
        !verdict.evidence().isEmpty() && verdict.evidence().getLast() instanceof Evidence.Event last
            ? last.source()
            : null;
    return new StepOrder(verdict.timeNs(), source, verdict.sequence());
  }

  public boolean isBefore(StepOrder other) {
    if (timeNs != other.timeNs) {
      return timeNs < other.timeNs;
    } else if (source == null || other.source == null) {
      return source != null;
    } else if (source.equals(other.source)) {
      return sequence != null && other.sequence != null && sequence.isBefore(other.sequence);
    }
    return Arrays.compareUnsigned(source.getBytes(UTF_8), other.source.getBytes(UTF_8)) < 0;
  }
}
