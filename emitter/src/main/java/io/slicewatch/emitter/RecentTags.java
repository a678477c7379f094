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
 */
final class RecentTags {
  static final RecentTags OF_PROCESS = new RecentTags(1 << 15);

  private static final int LINE = 8;
  private static final long BEING_WRITTEN = -1;
  private static final long MICROSECOND_NS = 1000;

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

  /** The number of slots is a power of two. */
  RecentTags(int slots) {
    numbers = new AtomicLongArray(slots);
    tags = new AtomicLongArray(2 * slots);
    turns = new AtomicIntegerArray(slots / LINE);
  }

  /** Returns a tag's number. */
  long remember(long timeNs, long giver) {
    if (timeNs <= Tags.NONE || timeNs > Long.MAX_VALUE / 2) {
      return timeNs;
    } else if (giver == Tags.NOBODY) {
      return unused(timeNs);
    }
    long first = (timeNs + LINE - 1) & -LINE;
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
      } else if (number % MICROSECOND_NS != 0 && put(number, held, timeNs, giver)) {
        return number;
      }
    }
  }

  /** Fails if another thread has taken the slot. */
  private boolean put(long number, long held, long timeNs, long giver) {
    int slot = slotOf(number);
    if (!numbers.compareAndSet(slot, held, BEING_WRITTEN)) {
      return false;
    }
    tags.setRelease(2 * slot, timeNs);
    tags.setRelease(2 * slot + 1, giver);
    numbers.setRelease(slot, number);
    return true;
  }

  /** Returns the first number from a time on that stands for no tag. */
  private long unused(long timeNs) {
    long number = timeNs;
    while (numbers.get(slotOf(number)) == number) {
      number++;
    }
    return number;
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
