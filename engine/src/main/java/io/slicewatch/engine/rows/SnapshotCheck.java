package io.slicewatch.engine.rows;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.rules.program.Program;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a snapshot as a restore would, and compares its instances with those that the engine had.
 * It keeps almost nothing and never touches that engine, so another thread may run it.
 *
 * <p>Bindings, states, variables and deadlines are compared, by their digests. Evidence, doubt,
 * races, windows and look-ups are only decoded.
 */
public final class SnapshotCheck implements AutoCloseable {
  private final long[] expected;
  private final long[] found;

  /** Has one position, so it decodes every entry and drops nearly all. */
  private final RowEngine engine;

  private final Restore restore;

  SnapshotCheck(RowEngine of, RowStore store, List<RuleRun> started) {
    Program program = of.program();
    PositionRange point = new PositionRange(of.range().first(), of.range().first());
    this.expected = new long[program.rules().size()];
    Arrays.setAll(expected, rule -> store.rings == null ? 0 : store.rings.reader().digest(rule));
    for (RuleRun run : started) {
      expected[run.index] += Arrays.stream(run.tables).mapToLong(table -> table.digest).sum();
    }
    this.found = new long[expected.length];
    this.engine = new RowEngine(program, point, of.sources(), _ -> {}, RowEngine.FAMILY_SIZE);
    this.restore = engine.tally(found);
  }

  /** Takes the next chunk, and throws if it cannot be restored. */
  public void add(byte[] chunk) {
    restore.add(chunk);
  }

  /** Throws {@link IllegalArgumentException} unless the chunks had just the engine's instances. */
  public void finish() {
    restore.finish();
    int rule = Arrays.mismatch(expected, found);
    if (rule >= 0) {
      throw new IllegalArgumentException(
          "a snapshot has other instances of rule %s than its engine had"
              .formatted(engine.program().rule(rule).name()));
    }
  }

  @Override
  public void close() {
    engine.close();
  }
}
