package io.slicewatch.engine.sieve;

import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.rings.RingStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The instances that a pass has opened, which are counted only when it ends, since steps may be
 * taken back. A <em>run</em> is some keys, by their heads, that each opened one for the same
 * members.
 */
final class OpenedLog {
  private static final int UNDONE = -1;

  private int[] heads = new int[256];
  private int headCount;
  private int undone;

  // By run.
  private @Nullable RuleFamily[] families = new RuleFamily[16];
  private long[] members = new long[16];
  private int[] ends = new int[16];
  private int runs;

  void add(RuleFamily family, long opened, int head) {
    if (opened != 0) {
      int at = addRun(family, opened, 1);
      heads[at] = head;
    }
  }

  void add(RuleFamily family, long opened, int[] keys, int count) {
    if (opened != 0) {
      int at = addRun(family, opened, count);
      System.arraycopy(keys, 0, heads, at, count);
    }
  }

  /** Returns where the run's heads go. */
  private int addRun(RuleFamily family, long opened, int count) {
    if (runs == ends.length) {
      families = Arrays.copyOf(families, 2 * runs);
      members = Arrays.copyOf(members, 2 * runs);
      ends = Arrays.copyOf(ends, 2 * runs);
    }
    if (headCount + count > heads.length) {
      heads = Arrays.copyOf(heads, 2 * (headCount + count));
    }
    headCount += count;
    families[runs] = family;
    members[runs] = opened;
    ends[runs++] = headCount;
    return headCount - count;
  }

  /** Returns a place to {@link #rewind} to. */
  int mark() {
    return runs;
  }

  void rewind(int mark) {
    runs = mark;
    headCount = mark == 0 ? 0 : ends[mark - 1];
  }

  /** Forgets what some keys have opened so far. */
  void undo(BitSet keys) {
    for (int i = 0; i < headCount; i++) {
      if (heads[i] != UNDONE && keys.get(heads[i])) {
        heads[i] = UNDONE;
        undone++;
      }
    }
  }

  /** Gives the rings the counts, and starts again. */
  void finish(RingStore rings) {
    for (int run = 0, from = 0; run < runs; from = ends[run++]) {
      int count = ends[run] - from;
      for (int i = from; undone > 0 && i < ends[run]; i++) {
        count -= heads[i] == UNDONE ? 1 : 0;
      }
      RuleFamily family = Objects.requireNonNull(families[run]);
      for (long rest = members[run]; rest != 0; rest &= rest - 1) {
        rings.reader().countOpened(family.rule(Long.numberOfTrailingZeros(rest)).index(), count);
      }
    }
    undone = 0;
    rewind(0);
  }

  long bytes() {
    return (long) Integer.BYTES * heads.length + 2L * Long.BYTES * ends.length;
  }
}
