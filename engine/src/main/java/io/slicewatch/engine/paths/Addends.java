package io.slicewatch.engine.paths;

import java.util.Arrays;

/**
 * What {@link Sums} needs of the events of some keys: for each key and slot, a <em>tally</em> of
 * their amounts, and which of them is the last. A tally is named by its offset, which is never 0.
 */
public final class Addends {
  /** The distance between two tallies. */
  public static final int WIDTH = 6;

  static final int COUNT = 0;
  static final int SUM = 1;
  static final int LEAST = 2;
  static final int MOST = 3;
  private static final int LAST_NS = 4;
  private static final int LAST = 5;

  long[] cells = new long[16 * WIDTH];
  private int used = WIDTH;

  public void clear() {
    used = WIDTH;
  }

  /** Starts some empty tallies, and returns the first. */
  public int start(int count) {
    int first = used;
    used += count * WIDTH;
    cells = used <= cells.length ? cells : Arrays.copyOf(cells, 2 * used);
    for (int tally = first; tally < used; tally += WIDTH) {
      cells[tally + COUNT] = 0;
      cells[tally + SUM] = 0;
      cells[tally + LEAST] = Long.MAX_VALUE;
      cells[tally + MOST] = Long.MIN_VALUE;
      cells[tally + LAST_NS] = -1;
    }
    return first;
  }

  /**
   * Takes a match whose time is not negative. It returns true if that is also the time of the last
   * one so far, and the caller must then say which of the two is the last.
   */
  public boolean add(int tally, long amount, long timeNs, int position) {
    long[] all = cells;
    long last = all[tally + LAST];
    long aheadNs = all[tally + LAST_NS] - timeNs;
    // Whether it is later cannot be predicted.
    long ifLater = aheadNs >> 63;
    all[tally + LAST] = last ^ ((last ^ position) & ifLater);
    all[tally + LAST_NS] -= aheadNs & ifLater;
    count(all, tally, amount);
    return aheadNs == 0;
  }

  private static void count(long[] all, int tally, long amount) {
    all[tally + COUNT]++;
    all[tally + SUM] += amount;
    all[tally + LEAST] = Math.min(all[tally + LEAST], amount);
    all[tally + MOST] = Math.max(all[tally + MOST], amount);
  }

  public boolean isEmpty(int tally) {
    return cells[tally + COUNT] == 0;
  }

  /** Returns the position of a tally's last match. */
  public int last(int tally) {
    return (int) cells[tally + LAST];
  }

  public void setLast(int tally, int position) {
    cells[tally + LAST] = position;
  }

  /** Returns the offset after the last tally. */
  public int end() {
    return used;
  }
}
