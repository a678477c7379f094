package io.slicewatch.engine.paths;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of one family that have taken the same path have in common: which members have an
 * instance, in which states, and which steps those remember. A row itself then holds only
 * <em>stamps</em>, each the time and origin of a step, and numbers. A family has one object for
 * each shape.
 */
public final class RowShape {
  /** In {@link #shortestNs}: no timer, or one that is as good as never due. */
  public static final long ENDLESS_NS = Long.MAX_VALUE / 4;

  public final int id;
  public final RuleFamily family;
  public final int stamps;
  public final int numbers;

  /** The members that have a part. */
  public final long members;

  /** Those of them that have a deadline. */
  public final long timed;

  /** Whether some part is of a {@linkplain RuleFamily#wide wide} member. */
  public final boolean isWide;

  /** In the order of their members. Nobody changes the array. */
  public final ShapePart[] parts;

  /** By stamp, the least duration of a timer that counts from it, up to {@link #ENDLESS_NS}. */
  public final long[] shortestNs;

  /** By slot, the step that was last taken from this shape, which leads to the others. */
  final @Nullable CompiledStep[] steps = new CompiledStep[RuleFamily.MOST_SLOTS];

  /** What {@link Moves} has worked out for adding and dropping parts. */
  final Map<Record, RowRewrite> rewrites = new HashMap<>();

  RowShape(int id, RuleFamily family, List<ShapePart> parts) {
    this.id = id;
    this.family = family;
    this.parts = parts.toArray(ShapePart[]::new);
    int lastStamp = ShapePart.NONE;
    int lastNumber = ShapePart.NONE;
    long present = 0;
    long withTimer = 0;
    for (ShapePart part : parts) {
      lastStamp =
          Math.max(lastStamp, Math.max(part.opened(), Math.max(part.entered(), part.changed())));
      lastNumber = Arrays.stream(part.numberByVariable()).reduce(lastNumber, Math::max);
      present |= 1L << part.member();
      withTimer |= part.durationNs() == 0 ? 0 : 1L << part.member();
    }
    this.stamps = lastStamp + 1;
    this.numbers = lastNumber + 1;
    this.members = present;
    this.timed = withTimer;
    this.isWide = (present & family.wide) != 0;
    this.shortestNs = new long[stamps];
    Arrays.fill(shortestNs, ENDLESS_NS);
    for (ShapePart part : parts) {
      if (part.durationNs() != 0) {
        shortestNs[part.entered()] = Math.min(shortestNs[part.entered()], part.durationNs());
      }
    }
  }

  /** Returns a member's part, or null if it has no instance. */
  public @Nullable ShapePart part(int member) {
    long bit = 1L << member;
    return (members & bit) == 0 ? null : parts[Long.bitCount(members & (bit - 1))];
  }

  void forgetSteps() {
    Arrays.fill(steps, null);
  }

  @Override
  public String toString() {
    return Arrays.toString(parts);
  }
}
