package io.slicewatch.engine.races;

import io.slicewatch.rules.program.Variables;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how far the sums of a long slice can move its totals, so that a failure which is far from
 * a limit, or from an overflow, need not be weighed against each racer. That changes no ruling.
 */
final class Spreads {
  private final ScenarioSteps steps;
  private final Margins margins;
  private final Variables declared;

  /**
   * By variable, the sizes of the amounts before each index added up, or null if that overflows.
   */
  private long @Nullable [][] sizesBefore;

  private int state = -1;

  /** No event overflows on totals within twice the whole spread of these, if there are any. */
  private long @Nullable [] safeTotals;

  private boolean hasTriedTotals;

  Spreads(ScenarioSteps steps, Margins margins) {
    this.steps = steps;
    this.margins = margins;
    this.declared = steps.rule.variables();
  }

  /**
   * How far the sums between two indexes can move each variable either way, with some slack, or
   * null if that is not known.
   */
  @Nullable Box of(int from, int to, InstanceState met, long[] slack) {
    if (met.state() != state) {
      state = met.state();
      sizesBefore = addUp(met);
      safeTotals = null;
      hasTriedTotals = false;
    }
    long[][] sizes = sizesBefore;
    if (sizes == null) {
      return null;
    }
    long[] high = new long[declared.count()];
    Arrays.setAll(high, v -> sizes[v][to] - sizes[v][from] + slack[v]);
    return new Box(Arrays.stream(high).map(size -> -size).toArray(), high);
  }

  private long @Nullable [][] addUp(InstanceState met) {
    int count = margins.slice.size();
    long[][] sizes = new long[declared.count()][count + 1];
    try {
      for (int i = 0; i < count; i++) {
        long[] amounts =
            margins.addsSomething(i, met) ? margins.amounts(i, met) : new long[sizes.length];
        for (int v = 0; v < sizes.length; v++) {
          sizes[v][i + 1] = Math.addExact(sizes[v][i], Math.absExact(amounts[v]));
        }
      }
    } catch (ArithmeticException overflow) {
      return null;
    }
    return Arrays.stream(sizes).allMatch(each -> each[count] < 1L << 60)
            && sizes.length <= Margins.MOST_TOTALS
        ? sizes
        : null;
  }

  /** Whether no event of the slice overflows on an instance, after any of the sums. */
  boolean areFarFromOverflow(InstanceState met) {
    int count = margins.slice.size();
    Box spread = of(0, count, met, new long[declared.count()]);
    if (spread == null
        || met.variables() == null
        || IntStream.range(0, declared.count()).anyMatch(declared::isText)) {
      return false;
    }
    long[] totals = margins.totals(met);
    if (!hasTriedTotals) {
      hasTriedTotals = true;
      Box twice = of(0, count, met, spread.high());
      safeTotals =
          twice != null && margins.slice.stream().allMatch(event -> fits(event, met, twice))
              ? totals
              : null;
    }
    long[] safe = safeTotals;
    return safe != null
        && IntStream.range(0, safe.length)
            .allMatch(v ->
                totals[v] >= safe[v] - spread.high()[v] && totals[v] <= safe[v] + spread.high()[v]);
  }

  private boolean fits(SliceEvent event, InstanceState met, Box box) {
    try {
      return event.isLost()
          || (!FarSums.mayAddPlaces(event, met.state())
              && !margins.atAnyCorner(event, met, new long[0], box, _ -> steps.frame.overflowed()));
    } catch (ArithmeticException overflow) {
      return false;
    }
  }
}
