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

  /** For a step that failed, the variables that its rule shows, as the step found them. */
  Map<String, String> variables();

  Evidence withVariables(Map<String, String> shown);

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
      String traceId,
      Map<String, String> variables)
      implements Evidence {
    /** Makes one that shows no variables. */
    public Event(
        String event,
        String source,
        long timeNs,
        String from,
        String to,
        Map<String, String> fields,
        String traceId) {
      this(event, source, timeNs, from, to, fields, traceId, Map.of());
    }

    @Override
    public Event withVariables(Map<String, String> shown) {
      return shown.isEmpty()
          ? this
          : new Event(event, source, timeNs, from, to, fields, traceId, shown);
    }
  }

  /**
   * A deadline that passed.
   *
   * @param expected the events that the state was waiting for
   */
  record Deadline(
      long timeNs, String from, String to, List<String> expected, Map<String, String> variables)
      implements Evidence {
    /** Makes one that shows no variables. */
    public Deadline(long timeNs, String from, String to, List<String> expected) {
      this(timeNs, from, to, expected, Map.of());
    }

    @Override
    public Deadline withVariables(Map<String, String> shown) {
      return shown.isEmpty() ? this : new Deadline(timeNs, from, to, expected, shown);
    }
  }
}
