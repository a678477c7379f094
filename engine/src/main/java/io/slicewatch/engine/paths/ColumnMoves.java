package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.ColumnFrame;

/**
 * Takes one of the {@link Moves} for many rows of one shape at once, each by an event of its own.
 * The move is that of the first row. A word that it leaves as it is keeps its column.
 */
public final class ColumnMoves {
  final ColumnFrame frame = new ColumnFrame();

  /** See {@link ColumnFrame#marks}. The move is right for the rows that have none. */
  public final int[] marks = frame.marks;

  /** The rows after the move. */
  public final RowColumns after = new RowColumns();

  /** By the index that a {@link RowImage} has for a word. */
  private final long[][] words = new long[RowImage.SPARE][];

  private final int[] fieldsAt = new int[ColumnFrame.MOST];
  private final long[] timesNs = new long[ColumnFrame.MOST];
  private final long[] origins = new long[ColumnFrame.MOST];

  public ColumnMoves() {
    words[RowImage.NEW_STAMPS] = timesNs;
    words[RowImage.NEW_STAMPS + 1] = origins;
  }

  /**
   * Works out the rows {@link #after} the matches that it has gathered, or returns false if the
   * first has no move. The same members must take all of the matches, and be free to open instances
   * or not.
   */
  public boolean step(RowColumns rows, Entrance entrance, long members, MatchColumns matches) {
    start(entrance, matches, rows.count);
    System.arraycopy(rows.words, 0, words, 0, rows.wordCount());
    RowRewrite rewrite =
        Moves.compiled(rows.shape, entrance, members, timesNs[0]).take(frame, words);
    if (rewrite != null) {
      rewrite.apply(words, rows.count, after);
    }
    return rewrite != null;
  }

  /** Starts the frame afresh on the matches that have been gathered. */
  ColumnFrame start(Entrance entrance, MatchColumns matches, int count) {
    frame.setRacers(matches.mostRacers());
    frame.events(entrance.eventType(), matches.bytes, fieldsAt, timesNs, count);
    return frame;
  }

  /** Takes the match of each row. */
  public void gather(MatchColumns matches, int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      fieldsAt[i] = matches.fieldsAt[position];
      timesNs[i] = matches.timesNs[position];
      origins[i] = matches.origins[position];
    }
  }
}
