package io.slicewatch.reference;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * A verdict reduced to what the language defines, so that any two checkers can be compared.
 *
 * @param isViolation false for an inconclusive verdict
 * @param message the text of the {@code fail}; always empty for an inconclusive verdict
 */
public record Finding(
    boolean isViolation, String rule, Map<String, String> binding, long timeNs, String message)
    implements Comparable<Finding> {
  private static final Comparator<Finding> ORDER =
      Comparator.comparingLong(Finding::timeNs).thenComparing(Finding::toString);

  public Finding {
    binding = Collections.unmodifiableMap(new TreeMap<>(binding));
    message = isViolation ? message : "";
  }

  @Override
  public int compareTo(Finding other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "%s%s at %d: %s"
        .formatted(rule, binding, timeNs, isViolation ? '"' + message + '"' : "inconclusive");
  }
}
