package io.slicewatch.engine.order;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.KeyHashes;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Up to a few hundred matches of one entrance in a {@link Sketch}. Those of a busy key have runs of
 * their own, which show its hash once.
 */
public final class SketchRun implements KeyHashes {
  private static final int[] NONE = {};

  public final Entrance entrance;

  /** The matches that are lost or late, or whose time is negative. */
  final BitSet odd = new BitSet(0);

  /** By match, the number of its event in the sketch. */
  int[] events = NONE;

  long[] timesNs = {};
  int[] own = NONE;

  /** It is empty if the entrance has no wide keys. */
  int[] wide = NONE;

  /** There are none if the entrance does not name its parents. */
  final int[][] parents;

  final boolean isOfOneKey;

  /** How many matches it has. */
  int size;

  private SketchRun(Entrance entrance, int parentCount, boolean isOfOneKey) {
    this.entrance = entrance;
    this.parents = new int[parentCount][0];
    this.isOfOneKey = isOfOneKey;
  }

  static SketchRun mixed(Entrance entrance, int parentCount) {
    return new SketchRun(entrance, parentCount, false);
  }

  static SketchRun ofOneKey(Entrance entrance, int hash) {
    SketchRun run = new SketchRun(entrance, 0, true);
    run.own = new int[] {hash};
    return run;
  }

  /** Makes room for so many matches in all. */
  void reserve(int matches) {
    if (matches <= events.length) {
      return;
    }
    int capacity = Math.min(MOST, Math.max(matches, 4 * events.length));
    events = Arrays.copyOf(events, capacity);
    timesNs = Arrays.copyOf(timesNs, capacity);
    own = isOfOneKey ? own : Arrays.copyOf(own, capacity);
    wide = entrance.isWide() ? Arrays.copyOf(wide, capacity) : NONE;
    Arrays.setAll(parents, parent -> Arrays.copyOf(parents[parent], capacity));
  }

  @Override
  public int count() {
    return isOfOneKey ? 1 : size;
  }

  @Override
  public int[] own() {
    return own;
  }

  @Override
  public int[] wide() {
    return entrance.isWide() ? wide : own;
  }

  @Override
  public int[] parent(int index) {
    return index < parents.length ? parents[index] : own;
  }
}
