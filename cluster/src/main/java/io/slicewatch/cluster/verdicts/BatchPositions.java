package io.slicewatch.cluster.verdicts;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.gaps.Withdrawer;
import io.slicewatch.rules.program.Program;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the bindings of stored batches lie. After a late gap every copy searches the same
 * stretch of the log for violations of its own range. With this, the stretch is decoded once, and
 * each copy is sent only the batches that it may withdraw from.
 */
final class BatchPositions {
  /** Past this many, batches are sent unsorted. It takes about 13 MiB. */
  private static final int MOST_STRETCHES = 1 << 16;

  /** A page goes on over fewer batches of other ranges, since each page costs a round trip. */
  private static final int MOST_PASSED_IN_A_PAGE = 16;

  /**
   * Offsets up to {@code end}, which hold one batch or none.
   *
   * @param positions takes in every violation and suspect there, or is null if there is none
   */
  private record Stretch(
      long end, int bytes, @Nullable PositionRange positions, String rule, long lastNs) {
    boolean reaches(Wanted wanted) {
      return positions != null
          && positions.overlaps(wanted.range)
          && wanted.rules.test(rule)
          && lastNs >= wanted.sinceNs;
    }
  }

  /** The violations and suspects that one search is for. */
  record Wanted(PositionRange range, Predicate<String> rules, long sinceNs) {}

  /** By first offset. They do not overlap. */
  private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();

  private final Program program;

  BatchPositions(Program program) {
    this.program = program;
  }

  boolean isFor(Program other) {
    return program.equals(other);
  }

  /** The first offset from this one on that may hold something that is wanted. */
  long skip(long offset, Wanted wanted) {
    long next = offset;
    for (Stretch here = at(next); here != null && !here.reaches(wanted); here = at(next)) {
      next = here.end;
    }
    return next;
  }

  /** How much is worth reading, from an offset that is not to be skipped. */
  int bytesToRead(long offset, Wanted wanted, int mostBytes) {
    long bytes = 0;
    long wantedBytes = 0;
    int passed = 0;
    for (Stretch here = at(offset); here != null && bytes < mostBytes; here = at(here.end)) {
      bytes += here.bytes;
      passed = here.reaches(wanted) ? 0 : passed + 1;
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
        stretch = batch == null ? new Stretch(end, 0, null, "", 0) : stretchOf(batch, end);
        stretches.put(offset, stretch);
      }
      offset = stretch.end;
    }
  }

  boolean mayReach(long offset, Wanted wanted) {
    Stretch stretch = at(offset);
    return stretch == null || stretch.reaches(wanted);
  }

  private static long after(long offset, NavigableMap<Long, ?> byOffset) {
    Long next = byOffset.higherKey(offset);
    return next == null ? Long.MAX_VALUE : next;
  }

  private @Nullable Stretch at(long offset) {
    Map.Entry<Long, Stretch> before = stretches.floorEntry(offset);
    return before != null && offset < before.getValue().end ? before.getValue() : null;
  }

  private Stretch stretchOf(byte[] batch, long end) {
    PositionRange all = null;
    long lastNs = Long.MIN_VALUE;
    for (VerdictBatch stored = new VerdictBatch(batch); stored.next(); ) {
      if (Withdrawer.reviewsLike(stored.model())) {
        PositionRange own = Withdrawer.positionsOf(program, stored.verdict());
        all = all == null ? own : all.span(own);
        lastNs = Math.max(lastNs, stored.timeNs());
      }
    }
    return new Stretch(end, batch.length, all, VerdictBatch.ruleOf(batch), lastNs);
  }
}
