package io.slicewatch.cluster.shard;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.rows.AgeScan;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One copy's search for its {@link OldestInstances}, of all rules at once. */
final class OldestSearch implements AgeFilter, AutoCloseable {
  private final Engine engine;

  /** By rule and state, the earliest entry so far. */
  private final long[][] sinceNs;

  private final AgeScan scan;

  OldestSearch(Engine engine) {
    this.engine = engine;
    this.sinceNs = new long[engine.program().rules().size()][];
    for (RuleVersion rule : engine.program().rules()) {
      sinceNs[rule.index()] = new long[rule.mostStates()];
      Arrays.fill(sinceNs[rule.index()], Long.MAX_VALUE);
    }
    this.scan = engine.scanByAge(this);
  }

  /** Reads about so many more rows, and gives the ages once it has ended. */
  @Nullable Map<String, Map<String, Long>> proceed(int rows) {
    if (!scan.proceed(rows)) {
      return null;
    }
    Map<String, Map<String, Long>> agesNs = new TreeMap<>();
    for (RuleVersion rule : engine.program().rules()) {
      long cutNs = engine.cutNs(rule.index());
      for (int state = 0;
          wants(rule.index()) && cutNs < rule.untilNs() && state < rule.stateCount();
          state++) {
        long ageNs = cutNs - Math.min(cutNs, sinceNs[rule.index()][state]);
        agesNs
            .computeIfAbsent(rule.name(), _ -> new TreeMap<>())
            .merge(rule.stateName(state), ageNs, Math::max);
      }
    }
    return agesNs;
  }

  @Override
  public boolean wants(int rule) {
    return rule < sinceNs.length;
  }

  @Override
  public long earliestNs() {
    return NONE + 1;
  }

  @Override
  public long latestNs(int rule, int state) {
    return sinceNs[rule][state] - 1;
  }

  @Override
  public void offer(int rule, int state, long enteredNs, Binding binding) {
    sinceNs[rule][state] = enteredNs;
  }

  @Override
  public void close() {
    scan.close();
  }
}
