package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Timer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One rule's timers: a binary heap of pages and groups by their earliest deadline.
 *
 * <p>No row has an entry of its own. Events come in time order, so the rows that enter a state fill
 * its pages in order of deadline, and a page needs only a cursor. Ending a row cancels its timer,
 * and nothing is left behind. The heap is some 80 times smaller than one of rows, and its top
 * rarely changes.
 */
final class DueQueue {
  private Due[] heap = new Due[2];
  private int size;
  private long firstDueNs = Timer.NEVER;

  long firstDueNs() {
    return firstDueNs;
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
    firstDueNs = size == 0 ? Timer.NEVER : heap[0].dueNs;
  }

  /** Visits the entries that may have a row due by a time. */
  void forEachDue(long untilNs, Consumer<Due> visitor) {
    visit(0, untilNs, visitor);
  }

  private void visit(int index, long untilNs, Consumer<Due> visitor) {
    if (index < size && heap[index].dueNs <= untilNs) {
      visitor.accept(heap[index]);
      visit(2 * index + 1, untilNs, visitor);
      visit(2 * index + 2, untilNs, visitor);
    }
  }

  private void sift(Due entry, int from) {
    int index = from;
    while (index > 0 && heap[(index - 1) / 2].dueNs > entry.dueNs) {
      put(heap[(index - 1) / 2], index);
      index = (index - 1) / 2;
    }
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && heap[child + 1].dueNs < heap[child].dueNs) {
        child++;
      }
      if (heap[child].dueNs >= entry.dueNs) {
        break;
      }
      put(heap[child], index);
      index = child;
    }
    if (entry.heapIndex != index) {
      put(entry, index);
    }
  }

  private void put(Due entry, int index) {
    heap[index] = entry;
    entry.heapIndex = index;
  }
}
