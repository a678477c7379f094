package io.slicewatch.traces.ruletest;

import io.slicewatch.rules.ast.Place;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One test, with its waits already turned into times.
 *
 * @param rules the rules that it runs
 */
public record Script(
    String name,
    Place place,
    List<Rule> rules,
    long startNs,
    long endNs,
    List<Event> events,
    List<Expectation> expectations) {

  /** An event, with its fields in the wire's encoding. A lost one has only its keys. */
  record Event(EventSchema type, long timeNs, boolean lost, byte[] fields) {}

  /**
   * A verdict that must be reached between two times, both included.
   *
   * @param message null if any will do
   */
  record Expectation(
      boolean violation,
      String rule,
      Map<String, String> binding,
      @Nullable String message,
      long fromNs,
      long untilNs,
      Place place) {}
}
