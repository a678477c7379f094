package io.slicewatch.cluster.verdicts;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.gaps.Withdrawer;
import io.slicewatch.rules.program.Program;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the bindings of stored batches lie. After a late gap every copy searches the same
 * stretch of the log for violations of its own range. With this, the stretch is decoded once, and
 * each copy is sent only the batches that reach into its range.
 */
final class BatchPositions {
  /** Past this many, batches are sent unsorted. It takes about 8 MiB. */
  private static final int MOST_STRETCHES = 1 << 16;

  /** A page goes on over fewer batches of other ranges, since each page costs a round trip. */
  private static final int MOST_PASSED_IN_A_PAGE = 16;

  /**
   * Offsets up to {@code end}, which hold one batch or none.
   *
   * @param positions takes in every violation and suspect there, or is null if there is none
   */
  private record Stretch(long end, int bytes, @Nullable PositionRange positions) {
    boolean reaches(PositionRange range) {
      return positions != null && positions.overlaps(range);
    }
  }

  /** By first offset. They do not overlap. */
  private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();

  private final Program program;

  BatchPositions(Program program) {
    this.program = program;
  }

  boolean isFor(Program other) {
    return program.equals(other);
  }

  /** The first offset from this one on that may hold something for a range. */
  long skip(long offset, PositionRange range) {
    long next = offset;
    for (Stretch here = at(next); here != null && !here.reaches(range); here = at(next)) {
      next = here.end;
    }
    return next;
  }

  /** How much is worth reading for a range, from an offset that is not to be skipped. */
  int bytesToRead(long offset, PositionRange range, int mostBytes) {
    long bytes = 0;
    long wantedBytes = 0;
    int passed = 0;
    for (Stretch here = at(offset); here != null && bytes < mostBytes; here = at(here.end)) {
      bytes += here.bytes;
      passed = here.reaches(range) ? 0 : passed + 1;
      wantedBytes = passed == 0 ? bytes : wantedBytes;
      if (passed == MOST_PASSED_IN_A_PAGE) {
        return (int) Math.min(wantedBytes, mostBytes);
      }
    }
    return mostBytes;
  }

  /** Takes all the batches from one offset up to another. */
  void learn(long from, long next, NavigableMap<Long, byte[]> batches) {
    for (long offset = from; offset < next && stretches.size() < MOST_STRETCHES; ) {
      Stretch stretch = at(offset);
      if (stretch == null) {
        long end = Math.min(next, Math.min(after(offset, batches), after(offset, stretches)));
        byte[] batch = batches.get(offset);
        stretch =
            batch == null
                ? new Stretch(end, 0, null)
                : new Stretch(end, batch.length, positionsOf(batch));
        stretches.put(offset, stretch);
      }
      offset = stretch.end;
    }
  }

  boolean mayReach(long offset, PositionRange range) {
    Stretch stretch = at(offset);
    return stretch == null || stretch.reaches(range);
  }

  private static long after(long offset, NavigableMap<Long, ?> byOffset) {
    Long next = byOffset.higherKey(offset);
    return next == null ? Long.MAX_VALUE : next;
  }

  private @Nullable Stretch at(long offset) {
    Map.Entry<Long, Stretch> before = stretches.floorEntry(offset);
    return before != null && offset < before.getValue().end ? before.getValue() : null;
  }

  private @Nullable PositionRange positionsOf(byte[] batch) {
    PositionRange all = null;
    for (VerdictBatch stored = new VerdictBatch(batch); stored.next(); ) {
      if (Withdrawer.reviewsLike(stored.model())) {
        PositionRange own = Withdrawer.positionsOf(program, stored.verdict());
        all = all == null ? own : all.span(own);
      }
    }
    return all;
  }
}
