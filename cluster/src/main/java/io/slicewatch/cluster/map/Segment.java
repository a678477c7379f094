package io.slicewatch.cluster.map;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a log that one pair of nodes wrote. It ends where the next one starts.
 *
 * @param epoch the segment's generation in the upper half. The lower half is random, so that rival
 *     attempts to open one generation never share a name
 * @param holders the nodes with a copy; while it is open, the primary and then the backup
 * @param joining the nodes that are asked to make a copy
 * @param loss what this segment stands for, if it {@link #isLost}. Otherwise the end that the log
 *     last lost, if any
 */
public record Segment(
    long epoch,
    long firstOffset,
    List<Integer> holders,
    List<Integer> joining,
    @Nullable Loss loss) {
  /** The epoch that a log starts with. Nothing is ever written in it. */
  public static final long FOUNDING = 0;

  /** A segment of a log that has lost nothing. */
  public Segment(long epoch, long firstOffset, List<Integer> holders, List<Integer> joining) {
    this(epoch, firstOffset, holders, joining, null);
  }

  static Segment of(Loss loss) {
    return new Segment(FOUNDING, loss.fromOffset(), List.of(), List.of(), loss);
  }

  /** Where its loss ends, or 0. */
  public long lostEnd() {
    return loss == null ? 0 : loss.endOffset();
  }

  /** Whether this only holds the place of entries that were given up. */
  public boolean isLost() {
    return holders.isEmpty();
  }

  /** How many segments the log had before the one with this epoch. */
  public static int generation(long epoch) {
    return (int) (epoch >>> Integer.SIZE);
  }

  public static long epochAfter(long epoch, int random) {
    return (generation(epoch) + 1L) << Integer.SIZE | Integer.toUnsignedLong(random);
  }

  public boolean involves(int node) {
    return holders.contains(node) || joining.contains(node);
  }

  Segment heldBy(List<Integer> newHolders, List<Integer> newJoining) {
    return new Segment(epoch, firstOffset, List.copyOf(newHolders), List.copyOf(newJoining), loss);
  }
}
