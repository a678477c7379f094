package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.List;

/** What one engine holds for one rule version. It is made when the first event matches. */
final class RuleRun {
  /** How one trigger reaches rows, and the indexes that it is likely to need on the way. */
  static final class Reach {
    /** The kins of the levels that have more parameters than the trigger binds. */
    final Kin[] kins;

    final HashIndex[] indexes;

    /** For each index, the parameters whose keys make its hash. */
    final int[] masks;

    /** For each index, the table whose rows it names. */
    final Table[] tables;

    private record Lookup(HashIndex index, int mask, Table table) {}

    private Reach(Table[] tables, int mask) {
      List<Kin> below = new ArrayList<>();
      List<Lookup> lookups = new ArrayList<>();
      for (Table table : tables) {
        lookups.add(new Lookup(table.index, table.mask, table));
        for (Kin kin : table.kins) {
          lookups.add(new Lookup(kin.index, kin.mask, table));
          if (kin.mask == mask) {
            below.add(kin);
          }
        }
      }
      lookups.removeIf(lookup -> (lookup.mask() & ~mask) != 0);
      this.kins = below.toArray(new Kin[0]);
      this.indexes = lookups.stream().map(Lookup::index).toArray(HashIndex[]::new);
      this.masks = lookups.stream().mapToInt(Lookup::mask).toArray();
      this.tables = lookups.stream().map(Lookup::table).toArray(Table[]::new);
}
  }

  final int index;
  final DueQueue timers = new DueQueue();

  /** By level, smallest first. */
  final Table[] tables;

  final Reach[] reachByTrigger;
  Program program;
  RuleVersion rule;
  long matches;

  RuleRun(Program program, int index, RowStore store, int familySize) {
    this.index = index;
    this.program = program;
    this.rule = program.rule(index);
    this.tables = new Table[rule.levels().length];
    for (int level = 0; level < tables.length; level++) {
      tables[level] = new Table(this, level, store, familySize);
    }
    this.reachByTrigger = new Reach[rule.rule().triggers().size()];
    for (int trigger = 0; trigger < reachByTrigger.length; trigger++) {
      reachByTrigger[trigger] = new Reach(tables, rule.route(trigger).mask());
    }
  }

  void setProgram(Program newProgram) {
    program = newProgram;
    rule = newProgram.rule(index);
  }

  long[] countByState() {
    long[] counts = new long[rule.stateCount()];
    for (Table table : tables) {
      for (int state = 0; state < counts.length; state++) {
        counts[state] += table.countByState[state];
      }
    }
    return counts;
  }

  long digest() {
    long digest = 0;
    for (Table table : tables) {
      digest = digest * 31 + table.digest;
    }
    return digest;
  }
}
