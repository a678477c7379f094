package io.slicewatch.engine;

import java.util.List;
import java.util.Map;

/** One entry in the story of a verdict or an instance, which is told oldest first. */
public sealed interface Evidence {
  long timeNs();

  /** The state in which the instance met this. Empty if it is not known. */
  String from();

  /** The state in which this left the instance, or {@code done}. Empty if it is not known. */
  String to();

  /**
   * An event that moved the instance.
   *
   * @param fields its fields as text, in declaration order. Rows do not keep fields, so only the
   *     event that caused the verdict has them
   * @param traceId its W3C trace ID in hex, or empty
   */
  record Event(
      String event,
      String source,
      long timeNs,
      String from,
      String to,
      Map<String, String> fields,
      String traceId)
      implements Evidence {}

  /**
   * A deadline that passed.
   *
   * @param expected the events that the state was waiting for
   */
  record Deadline(long timeNs, String from, String to, List<String> expected) implements Evidence {}
}
