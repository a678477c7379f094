package io.slicewatch.engine.races;

import java.util.Arrays;

/** The least and the greatest that each variable could be, less what it is. */
@SuppressWarnings("ArrayRecordComponent")
record Box(long[] low, long[] high) {
  static Box empty(int variables) {
    return new Box(new long[variables], new long[variables]);
  }

  void include(long[] amounts, int sign) {
    for (int i = 0; i < low.length; i++) {
      long[] end = (amounts[i] < 0) == (sign < 0) ? high : low;
      end[i] =
          sign < 0 ? Math.subtractExact(end[i], amounts[i]) : Math.addExact(end[i], amounts[i]);
    }
  }

  boolean isOpen(int variable) {
    return low[variable] != high[variable];
  }

  /** This box, if one of its sums has yet to add its amounts. */
  Box without(long[] amounts) {
    Box box = new Box(low.clone(), high.clone());
    Arrays.setAll(box.low, i -> low[i] - Math.min(0, amounts[i]));
    Arrays.setAll(box.high, i -> high[i] - Math.max(0, amounts[i]));
    return box;
  }
}
