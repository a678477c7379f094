package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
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

  /** See {@link KeyOrigins#matchesAt}. */
  long graceSinceNs = Long.MIN_VALUE;

  LateSlices(List<LookupTable> tables, Function<String, JoinLayout> layoutOfEvent) {
    this.tables = tables;
    this.layoutOfEvent = layoutOfEvent;
  }

  /** Call this while the tables have the event's block. */
  Collection<Binding> of(JoinedEvent late) {
    Set<Binding> slices = new LinkedHashSet<>();
    byte[][] cells = cellsInTime(late);
    if (late.mayBeSeenWith(cells)) {
      add(late.layout, cells, JoinLayout.BoundCells::writes, slices);
    }
    for (LookupTable table : tables) {
      if (table.isAnsweredBy(late.layout)) {
        // The events that ask would have left the slices of their match for this one's.
        for (byte[][] match : table.matchesAt(late, table.originKeys, graceSinceNs)) {
          addAskers(table, cells, match, _ -> true, slices);
        }
        byte[][] own = Cells.pick(cells, table.taken);
        addAskers(table, cells, own, JoinLayout.BoundCells::writes, slices);
      }
    }
    return slices.contains(Binding.EMPTY) ? ALL : slices;
  }

  /** The cells that a late event would have had at its own time. */
  private byte[][] cellsInTime(JoinedEvent late) {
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
    return cells;
  }

  private static boolean usesOwnKeys(JoinedEvent event, LookupTable table) {
    return table.lookup.by().stream().allMatch(key -> event.layout.type.schema().indexOf(key) >= 0);
  }

  /**
   * Adds the slices of the events that ask under an origin's keys, if they get some cells. In a
   * chain they pass those on to the events that look them up.
   */
  private void addAskers(
      LookupTable table,
      byte[][] origin,
      byte[][] match,
      Predicate<JoinLayout.BoundCells> triggers,
      Set<Binding> slices) {
    JoinLayout asker = layoutOfEvent.apply(table.lookup.event());
    byte[][] cells = Cells.allOf(Cells.UNKNOWN, asker.cellNames.size());
    Cells.put(Cells.pick(origin, table.originKeys), cells, table.askedKeys);
    Cells.put(match, cells, table.given);
    if (!Cells.anyIs(Cells.MISSING, cells, asker.lookedUp)) {
      add(asker, cells, triggers, slices);
    }
    for (LookupTable next : tables) {
      if (next.isAnsweredBy(asker) && next.hasLookedUpKeys()) {
        // An origin that changes its keys leaves those who ask to some earlier one.
        addAskers(next, cells, Cells.allOf(Cells.UNKNOWN, next.given.length), _ -> true, slices);
      } else if (next.isAnsweredBy(asker) && !asker.areOwn(next.taken)) {
        addAskers(next, cells, Cells.pick(cells, next.taken), triggers, slices);
      }
    }
  }

  private static void add(
      JoinLayout layout,
      byte[][] cells,
      Predicate<JoinLayout.BoundCells> triggers,
      Set<Binding> slices) {
    layout.triggers.stream().filter(triggers).forEach(each -> slices.add(each.binding(cells)));
  }
}
