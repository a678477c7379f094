package io.slicewatch.engine.rows;

import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.rings.RingReader;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts and samples rows by their pages, so that the cost is a small part of reading them. Pages
 * are taken by number, and not along their lists, so that the cache misses overlap.
 */
final class Census {
  private static final long[] AGES_NS =
      RuleStats.AGES.stream().mapToLong(age -> age.toNanos()).toArray();

  /** Ages come from the pages of about this many rows. */
  private static final int ROWS_READ_FOR_AGES = 50_000;

  private Census() {}

  /** Returns the figures of the rules that have started, by index. */
  static List<RuleStats> stats(List<RuleRun> runs, RowStore store, Program program, long[] cutsNs) {
    long[][] byAge = new long[cutsNs.length][];
    runs.forEach(run -> byAge[run.index] = new long[AGES_NS.length + 1]);
    int stride = 1 + (int) (store.liveRows / ROWS_READ_FOR_AGES);
    for (int id = store.pages.nextInUse(0); id >= 0; id = store.pages.nextInUse(id + stride)) {
      RowPage page = store.pageIfLive(id);
      if (page != null) {
        sample(page, page.table.run.index, byAge, cutsNs);
      }
    }
    @Nullable RuleStats[] byRule = new RuleStats[program.rules().size()];
    runs.forEach(run -> byRule[run.index] = stats(run, byAge[run.index], cutsNs[run.index]));
    for (int rule = 0; store.rings != null && rule < byRule.length; rule++) {
      RingReader rings = store.rings.reader();
      if (cutsNs[rule] < program.rule(rule).untilNs()
          && (rings.matches(rule) > 0 || rings.opened(rule) > 0 || rings.hasInstances(rule))) {
        byRule[rule] = withRings(byRule[rule], rings, program.rule(rule), cutsNs[rule]);
      }
    }
    return Arrays.stream(byRule).filter(Objects::nonNull).toList();
  }

  private static RuleStats withRings(
      @Nullable RuleStats ofRows, RingReader rings, RuleVersion rule, long nowNs) {
    long matches = rings.matches(rule.index()) + (ofRows == null ? 0 : ofRows.matches());
    long[] byState = ofRows == null ? new long[rule.stateCount()] : ofRows.byState();
    long[] byAge = ofRows == null ? new long[AGES_NS.length + 1] : ofRows.byAge();
    rings.count(
        rule.index(),
        (state, openedNs, instances) -> {
          byState[state] += instances;
          byAge[ageClass(openedNs, nowNs)] += instances;
        });
    return new RuleStats(
        rule.index(),
        matches,
        ofRows == null ? 0 : ofRows.steps(),
        byState,
        byAge,
        rings.opened(rule.index()) + (ofRows == null ? 0 : ofRows.opened()),
        ofRows == null ? 0 : ofRows.failed());
  }

  private static void sample(RowPage page, int rule, long[][] byAge, long[] cutsNs) {
    RowStore store = page.table.store;
    byAge[rule][ageClass(store.openedNs(page), cutsNs[rule])] += store.pages.count(page.id);
  }

  /** Scales a sample of ages to the exact count. What is left over is as old as the oldest page. */
  private static RuleStats stats(RuleRun run, long[] sampled, long nowNs) {
    long[] byState = run.countByState();
    long count = LongStream.of(byState).sum();
    double scale = (double) count / Math.max(1, LongStream.of(sampled).sum());
    long[] byAge = LongStream.of(sampled).map(rows -> (long) (rows * scale)).toArray();
    long oldestNs = nowNs;
    for (Table table : run.tables) {
      RowPage oldest = table.shelves.oldest();
      oldestNs = oldest == null ? oldestNs : Math.min(oldestNs, table.store.openedNs(oldest));
    }
    byAge[ageClass(oldestNs, nowNs)] += count - LongStream.of(byAge).sum();
    return new RuleStats(
        run.index,
        run.matches,
        run.earlierSteps + run.stepsInTurn,
        byState,
        byAge,
        run.opened,
        run.failed);
  }

  /** Returns the first positions of rows at even steps through the pages, in unsigned order. */
  static long[] sampleRows(RowStore store, int count) {
    RingReader rings = store.rings == null ? null : store.rings.reader();
    long rows = store.liveRows + (rings == null ? 0 : rings.count());
    long stride = Math.max(1, rows / Math.max(1, count));
    LongStream.Builder flipped = LongStream.builder();
    if (rings != null) {
      rings.sample(stride, position -> flipped.add(position ^ Long.MIN_VALUE));
    }
    BoundKeys keys = new BoundKeys();
    long rowsToSkip = stride / 2;
    for (int id = store.pages.nextInUse(0); id >= 0; id = store.pages.nextInUse(id + 1)) {
      int live = store.pages.count(id);
      for (; rowsToSkip < live; rowsToSkip += stride) {
        Table table = store.page(id).table;
        table.loadKeys(store.page(id).liveRow(store.pages.peek(id), (int) rowsToSkip), keys);
        flipped.add(table.firstPosition(keys) ^ Long.MIN_VALUE);
      }
      rowsToSkip -= live;
    }
    return flipped.build().sorted().map(position -> position ^ Long.MIN_VALUE).toArray();
  }

  private static int ageClass(long openedNs, long nowNs) {
    int ageClass = 0;
    while (ageClass < AGES_NS.length && nowNs > openedNs && nowNs - openedNs >= AGES_NS[ageClass]) {
      ageClass++;
    }
    return ageClass;
  }

  static long rows(RowStore store) {
    long ended = store.endedGroups.stream().mapToLong(group -> group.size).sum();
    long inRings = store.rings == null ? 0 : store.rings.reader().count();
    return store.liveRows - ended + inRings;
  }
}
