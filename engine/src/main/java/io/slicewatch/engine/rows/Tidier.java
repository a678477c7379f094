package io.slicewatch.engine.rows;

import java.util.List;
import java.util.function.IntConsumer;

/**
 * Gives memory back, a little at a time, between events. Nothing that it does changes an instance.
 *
 * <p>Most pages empty by themselves. The others keep a few long-lived rows among holes, and a hand
 * that goes round all pages evacuates them. Moving a row costs about as much as a step, so the hand
 * takes only pages that are three quarters holes, or half if holes are twice the rows overall or
 * the page gets new rows and so will never empty.
 */
final class Tidier {
  private final RowStore store;
  private final BoundKeys keys = new BoundKeys();
  private final Row row = new Row();
  private final IntStack refs = new IntStack();
  private final IntConsumer addRef = refs::push;
  private int pageHand;
  private int ruleHand;

  Tidier(RowStore store) {
    this.store = store;
  }

  /** Keeps pace with a number of steps, each of which may have left a hole or added to a group. */
  void afterSteps(int steps) {
    removeEndedGroups(2 * steps);
    if (store.holes > store.liveRows / 8 + 1024) {
      visitPages(1 + steps / 16);
    }
  }

  /** Does a bounded amount of every kind of tidying. */
  void afterAdvance(List<RuleRun> runs) {
    removeEndedGroups(1024);
    visitPages(32);
    for (int i = Math.min(8, runs.size()); i > 0; i--) {
      ruleHand = ruleHand + 1 < runs.size() ? ruleHand + 1 : 0;
      for (Table table : runs.get(ruleHand).tables) {
        table.tidy();
      }
    }
    if (store.slabs.trim()) {
      store.dropSparePages();
    }
  }

  private void removeEndedGroups(int rows) {
    for (int left = rows; left > 0 && !store.endedGroups.isEmpty(); left--) {
      Group group = store.endedGroups.getLast();
      if (group.family.partial.table.run.isInEvent()) {
        return;
      } else if (group.size > 0) {
        group.family.partial.table.evacuate(group.head, keys, row);
      } else {
        store.endedGroups.removeLast();
      }
    }
  }

  private void visitPages(int pages) {
    for (int left = pages; left > 0; left--) {
      pageHand = Math.max(0, store.pages.nextInUse(pageHand + 1));
      if (pageHand == 0) {
        return;
      }
      RowPage page = store.pageIfLive(pageHand);
      if (page == null || store.pages.isCold(pageHand) || page.table.run.isInEvent()) {
        continue;
      }
      boolean eager = store.holes > 2 * store.liveRows || page.table.shelves.isRefilled(pageHand);
      int holesPerRow = eager ? 1 : 3;
      if (store.pages.count(pageHand) * (holesPerRow + 1) <= page.rows
          && !page.table.shelves.isOpen(page)) {
        evacuate(page);
      } else {
        store.pages.settle(pageHand);
      }
    }
  }

  private void evacuate(RowPage page) {
    Table table = page.table;
    store.prefetch.fetchPage(page, store.pages.address(page.id));
    table.forEachRow(page, addRef);
    for (int i = 0; i < refs.size(); i++) {
      table.evacuate(refs.get(i), keys, row);
    }
    refs.clear();
  }
}
