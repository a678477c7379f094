package io.slicewatch.engine.gaps;

import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gaps that a shard has joined, to bound what it keeps. Such a gap's ID is made from those of all
 * its parts, so one ID never stands for different gaps. It ends when that ID is dismissed, or each
 * of its parts.
 */
final class Joined {
  private Joined() {}

  static long id(long first, long second) {
    return (first * 0x9E37_79B9_7F4A_7C15L + second) | 1;
  }

  /** Whether a gap is the one with this ID, or has it as a part. */
  static boolean has(Stretch gap, long gapId) {
    return gap.gapId() == gapId || gap.parts().contains(gapId);
  }

  /**
   * Returns the parts of two gaps together. At the limit, the first gap becomes one part, which
   * only its own ID dismisses.
   */
  static List<Long> parts(Stretch first, Stretch second, int limit) {
    List<Long> parts = new ArrayList<>(partsOf(first));
    parts.addAll(partsOf(second));
    return parts.size() <= limit ? List.copyOf(parts) : List.of(first.gapId(), second.gapId());
  }

  static List<Long> partsOf(Stretch gap) {
    return gap.parts().isEmpty() ? List.of(gap.gapId()) : gap.parts();
  }

  /**
   * Returns what a dismissal leaves of a gap, or null. An ID that the gap had before it grew covers
   * the parts that it had then.
   */
  static @Nullable Stretch without(Stretch gap, Predicate<Stretch> covered) {
    if (covered.test(gap)) {
      return null;
    }
    List<Long> left = new ArrayList<>();
    Long idSoFar = null;
    for (long part : gap.parts()) {
      idSoFar = idSoFar == null ? part : id(idSoFar, part);
      if (covered.test(renamed(gap, idSoFar))) {
        left.clear();
      } else if (!covered.test(renamed(gap, part))) {
        left.add(part);
      }
    }
    return left.isEmpty() && idSoFar != null ? null : gap.withParts(left);
  }

  private static Stretch renamed(Stretch stretch, long id) {
    Gap gap = stretch.gap();
    Gap other = new Gap(id, gap.source(), gap.types(), gap.fromNs(), gap.reason());
    return new Stretch(stretch.atNs(), other, stretch.untilNs());
  }
}
