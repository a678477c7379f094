package io.slicewatch.engine.paths;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.rules.program.ColumnFrame;
import java.util.Arrays;

/** Rows of one shape, with a column for each word that a {@link RowImage} would have. */
public final class RowColumns {
  /** It must be set before the rows are used. */
  @SuppressWarnings("NullAway.Init")
  public RowShape shape;

  public int count;
  public long[][] words = {};

  /** Starts on some rows, with columns to be filled or replaced. */
  public void start(RowShape newShape, int rows) {
    shape = newShape;
    count = rows;
    while (words.length < wordCount()) {
      words = Arrays.copyOf(words, words.length + 1);
      words[words.length - 1] = new long[ColumnFrame.MOST];
    }
  }

  public int wordCount() {
    return 2 * shape.stamps + shape.numbers;
  }

  /**
   * Marks as {@link ColumnFrame#ALONE} the rows that have a part which may truly be due by a time.
   *
   * @param errorNs no deadline is further off
   */
  public void markDue(long byNs, int errorNs, int[] marks) {
    for (int stamp = 0; shape.timed != 0 && stamp < shape.stamps; stamp++) {
      long shortestNs = shape.shortestNs[stamp];
      if (least(words[2 * stamp], 0, count) - errorNs + shortestNs <= byNs) {
        markEach(stamp, byNs - shortestNs, marks);
      }
    }
  }

  private void markEach(int stamp, long byNs, int[] marks) {
    for (int i = 0; i < count; i++) {
      int errorNs = ErrorGrade.errorNs(RowImage.grade((int) words[2 * stamp + 1][i]));
      marks[i] |= words[2 * stamp][i] - errorNs <= byNs ? ColumnFrame.ALONE : 0;
    }
  }

  /** Returns the least of part of a column. */
  public static long least(long[] column, int from, int to) {
    long least = Long.MAX_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, column[i]);
    }
    return least;
  }

  /** Returns the greatest of part of a column. */
  public static long greatest(long[] column, int from, int to) {
    long greatest = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      greatest = Math.max(greatest, column[i]);
    }
    return greatest;
  }
}
