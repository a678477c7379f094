package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the events of one route reach rows in one engine, worked out when the first one does. */
final class Plan {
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

  /** The kins of the levels that have more parameters than the route binds, if there are any. */
  final Kin @Nullable [] kins;

  final @Nullable Lookup lookups;

  /** For each kin of {@link #table}, the cell of the part of the binding that it goes by. */
  final int[] kinCells;

  /** Whether an event can step or copy no row but the one with its own binding. */
  final boolean touchesOneRow;

  /** The same table again, if {@link PlainSteps} may take the steps. */
  final @Nullable Table plainTable;

  Plan(Route route, TypePlan type, RuleRun run) {
    this.route = route;
    this.run = run;
    this.firstLines = route.firstLines();
    this.trigger = route.trigger();
    this.mask = route.mask();
    this.table = route.isLevel() ? run.tables[route.level()] : null;
    boolean mayAddRow = route.level() > 0 || firstLines[0] != null;
    List<Kin> below = new ArrayList<>();
    Lookup needed = null;
    for (Table each : run.tables) {
      if (each.mask != mask && (each.mask & ~mask) == 0) {
        needed =
            new Lookup(
                each.index, each.layout, WHOLE_ROW, type.bindingCell(route, each.mask), needed);
      }
      for (Kin kin : each.kins) {
        if (kin.mask == mask) {
          below.add(kin);
        }
        if (kin.mask == mask || each.mask == mask) {
          int shapeMask = kin.mask == mask || mayAddRow ? WHOLE_ROW : Prefetch.NO_ROW;
          needed =
              new Lookup(
                  kin.index, each.layout, shapeMask, type.bindingCell(route, kin.mask), needed);
        }
      }
    }
    this.kins = below.isEmpty() ? null : below.toArray(new Kin[0]);
    this.lookups = needed;
    this.kinCells =
        Arrays.stream(table == null ? new Kin[0] : table.kins)
            .mapToInt(kin -> type.bindingCell(route, kin.mask))
            .toArray();
    this.touchesOneRow = route.level() == 0 && below.isEmpty();
    this.plainTable =
        kins == null && table != null && table.layout.isPlain() && !route.hasWindows()
            ? table
            : null;
  }
}
