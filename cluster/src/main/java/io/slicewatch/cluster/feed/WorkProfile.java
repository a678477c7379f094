package io.slicewatch.cluster.feed;

import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** How sampled work is spread over the positions, and so where a range is best split. */
public final class WorkProfile {
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  /** Some work at one position. */
  public record Point(long position, double weight) {}

  /** Distinct, and in order. */
  private final long[] positions;

  /** For each index, the weight of the positions before it. */
  private final double[] before;

  private final int samples;

  private WorkProfile(long[] positions, double[] before, int samples) {
    this.positions = positions;
    this.before = before;
    this.samples = samples;
  }

  /** Takes points in any order. */
  public static WorkProfile of(List<Point> points) {
    List<Point> sorted = new ArrayList<>(points);
    sorted.sort((one, other) -> Long.compareUnsigned(one.position, other.position));
    long[] positions = new long[sorted.size()];
    double[] before = new double[sorted.size() + 1];
    int count = 0;
    for (Point point : sorted) {
      if (count == 0 || positions[count - 1] != point.position) {
        positions[count++] = point.position;
        before[count] = before[count - 1];
      }
      before[count] += point.weight;
    }
    return new WorkProfile(
        Arrays.copyOf(positions, count), Arrays.copyOf(before, count + 1), sorted.size());
  }

  /** Takes positions that weigh alike. */
  public static WorkProfile of(long[] positions) {
    return of(Arrays.stream(positions).mapToObj(position -> new Point(position, 1)).toList());
  }

  public int samples() {
    return samples;
  }

  public double weight() {
    return before[positions.length];
  }

  /** The position with the most work, which no cut can share out. */
  public Point heaviest() {
    Point most = new Point(0, 0);
    for (int i = 0; i < positions.length; i++) {
      double weight = before[i + 1] - before[i];
      most = weight > most.weight ? new Point(positions[i], weight) : most;
    }
    return most;
  }

  /**
   * Cuts that share the work evenly among up to this many pieces. Each is the last position of a
   * piece, and is inside a leading key only if the work on both sides of it is.
   */
  public List<Long> cuts(int pieces) {
    return cuts(0, positions.length, pieces);
  }

  /**
   * Cuts of a range into pieces of about a weight. A leading key that fills a piece is cut out
   * whole first, so that its pieces need few of the range's rows, and can start at once.
   */
  public List<Long> cuts(PositionRange range, double pieceWeight) {
    TreeSet<Long> cuts = new TreeSet<>(Long::compareUnsigned);
    int light = 0;
    for (int from = 0, to = 0; from < positions.length; from = to) {
      while (to < positions.length && positions[to] >>> 32 == positions[from] >>> 32) {
        to++;
      }
      if (before[to] - before[from] > pieceWeight) {
        cuts.addAll(cutsByWeight(light, from, pieceWeight));
        cuts.add((positions[from] & ~LOW_HALF) - 1);
        cuts.addAll(cutsByWeight(from, to, pieceWeight));
        cuts.add(positions[from] | LOW_HALF);
        light = to;
      }
    }
    cuts.addAll(cutsByWeight(light, positions.length, pieceWeight));
    cuts.removeIf(cut -> !range.contains(cut) || cut == range.last());
    return List.copyOf(cuts);
  }

  /**
   * Moves each cut that is inside a leading key to that key's nearer end, unless the key has more
   * than a piece's share of the work. Both sides of a cut inside a key get many of its events, and
   * must place each exactly. See journal/where-the-time-goes.md.
   */
  public List<Long> besideLightKeys(List<Long> cuts) {
    double share = weight() / (cuts.size() + 1);
    return cuts.stream().map(cut -> besideKey(cut, share)).distinct().toList();
  }

  /** Moves each cut that is inside a leading key, however heavy, to that key's nearer end. */
  public List<Long> besideKeys(List<Long> cuts) {
    return cuts.stream().map(cut -> besideKey(cut, Double.MAX_VALUE)).distinct().toList();
  }

  /** The most work that some cuts, which are in order, leave in one piece. */
  public double heaviestPiece(List<Long> cuts) {
    double most = 0;
    int from = 0;
    for (long cut : cuts) {
      int to = from;
      while (to < positions.length && Long.compareUnsigned(positions[to], cut) <= 0) {
        to++;
      }
      most = Math.max(most, before[to] - before[from]);
      from = to;
    }
    return Math.max(most, weight() - before[from]);
  }

  private long besideKey(long cut, double mostWeight) {
    double lower = 0;
    double upper = 0;
    for (int i = 0; i < positions.length; i++) {
      double weight = positions[i] >>> 32 == cut >>> 32 ? before[i + 1] - before[i] : 0;
      if (Long.compareUnsigned(positions[i], cut) <= 0) {
        lower += weight;
      } else {
        upper += weight;
      }
    }
    if (lower == 0 || upper == 0 || lower + upper > mostWeight) {
      return cut;
    }
    return lower < upper ? (cut & ~LOW_HALF) - 1 : cut | LOW_HALF;
  }

  private List<Long> cutsByWeight(int from, int to, double pieceWeight) {
    return cuts(from, to, (int) Math.round((before[to] - before[from]) / pieceWeight));
  }

  private List<Long> cuts(int from, int to, int pieces) {
    List<Long> cuts = new ArrayList<>();
    int last = from;
    for (int piece = 1, at = from + 1; piece < pieces && at < to; piece++) {
      double wanted = before[from] + (before[to] - before[from]) * piece / pieces;
      while (at + 1 < to && before[at + 1] - wanted < wanted - before[at]) {
        at++;
      }
      if (at > last) {
        cuts.add(between(positions[at - 1], positions[at]));
        last = at;
      }
    }
    return cuts;
  }

  private static long between(long below, long above) {
    long middle = below + ((above - below - 1) >>> 1);
    if (below >>> 32 == above >>> 32) {
      return middle;
    }
    return middle >>> 32 == above >>> 32 ? (middle & ~LOW_HALF) - 1 : middle | LOW_HALF;
  }
}
