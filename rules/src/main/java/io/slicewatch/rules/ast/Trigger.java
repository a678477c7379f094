package io.slicewatch.rules.ast;

import java.util.Map;

/**
 * One way in which an event type reaches a rule.
 *
 * <p>Usually a field binds the parameter of its own name, and an event has one trigger in a rule.
 * With {@code transfer(account = from)} and {@code transfer(account = to)} it has two. Each then
 * acts as an event of its own, one straight after another in the order of {@link Rule#triggers()}.
 *
 * @param event the event type's name
 * @param fieldByParameter for each parameter that the event binds, the key field that binds it
 */
public record Trigger(String event, Map<String, String> fieldByParameter) {
  /** Copies the map. */
  public Trigger {
    fieldByParameter = Map.copyOf(fieldByParameter);
  }
}
