package io.slicewatch.engine.sieve;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Copies the matches of a window's keys with several events, so that each key's lie together.
 *
 * <p>Following a key's links instead misses the cache in five arrays for each event. Two sweeps
 * over the window read those in order.
 */
final class KeyGroups {
  private final MatchWindow window;

  /** By position plus one, a key's index among those with several events plus one, or 0. */
  private int[] groupByPosition = {};

  /** The positions to copy, falling. */
  private int[] positions = {};

  /** By group, where its copies start. The last one's end follows. */
  private int[] starts = {};

  KeyGroups(MatchWindow window) {
    this.window = window;
  }

  /** Copies the matches of the keys whose heads pass a test. */
  void copy(IntPredicate isWanted) {
    int size = window.size;
    int groups = window.headCount - window.aloneCount;
    if (groups == 0) {
      return;
    } else if (positions.length <= size) {
      positions = new int[window.hashes.length + 1];
      groupByPosition = new int[positions.length];
    }
    starts = starts.length >= groups + 2 ? starts : new int[2 * groups + 2];
    Arrays.fill(groupByPosition, 0, size + 1, 0);
    Arrays.fill(starts, 0, groups + 2, 0);
    for (int group = 1; group <= groups; group++) {
      int head = window.heads[window.aloneCount + group - 1];
      groupByPosition[head + 1] = isWanted.test(head) ? group : 0;
    }
    int count = list();
    for (int i = 0; i < count; i++) {
      starts[groupByPosition[positions[i] + 1]]++;
    }
    starts[0] = size;
    for (int group = 1; group <= groups + 1; group++) {
      starts[group] += starts[group - 1];
    }
    window.reserveCopies(count);
    for (int i = 0; i < count; i++) {
      window.copy(positions[i], --starts[groupByPosition[positions[i] + 1]]);
    }
  }

  /** Hands each group down its key's links, and lists the positions that have one. */
  private int list() {
    int[] groups = groupByPosition;
    int[] previous = window.previous;
    int count = 0;
    for (int position = window.size - 1; position >= 0; position--) {
      int group = groups[position + 1];
      groups[previous[position] + 1] = group;
      positions[count] = position;
      count += -group >>> 31;
    }
    return count;
  }

  /** Where the copies of a key start, given its index in the window's heads. */
  int start(int index) {
    return starts[index - window.aloneCount + 1];
  }

  /** How many there are, which is 0 for a key that was not wanted. */
  int size(int index) {
    return start(index + 1) - start(index);
  }

  /** Does what {@link MatchWindow#collect} does, but with the copies, if there are any. */
  int collect(int index, int from) {
    int count = size(index);
    for (int i = 0, last = start(index) + count - 1; i < count; i++) {
      window.order[from + i] = last - i;
    }
    return count == 0 ? window.collect(window.heads[index], from) : from + count;
  }

  long bytes() {
    return (long) Integer.BYTES * (2L * positions.length + starts.length);
  }
}
