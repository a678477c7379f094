package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** How the events of one route reach rows in one engine, worked out when the first one does. */
final class Plan {
  /** An index that a step is likely to need, and the fields whose keys make the hash. */
  record Lookup(HashIndex index, RowLayout layout, int[] fields) {}

  final Route route;
  final RuleRun run;

  /** The bound parameters, and the field that binds each. */
  final int[] parameters;

  final int[] fields;

  /** The kins of the levels that have more parameters than the route binds. */
  final Kin[] kins;

  final Lookup[] lookups;

  /** Whether an event can touch no row but the one with its own binding. */
  final boolean touchesOneRow;

  Plan(Route route, RuleRun run) {
    int mask = route.mask();
    List<Kin> below = new ArrayList<>();
    List<Lookup> needed = new ArrayList<>();
    for (Table table : run.tables) {
      if ((table.mask & ~mask) == 0) {
        needed.add(new Lookup(table.index, table.layout, fields(route, table.mask)));
      }
      for (Kin kin : table.kins) {
        if (kin.mask == mask) {
          below.add(kin);
        }
        // An event with more keys than a kin's needs its index only to add a row.
        if (kin.mask == mask || (table.mask == mask && mayAddRow(route))) {
          needed.add(new Lookup(kin.index, table.layout, fields(route, kin.mask)));
        }
      }
    }
    this.route = route;
    this.run = run;
    this.parameters = parameters(mask).toArray();
    this.fields = fields(route, mask);
    this.kins = below.toArray(new Kin[0]);
    this.lookups = needed.toArray(new Lookup[0]);
    this.touchesOneRow = run.tables.length == 1 && run.tables[0].kins.length == 0;
  }

  private static boolean mayAddRow(Route route) {
    return route.rule().levels().length > 1 || route.lines(0).length > 0;
  }

  private static int[] fields(Route route, int mask) {
    return parameters(mask).map(route::fieldOf).toArray();
  }

  private static IntStream parameters(int mask) {
    return IntStream.range(0, Integer.SIZE).filter(parameter -> (mask >>> parameter & 1) != 0);
  }
}
