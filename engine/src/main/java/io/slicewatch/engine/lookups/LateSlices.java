package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.rules.ast.Lookup;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the slices that a late event of a rule with look-ups would have changed, had it been on
 * time. Only their violations are withdrawn. Each is a binding without the keys that are not known,
 * so the empty one stands for all.
 */
final class LateSlices {
  static final List<Binding> ALL = List.of(Binding.EMPTY);

  private final List<LookupTable> tables;
  private final Function<String, JoinLayout> layoutOfEvent;

  /** Whether an event that gets fields is also looked up, so that a change may spread. */
  private final boolean hasChain;

  /** See {@link KeyOrigins#matchesAt}. */
  long graceSinceNs = Long.MIN_VALUE;

  LateSlices(List<LookupTable> tables, Function<String, JoinLayout> layoutOfEvent) {
    this.tables = tables;
    this.layoutOfEvent = layoutOfEvent;
    List<Lookup> lookups = tables.stream().map(table -> table.lookup).toList();
    List<String> origins = lookups.stream().map(Lookup::origin).toList();
    this.hasChain = lookups.stream().map(Lookup::event).anyMatch(origins::contains);
  }

  /** Call this while the tables have the event's block. */
  Collection<Binding> of(JoinedEvent late) {
    if (hasChain) {
      return ALL;
    }
    Set<Binding> slices = new LinkedHashSet<>();
    addOwn(late, slices);
    for (LookupTable table : tables) {
      if (table.isAnsweredBy(late)) {
        // The events that ask would have left the slices of their match for this one's.
        for (byte[][] match : table.matchesAt(late, table.originKeys, graceSinceNs)) {
          addAskers(table, late, match, _ -> true, slices);
        }
        byte[][] own = Cells.pick(late.cells, table.taken);
        addAskers(table, late, own, JoinLayout.BoundCells::writes, slices);
      }
    }
    return slices.contains(Binding.EMPTY) ? ALL : slices;
  }

  private void addOwn(JoinedEvent late, Set<Binding> slices) {
    byte[][] cells = late.cells.clone();
    for (LookupTable table : tables) {
      if (table.isAskedBy(late)) {
        List<byte[][]> matches =
            usesOwnKeys(late, table)
                ? table.matchesAt(late, table.askedKeys, graceSinceNs)
                : List.<byte[][]>of(Cells.allOf(Cells.UNKNOWN, table.given.length));
        Cells.put(
            matches.isEmpty()
                ? Cells.allOf(Cells.MISSING, table.given.length)
                : Cells.common(matches),
            cells,
            table.given);
      }
    }
    if (late.mayBeSeenWith(cells)) {
      add(late.layout, cells, JoinLayout.BoundCells::writes, slices);
    }
  }

  private static boolean usesOwnKeys(JoinedEvent event, LookupTable table) {
    return table.lookup.by().stream().allMatch(key -> event.layout.type.schema().indexOf(key) >= 0);
  }

  private void addAskers(
      LookupTable table,
      JoinedEvent origin,
      byte[][] match,
      Predicate<JoinLayout.BoundCells> triggers,
      Set<Binding> slices) {
    JoinLayout asker = layoutOfEvent.apply(table.lookup.event());
    byte[][] cells = Cells.allOf(Cells.UNKNOWN, asker.cellNames.size());
    Cells.put(Cells.pick(origin.cells, table.originKeys), cells, table.askedKeys);
    Cells.put(match, cells, table.given);
    add(asker, cells, triggers, slices);
  }

  private static void add(
      JoinLayout layout,
      byte[][] cells,
      Predicate<JoinLayout.BoundCells> triggers,
      Set<Binding> slices) {
    layout.triggers.stream().filter(triggers).forEach(each -> slices.add(each.binding(cells)));
  }
}
