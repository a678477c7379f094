package io.slicewatch.emitter;

import io.slicewatch.wire.Tags;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Lets one {@code long} stand for both parts of a causal tag, so that a tag takes no allocation.
 * The parts are a time and the <em>giver</em>, which names the source that made the tag.
 *
 * <p>That <em>number</em> is the tag's time plus a few nanoseconds, so it is always right as a
 * time. It is never a whole microsecond, so it cannot be confused with a time that a caller worked
 * out for itself. A number that is not in this table, or no longer, is a tag with no giver.
 *
 * <p>Each number has one slot, in a line of eight that is filled in turn. So a new tag takes the
 * place of its line's oldest. Any thread may call, and none waits.
 *
 * <p>A caller may keep a number for ever, so none is given for two tags. A tag that is as old as
 * those that have left the table therefore gets a number with no giver.
 */
final class RecentTags {
  static final RecentTags OF_PROCESS = new RecentTags(1 << 15);

  private static final int LINE = 8;
  private static final long BEING_WRITTEN = -1;
  private static final long MICROSECOND_NS = 1000;

  private static final int MOST_SPENT_MET = LINE;

  private enum Put {
    DONE,
    /** The number will never stand for a tag again. */
    SPENT,
    /** Another thread has taken the slot. */
    RACED
  }

  /** What a number stands for. */
  static final class Found {
    long timeNs;
    long giver;

    void set(long newTimeNs, long newGiver) {
      timeNs = newTimeNs;
      giver = newGiver;
    }
  }

  private final AtomicLongArray numbers;

  /** For each slot, the time and then the giver. */
  private final AtomicLongArray tags;

  /** For each line, how many tags have come to it. */
  private final AtomicIntegerArray turns;

  private final SpentNumbers spent;

  /** The number of slots is a power of two. */
  RecentTags(int slots) {
    spent = new SpentNumbers(slots);
    numbers = new AtomicLongArray(slots);
    tags = new AtomicLongArray(2 * slots);
    turns = new AtomicIntegerArray(slots / LINE);
  }

  /** Returns a tag's number. */
  long remember(long timeNs, long giver) {
    if (timeNs <= Tags.NONE || timeNs > Long.MAX_VALUE / 2) {
      return timeNs;
    } else if (giver == Tags.NOBODY) {
      return bare(timeNs);
    }
    long first = (timeNs + LINE - 1) & -LINE;
    int spentMet = 0;
    while (true) {
      for (long number = first; number < first + LINE; number++) {
        int slot = slotOf(number);
        if (numbers.get(slot) == number
            && tags.get(2 * slot) == timeNs
            && tags.get(2 * slot + 1) == giver) {
          return number;
        }
      }
      long number = first + (turns.getAndIncrement(slotOf(first) / LINE) & (LINE - 1));
      long held = numbers.get(slotOf(number));
      if (held == number || held == BEING_WRITTEN) {
        // Many sources may have tags of one time.
        first += LINE;
      } else if (number % MICROSECOND_NS != 0) {
        Put put = put(number, held, timeNs, giver);
        if (put == Put.DONE || (put == Put.SPENT && ++spentMet == MOST_SPENT_MET)) {
          return number;
        }
      }
    }
  }

  private Put put(long number, long held, long timeNs, long giver) {
    int slot = slotOf(number);
    if (!numbers.compareAndSet(slot, held, BEING_WRITTEN)) {
      return Put.RACED;
    } else if (spent.mayHave(slot, number)) {
      numbers.setRelease(slot, held);
      return Put.SPENT;
    } else if (held != 0) {
      spent.add(slot, held);
    }
    tags.setRelease(2 * slot, timeNs);
    tags.setRelease(2 * slot + 1, giver);
    numbers.setRelease(slot, number);
    return Put.DONE;
  }

  /** Returns the first number from a time on that has no giver, and can get none. */
  private long bare(long timeNs) {
    for (long number = timeNs; ; number++) {
      int slot = slotOf(number);
      long held = numbers.get(slot);
      if (number % MICROSECOND_NS == 0) {
        return number;
      } else if (held == number) {
        if (tags.get(2 * slot + 1) == Tags.NOBODY && numbers.get(slot) == number) {
          return number;
        }
      } else if (held != BEING_WRITTEN && put(number, held, number, Tags.NOBODY) != Put.RACED) {
        return number;
      }
    }
  }

  /** For a test whose clock starts again, while no thread has a number. */
  void clear() {
    for (int slot = 0; slot < numbers.length(); slot++) {
      numbers.set(slot, 0);
    }
    spent.clear();
  }

  void find(long number, Found into) {
    int slot = slotOf(number);
    if (number > Tags.NONE && numbers.get(slot) == number) {
      into.set(tags.get(2 * slot), tags.get(2 * slot + 1));
      if (numbers.get(slot) == number) {
        return;
      }
    }
    into.set(number, Tags.NOBODY);
  }

  /** Returns only the time that {@link #find} would. */
  long timeOf(long number) {
    int slot = slotOf(number);
    long timeNs = number > Tags.NONE && numbers.get(slot) == number ? tags.get(2 * slot) : number;
    return numbers.get(slot) == number ? timeNs : number;
  }

  private int slotOf(long number) {
    long line = ((number / LINE) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return (int) (line * LINE + number % LINE) & (numbers.length() - 1);
  }
}
