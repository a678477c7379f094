package io.slicewatch.traces;

/** One way of writing a trace: where its records end, and what each holds. */
interface Format {
  /**
   * Returns the offset after the last whole record in some bytes that start at a record, or 0 if
   * there is none yet. It is called for one piece after another, and may blank out punctuation.
   *
   * @param last whether the input ends here, so that all of it must be taken
   */
  int cut(byte[] bytes, int length, boolean last);

  /** Whether the input may not end where it was last cut, so that one more cut must say why. */
  default boolean isUnfinished() {
    return false;
  }

  /** Makes the scanner for one thread. */
  Scanner scanner(Members line);

  /** Walks the records of one piece of the input. */
  abstract class Scanner {
    /** The line breaks before the scanner's place. */
    int lines;

    /** The line breaks before the record that is being read, or was read last. */
    int recordLine;

    byte[] bytes = {};
    int at;
    int end;

    /** Starts on a piece, which has a line break and {@link Pieces#PADDING} bytes after it. */
    final void start(byte[] piece, int length) {
      bytes = piece;
      at = 0;
      end = length;
      lines = 0;
      recordLine = 0;
    }

    /** Puts the next record in the members, or returns false at the end of the piece. */
    abstract boolean next();
  }
}
