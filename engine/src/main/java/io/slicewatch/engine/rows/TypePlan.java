package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Precomputed for one event type: where its {@link DecodedEvents} hold each binding, and the quick
 * tests that pick the routes which an event takes.
 */
final class TypePlan {
  /** One route, with what it takes to turn an event away laid out flat. */
  static final class Gate {
    static final long NO_PLAN = -1;

    final Route route;
    final int rule;

    /** The cell of the key whose hash gives the top half of the position, or 0 if none does. */
    final int leadingCell;

    @Nullable Gate next;

    /** The next gate with another leading key. */
    @Nullable Gate nextKey;

    /** What {@link Matches#add} takes, once an event has passed. */
    long plan = NO_PLAN;

    /** Whether the route binds several keys, or none. */
    final boolean joins;

    private final long fromNs;
    private final long untilNs;

    Gate(Route route) {
      int[] leading = route.leadingFields();
      this.route = route;
      this.rule = route.rule().index();
      this.joins = Integer.bitCount(route.mask()) != 1;
      this.fromNs = route.fromNs();
      this.untilNs = route.untilNs();
      this.leadingCell = leading.length == 0 ? 0 : DecodedEvents.cellOf(leading[0]);
    }

    boolean isOpen(long timeNs) {
      return timeNs >= fromNs && timeNs < untilNs;
    }
  }

  /** A binding of several keys, which has cells of its own. */
  static final class Joined {
    final int[] keyCells;
    final int cell;

    /** Whether the keys follow one another in the event. */
    final boolean isInPlace;

    final @Nullable Joined next;

    Joined(int[] keyCells, int cell, @Nullable Joined next) {
      this.keyCells = keyCells;
      this.cell = cell;
      this.isInPlace =
          keyCells.length > 0
              && IntStream.range(0, keyCells.length)
                  .allMatch(i -> keyCells[i] == keyCells[0] + i * RoutedType.FIELD_CELLS);
      this.next = next;
    }
  }

  final RoutedType type;

  /** Gates with the same leading key are together, so that one test of it turns all away. */
  final @Nullable Gate first;

  /** The size of a record, and the bindings in it. */
  int cells;

  @Nullable Joined joined;

  TypePlan(RoutedType type) {
    this.type = type;
    this.cells = DecodedEvents.FIELDS + type.usedCells();
    for (Route route : type.stepRoutes()) {
      for (Route inner : route.rule().routes()) {
        if ((inner.mask() & ~route.mask()) == 0) {
          bindingCell(route, inner.mask());
        }
      }
    }
    Gate[] gates = Arrays.stream(type.stepRoutes()).map(Gate::new).toArray(Gate[]::new);
    // One rule's routes must stay in their order.
    if (Arrays.stream(gates).mapToInt(gate -> gate.rule).distinct().count() == gates.length) {
      Arrays.sort(gates, Comparator.comparingInt(gate -> gate.leadingCell));
    }
    for (int i = gates.length - 2; i >= 0; i--) {
      Gate next = gates[i + 1];
      gates[i].next = next;
      gates[i].nextKey = next.leadingCell == gates[i].leadingCell ? next.nextKey : next;
    }
    this.first = gates.length == 0 ? null : gates[0];
  }

  /** Returns the cell of what a route binds to the parameters of one of its rule's events. */
  int bindingCell(Route route, int mask) {
    int[] wanted = keyCells(route, mask);
    if (wanted.length == 1) {
      return wanted[0];
    }
    for (Joined known = joined; known != null; known = known.next) {
      if (Arrays.equals(known.keyCells, wanted)) {
        return known.cell;
      }
    }
    joined = new Joined(wanted, cells, joined);
    cells += BoundKeys.KEY_HASHES + wanted.length;
    return joined.cell;
  }

  private static int[] keyCells(Route route, int mask) {
    return IntStream.range(0, Integer.SIZE)
        .filter(parameter -> (mask >>> parameter & 1) != 0)
        .map(parameter -> DecodedEvents.cellOf(route.fieldOf(parameter)))
        .toArray();
  }
}
