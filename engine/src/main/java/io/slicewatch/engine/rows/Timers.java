package io.slicewatch.engine.rows;

import java.util.Arrays;

/** Finds the rows and groups whose deadlines have come, in order, and has them stepped. */
final class Timers {

  private final RowStore store;
  private final Stepper stepper;
  private final Spiller spiller;
  private final BoundKeys keys = new BoundKeys();
  private final Row row = new Row();
  private final Expiry expiry;
  private final Interruptions interruptions;
  private final WatchedRules watchedRules;

  Timers(
      RowStore store,
      Stepper stepper,
      Spiller spiller,
      Interruptions interruptions,
      WatchedRules watchedRules) {
    this.watchedRules = watchedRules;
    this.interruptions = interruptions;
    this.store = store;
    this.stepper = stepper;
    this.spiller = spiller;
    this.expiry = new Expiry(store);
  }

  /** Fires a rule's timers up to and including a time, or returns false if it is to stop first. */
  boolean fire(RuleRun run, long untilNs) {
    while (run.timers.firstDueNs() <= untilNs) {
      if (!reviewCases(run, run.timers.firstDueNs() - 1) || interruptions.isDue(run)) {
        return false;
      }
      switch (run.timers.first()) {
        case RowPage page -> fireRows(run, page, untilNs);
        case Group group -> stepper.fireGroup(group);
      }
    }
    return reviewCases(run, untilNs);
  }

  /** Reviews a rule's bindings in doubt up to a time, or returns false if it is to stop first. */
  boolean reviewCases(RuleRun run, long untilNs) {
    long before = run.reviews;
    boolean isDone =
        watchedRules.hooks.reviewBy(run.index, untilNs, () -> interruptions.mayReview(run));
    if (run.reviews != before) {
      watchedRules.ask(run.index);
    }
    return isDone;
  }

  /**
   * Fires a page's rows until another entry's turn comes. A row whose timer fires always leaves its
   * page, so the next one is the first that is still there.
   */
  private void fireRows(RuleRun run, RowPage page, long untilNs) {
    Table table = page.table;
    if (!page.sorted && page.order == null) {
      long earliestNs = earliestDeadlineNs(page);
      if (earliestNs > page.dueNs) {
        run.timers.schedule(page, earliestNs);
        return;
      }
    }
    if (page.sorted && table.partials.length == 0 && expiry.endRows(page, untilNs, stepper)) {
      spiller.relieve();
      return;
    }
    for (boolean more = true; more; ) {
      long base = store.pages.address(page.id);
      table.shelves.beforeTimer(page);
      int offset = page.sorted ? firstInPlace(page, base) : firstInOrder(page, base);
      long deadlineNs = table.layout.deadlineNs(base + offset);
      if (deadlineNs > untilNs || deadlineNs > run.timers.secondDueNs()) {
        run.timers.schedule(page, deadlineNs);
        return;
      }
      if (!page.warmed) {
        page.warmed = true;
        store.prefetch.fetchPage(page, base);
      }
      more = store.pages.count(page.id) > 1;
      int ref = RowStore.ref(page.id, offset);
      if (table.movedGroup(base + offset) != null) {
        table.evacuate(ref, keys, row);
      } else {
        stepper.fireRow(table, ref, deadlineNs);
      }
      spiller.relieve();
    }
  }

  /** Most unsorted pages come due for a row that has long ended, and need not be sorted yet. */
  private long earliestDeadlineNs(RowPage page) {
    RowLayout layout = page.table.layout;
    long base = store.pages.address(page.id);
    store.prefetch.fetchBlock(base);
    long earliestNs = Long.MAX_VALUE;
    for (long at = base; at < base + page.usedBytes; at += page.sizeOf(at)) {
      if (!RowLayout.isEnded(at)) {
        earliestNs = Math.min(earliestNs, layout.deadlineNs(at));
      }
    }
    return earliestNs;
  }

  private static int firstInPlace(RowPage page, long base) {
    while (RowLayout.isEnded(base + page.cursor)) {
      page.cursor += page.sizeOf(base + page.cursor);
    }
    return page.cursor;
  }

  private static int firstInOrder(RowPage page, long base) {
    short[] order = page.order;
    if (order == null) {
      order = sort(page, base);
      page.order = order;
      page.cursor = 0;
    }
    while (RowLayout.isEnded(base + order[page.cursor])) {
      page.cursor++;
    }
    return order[page.cursor];
  }

  /** An insertion sort, as a page has few rows. */
  private static short[] sort(RowPage page, long base) {
    RowLayout layout = page.table.layout;
    long[] deadlinesNs = new long[page.rows];
    short[] order = new short[page.rows];
    int count = 0;
    for (int offset = 0; offset < page.usedBytes; offset += page.sizeOf(base + offset)) {
      if (!RowLayout.isEnded(base + offset)) {
        long deadlineNs = layout.deadlineNs(base + offset);
        int place = count++;
        for (; place > 0 && deadlinesNs[place - 1] > deadlineNs; place--) {
          deadlinesNs[place] = deadlinesNs[place - 1];
          order[place] = order[place - 1];
        }
        deadlinesNs[place] = deadlineNs;
        order[place] = (short) offset;
      }
    }
    return Arrays.copyOf(order, count);
  }
}
