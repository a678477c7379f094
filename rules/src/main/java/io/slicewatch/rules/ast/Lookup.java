package io.slicewatch.rules.ast;

import io.slicewatch.wire.EventSchema.Field;
import java.util.Collection;
import java.util.List;

/**
 * Gives an event fields of its <em>match</em>: the latest earlier event of another type that has
 * the same keys, and is no older than a duration.
 *
 * @param event the type that gets the fields
 * @param origin the type that they come from
 * @param by keys that both types have, of their own or by earlier look-ups
 */
public record Lookup(
    String event, List<Taken> taken, String origin, List<String> by, long durationNs) {

  /**
   * One field that is looked up. An optional one is two, with its presence.
   *
   * @param from its name in the origin
   * @param as what the event has it as
   */
  public record Taken(String from, Field as) {}

  /** The same look-up, for only those of its fields that the event has under some names. */
  public Lookup takingOnly(Collection<String> names) {
    List<Taken> kept =
        taken.stream().filter(each -> names.contains(each.as.declaredName())).toList();
    return new Lookup(event, kept, origin, by, durationNs);
  }
}
