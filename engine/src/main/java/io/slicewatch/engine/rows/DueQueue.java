package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Timer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One rule's timers: a heap of pages and groups by their earliest deadline.
 *
 * <p>No row has an entry of its own. Events come in time order, so the rows that enter a state fill
 * its pages in order of deadline, and a page needs only a cursor. Ending a row cancels its timer,
 * and nothing is left behind. The heap is some 80 times smaller than one of rows, and its top
 * rarely changes.
 */
final class DueQueue {
  private static final int FAN_OUT = 4;

  private Due[] heap = new Due[2];

  /** Each entry's time, so that comparing reads no entry. */
  private long[] timesNs = new long[2];

  private int size;
  private long firstDueNs = Timer.NEVER;
  private long secondDueNs = Timer.NEVER;

  long firstDueNs() {
    return firstDueNs;
  }

  /** Returns the earliest time of all entries but the first. */
  long secondDueNs() {
    return secondDueNs;
  }

  Due first() {
    return heap[0];
  }

  /** Adds or moves an entry. One that is {@link Timer#NEVER} due is removed. */
  void schedule(Due entry, long dueNs) {
    entry.dueNs = dueNs;
    int index = entry.heapIndex;
    if (dueNs != Timer.NEVER) {
      if (index < 0) {
        if (size == heap.length) {
          heap = Arrays.copyOf(heap, 2 * size);
          timesNs = Arrays.copyOf(timesNs, 2 * size);
        }
        index = size++;
      }
      sift(entry, index);
    } else if (index >= 0) {
      entry.heapIndex = -1;
      if (index < --size) {
        sift(heap[size], index);
      }
    }
    firstDueNs = size == 0 ? Timer.NEVER : timesNs[0];
    secondDueNs = Timer.NEVER;
    for (int child = Math.min(FAN_OUT, size - 1); child > 0; child--) {
      secondDueNs = Math.min(secondDueNs, timesNs[child]);
    }
  }

  /** Visits the entries that may have a row due by a time. */
  void forEachDue(long untilNs, Consumer<Due> visitor) {
    visit(0, untilNs, visitor);
  }

  private void visit(int index, long untilNs, Consumer<Due> visitor) {
    if (index < size && heap[index].dueNs <= untilNs) {
      visitor.accept(heap[index]);
      for (int child = 1; child <= FAN_OUT; child++) {
        visit(FAN_OUT * index + child, untilNs, visitor);
      }
    }
  }

  private void sift(Due entry, int from) {
    long dueNs = entry.dueNs;
    int index = from;
    while (index > 0 && timesNs[(index - 1) / FAN_OUT] > dueNs) {
      index = lift((index - 1) / FAN_OUT, index);
    }
    for (int first = FAN_OUT * index + 1; first < size; first = FAN_OUT * index + 1) {
      int earliest = first;
      for (int child = first + 1; child < Math.min(first + FAN_OUT, size); child++) {
        earliest = timesNs[child] < timesNs[earliest] ? child : earliest;
      }
      if (timesNs[earliest] >= dueNs) {
        break;
      }
      index = lift(earliest, index);
    }
    heap[index] = entry;
    timesNs[index] = dueNs;
    entry.heapIndex = index;
  }

  /** Moves an entry into the vacant place, and returns the place that it left. */
  private int lift(int from, int vacant) {
    heap[vacant] = heap[from];
    timesNs[vacant] = timesNs[from];
    heap[vacant].heapIndex = vacant;
    return from;
  }
}
