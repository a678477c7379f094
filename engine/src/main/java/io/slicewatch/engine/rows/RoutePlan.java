package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the events of one route reach rows in one engine, worked out when the first one does. */
final class RoutePlan {
  /**
   * Another index that a step is likely to need.
   *
   * @param shapeMask the part of the layout's {@link Prefetch#shape} that is to be fetched
   * @param cell that of the binding to look up
   */
  record Lookup(
      HashIndex index, RowLayout layout, int shapeMask, int cell, @Nullable Lookup next) {}

  private static final int WHOLE_ROW = Prefetch.withoutLinks(-1);

  final Route route;
  final RuleRun run;
  final @Nullable Line[] firstLines;
  final int trigger;

  final int mask;

  /** The table of the event's own binding, if that is at a level. */
  final @Nullable Table table;

  /**
   * The partial indexes of the levels that have more parameters than the route binds, if there are
   * any.
   */
  final PartialIndex @Nullable [] partials;

  final @Nullable Lookup lookups;

  /**
   * For each partial index of {@link #table}, the cell of the part of the binding that it goes by.
   */
  final int[] partialCells;

  /** Whether an event can step or copy no row but the one with its own binding. */
  final boolean touchesOneRow;

  /** The same table again, if {@link PlainSteps} may take the steps. */
  final @Nullable Table plainTable;

  RoutePlan(Route route, TypePlan type, RuleRun run) {
    this.route = route;
    this.run = run;
    this.firstLines = route.firstLines();
    this.trigger = route.trigger();
    this.mask = route.mask();
    this.table = route.isLevel() ? run.tables[route.level()] : null;
    boolean mayAddRow = route.level() > 0 || firstLines[0] != null;
    List<PartialIndex> below = new ArrayList<>();
    Lookup needed = null;
    for (Table each : run.tables) {
      if (each.mask != mask && (each.mask & ~mask) == 0) {
        needed =
            new Lookup(
                each.index, each.layout, WHOLE_ROW, type.bindingCell(route, each.mask), needed);
      }
      for (PartialIndex partial : each.partials) {
        if (partial.mask == mask) {
          below.add(partial);
        }
        if (partial.mask == mask || each.mask == mask) {
          int shapeMask = partial.mask == mask || mayAddRow ? WHOLE_ROW : Prefetch.NO_ROW;
          needed =
              new Lookup(
                  partial.index,
                  each.layout,
                  shapeMask,
                  type.bindingCell(route, partial.mask),
                  needed);
        }
      }
    }
    this.partials = below.isEmpty() ? null : below.toArray(new PartialIndex[0]);
    this.lookups = needed;
    this.partialCells =
        Arrays.stream(table == null ? new PartialIndex[0] : table.partials)
            .mapToInt(partial -> type.bindingCell(route, partial.mask))
            .toArray();
    this.touchesOneRow = route.level() == 0 && below.isEmpty();
    this.plainTable =
        partials == null
                && table != null
                && table.layout.isPlain()
                && !route.hasWindows()
                && !(route.rule().hasLookups() && route.rule().variables().count() > 0)
            ? table
            : null;
  }
}
