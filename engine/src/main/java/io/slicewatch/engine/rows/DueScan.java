package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.DueInstance;
import io.slicewatch.engine.ErrorGrade;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows the instances with deadlines in a stretch of time, with no allocation for each. */
final class DueScan implements DueInstance {
  /** A page that came due for a row that has ended, and its earliest deadline. */
  private record Postponed(RowPage page, long dueNs) {}

  private final List<Postponed> postponed = new ArrayList<>();
  private final RowStore store;
  private final BoundKeys keys = new BoundKeys();
  private final Row row = new Row();
  private int mask;

  DueScan(RowStore store) {
    this.store = store;
  }

  /** Visits a rule's instances with deadlines in (afterNs, untilNs], in no fixed order. */
  void scan(@Nullable RuleRun run, long afterNs, long untilNs, Consumer<DueInstance> visitor) {
    if (run == null) {
      return;
    }
    run.timers.forEachDue(
        untilNs,
        due -> {
          switch (due) {
            case RowPage page -> scan(page, afterNs, untilNs, visitor);
            case Group group when group.dueNs <= afterNs -> {}
            case Group group -> {
              PartialIndex partial = group.family.partial;
              partial.forEachFrom(
                  group.head, ref -> show(partial.table, store.address(ref), visitor));
            }
          }
        });
    postponed.forEach(each -> run.timers.schedule(each.page, each.dueNs));
    postponed.clear();
  }

  private void scan(RowPage page, long afterNs, long untilNs, Consumer<DueInstance> visitor) {
    Table table = page.table;
    RowLayout layout = table.layout;
    long base = store.pages.address(page.id);
    short[] order = page.order;
    boolean isInOrder = page.sorted || order != null;
    int end = order == null ? page.usedBytes : order.length;
    long earliestNs = Long.MAX_VALUE;
    store.prefetch.fetchBlock(base);
    for (int at = isInOrder ? page.cursor : 0; at < end; ) {
      long address = base + (order == null ? at : order[at]);
      at += order == null ? page.sizeOf(address) : 1;
      if (RowLayout.isEnded(address)) {
        continue;
      }
      long deadlineNs = layout.deadlineNs(address);
      earliestNs = Math.min(earliestNs, deadlineNs);
      if (deadlineNs > untilNs) {
        if (isInOrder) {
          return;
        }
      } else if (deadlineNs > afterNs && table.movedGroup(address) == null) {
        show(table, address, visitor);
      }
    }
    if (!isInOrder && earliestNs > page.dueNs) {
      postponed.add(new Postponed(page, earliestNs));
    }
  }

  private void show(Table table, long address, Consumer<DueInstance> visitor) {
    table.readHead(address, row);
    table.loadKeys(address, keys);
    mask = table.mask;
    visitor.accept(this);
  }

  @Override
  public long deadlineNs() {
    return row.deadlineNs;
  }

  @Override
  public int errorNs() {
    return ErrorGrade.errorNs(ChangeCause.grade(row.enteredCause));
  }

  @Override
  public int mask() {
    return mask;
  }

  @Override
  public int hash(int part) {
    return keys.hash(part);
  }

  @Override
  public Binding binding() {
    return keys.toBinding(mask);
  }
}
