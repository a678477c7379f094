package io.slicewatch.emitter;

import java.util.Arrays;

/**
 * The numbers that have left each slot of {@link RecentTags}, and some more: two ranges cover them.
 * With only one, a tag of a wild time would spend every number up to it. Only the thread that is
 * writing a slot may call for it.
 */
final class SpentNumbers {
  /** For each slot, the least and greatest of the lower range, and then those of the higher. */
  private final long[] ends;

  SpentNumbers(int slots) {
    ends = new long[4 * slots];
  }

  boolean mayHave(int slot, long number) {
    int at = 4 * slot;
    return (number >= ends[at] && number <= ends[at + 1])
        || (number >= ends[at + 2] && number <= ends[at + 3]);
  }

  /** Of the two ranges and the number, joins the two that are nearest. */
  void add(int slot, long number) {
    int at = 4 * slot;
    long apart = ends[at + 2] - ends[at + 1];
    if (ends[at] == 0) {
      Arrays.fill(ends, at, at + 4, number);
    } else if (number > ends[at + 3]) {
      if (number - ends[at + 3] > apart) {
        ends[at + 1] = ends[at + 3];
        ends[at + 2] = number;
      }
      ends[at + 3] = number;
    } else if (number < ends[at]) {
      if (ends[at] - number > apart) {
        ends[at + 2] = ends[at];
        ends[at + 1] = number;
      }
      ends[at] = number;
    } else if (!mayHave(slot, number)) {
      ends[number - ends[at + 1] < apart / 2 ? at + 1 : at + 2] = number;
    }
  }

  void clear() {
    Arrays.fill(ends, 0);
  }
}
