package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.rings.EngineRows;
import io.slicewatch.engine.rings.RingInstance;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves instances between the engine's rows and the rings. Only rules with one level have rings.
 */
final class RingBridge implements EngineRows {
  private final RowEngine engine;
  private final RowStore store;
  private final Spiller spiller;
  private final BoundKeys keys = new BoundKeys();
  private final Row row = new Row();

  /** While rows that are idle are being added, their pages. */
  private @Nullable Set<Integer> idlePages;

  private int lastPage;

  RingBridge(RowEngine engine, RowStore store, Spiller spiller) {
    this.engine = engine;
    this.store = store;
    this.spiller = spiller;
  }

  @Override
  public boolean hasAny(int rule) {
    RuleRun run = engine.runIfStarted(rule);
    return run != null && run.tables[0].index.size() > 0;
  }

  @Override
  public HashIndex index(int rule, int mask) {
    Table table = engine.run(rule).tables[0];
    for (PartialIndex partial : table.partials) {
      if (partial.mask == mask) {
        return partial.index;
      }
    }
    return table.index;
  }

  @Override
  public boolean mayHave(int rule, int hash) {
    RuleRun run = engine.runIfStarted(rule);
    return run != null && run.tables[0].index.mayHave(hash);
  }

  @Override
  public boolean has(int rule, byte[] key, int at) {
    RuleRun run = engine.runIfStarted(rule);
    return run != null && find(run.tables[0], key, at) != RowStore.NONE;
  }

  private int find(Table table, byte[] key, int at) {
    keys.view(key, at, table.mask, table.run.program);
    return table.find(keys);
  }

  @Override
  public void fetch(int rule, int[] hashes, int count) {
    RuleRun run = engine.runIfStarted(rule);
    for (int i = 0; run != null && i < count; i++) {
      store.prefetch.add(run.tables[0].index, hashes[i], Prefetch.NO_ROW);
    }
    store.prefetch.fetchLookups();
  }

  @Override
  public void add(RingInstance instance) {
    Table table = engine.run(instance.rule).tables[0];
    if (table.movedPartial != null) {
      removeIfEnded(table, instance);
    }
    toRow(instance, table.run.rule, row);
    keys.view(instance.keyBytes, instance.keyAt, table.mask, table.run.program);
    int ref = table.append(keys, row, instance.variables);
    table.link(ref, keys);
    if (idlePages != null && RowStore.pageOf(ref) != lastPage) {
      lastPage = RowStore.pageOf(ref);
      idlePages.add(lastPage);
    }
  }

  /** The row of an earlier instance stays for a while if it ended as one of a group. */
  private void removeIfEnded(Table table, RingInstance instance) {
    int ref = find(table, instance.keyBytes, instance.keyAt);
    if (ref != RowStore.NONE) {
      remove(table, ref);
    }
  }

  /** Fills in a row's state and evidence. */
  static void toRow(RingInstance from, RuleVersion rule, Row into) {
    into.makeFresh();
    into.state = from.state;
    into.openedNs = from.opened.timeNs;
    into.openedCause = cause(from.opened, from.openedState);
    if (from.entered.timeNs != Row.NO_TIME) {
      into.enteredNs = from.entered.timeNs;
      into.enteredCause = cause(from.entered, from.enteredFrom);
      into.deadlineNs = rule.timer(from.state).fixedDeadlineNs(into.enteredNs);
    }
    if (from.changed.timeNs != Row.NO_TIME) {
      into.changedNs = from.changed.timeNs;
      into.changedCause = cause(from.changed, from.state);
    }
  }

  private static long cause(RingInstance.Stamp stamp, int state) {
    return ChangeCause.of(ChangeCause.origin(stamp.source, stamp.grade), stamp.trigger, state);
  }

  @Override
  public boolean read(int rule, byte[] key, int at, RingInstance into) {
    RuleRun run = engine.runIfStarted(rule);
    int ref = run == null ? RowStore.NONE : find(run.tables[0], key, at);
    if (run == null || ref == RowStore.NONE || engine.isInterrupted(rule)) {
      return false;
    }
    Table table = run.tables[0];
    table.read(store.address(ref), row);
    table.layout.readVariables(store.address(ref), into.variables);
    into.rule = rule;
    into.state = row.state;
    into.openedState = ChangeCause.state(row.openedCause);
    into.enteredFrom = ChangeCause.state(row.enteredCause);
    fill(into.opened, row.openedNs, row.openedCause);
    fill(into.entered, row.enteredNs, row.enteredCause);
    fill(into.changed, row.changedNs, row.changedCause);
    return row.state != Line.DONE && !row.overflowed;
  }

  private static void fill(RingInstance.Stamp stamp, long timeNs, long cause) {
    stamp.timeNs = timeNs;
    stamp.source = ChangeCause.source(cause);
    stamp.grade = ChangeCause.grade(cause);
    stamp.trigger = ChangeCause.trigger(cause);
  }

  @Override
  public void remove(int rule, byte[] key, int at) {
    Table table = engine.run(rule).tables[0];
    remove(table, find(table, key, at));
  }

  private void remove(Table table, int ref) {
    table.readHead(store.address(ref), row);
    table.remove(ref, store.address(ref), keys, row);
  }

  @Override
  public void addIdle(Runnable adding) {
    Set<Integer> pages = new LinkedHashSet<>();
    idlePages = pages;
    lastPage = 0;
    adding.run();
    idlePages = null;
    spiller.spillIfFull(pages);
  }
}
