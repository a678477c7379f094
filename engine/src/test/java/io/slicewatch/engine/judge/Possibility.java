package io.slicewatch.engine.judge;

import static io.slicewatch.engine.judge.Machine.DEADLINE;

import io.slicewatch.engine.Times;
import io.slicewatch.wire.Protocol;

/**
 * What some of a binding's histories have come to.
 *
 * @param words for each level, an instance as {@link Machine} lays it out. Nobody changes them
 * @param nowNs no further event is earlier than this
 * @param credit each of those histories has at least so many failures that no violation stands for.
 *     It is negative while one that a violation stands for has yet to come
 * @param failedByNs the last of those failures had come by then
 * @param restsOnLoss whether each of them has had an event that was dropped or hidden
 */
@SuppressWarnings("ArrayRecordComponent")
record Possibility(long[] words, long nowNs, int credit, long failedByNs, boolean restsOnLoss) {
  /** A failure counts for a later step only if an event is missing, and otherwise if they race. */
  int creditAt(long timeNs) {
    return restsOnLoss || failedByNs >= timeNs ? credit : Math.min(credit, 0);
  }

  /** The same, less the failures that are too old to race with any from a time on. */
  int creditKeptAt(long timeNs) {
    return creditAt(Times.plus(timeNs, -2L * Protocol.MAX_ERROR_NS));
  }

  Possibility withCredit(int other) {
    return new Possibility(
        words, nowNs, other, other > 0 ? failedByNs : Long.MIN_VALUE, restsOnLoss);
  }

  /**
   * About how many bytes it takes when packed: two for its credit and flags, and for each instance
   * one for its state, four for each end of a deadline, and three for each end of a variable that
   * has one.
   */
  int bytes(Machine machine) {
    int bytes = 2;
    for (int at = 0; at < words.length; at += machine.instanceWords) {
      bytes += words[at + DEADLINE] == Long.MAX_VALUE ? 1 : 9;
      for (int i = Machine.VARIABLES; words[at] >= 0 && i < machine.instanceWords; i += 2) {
        Range value = Range.at(words, at + i);
        bytes += value.isExact() ? 4 : value.equals(Range.ANY) ? 1 : 7;
      }
    }
    return bytes;
  }

  /** Some timer fires by this time. */
  long dueByNs(Machine machine) {
    long dueNs = Long.MAX_VALUE;
    for (int at = 0; at < words.length; at += machine.instanceWords) {
      dueNs = Math.min(dueNs, words[at + DEADLINE + 1]);
    }
    return dueNs;
  }

  /** Its instances, if no timer has fired before a time. */
  long[] notDueBefore(long timeNs, Machine machine) {
    long[] later = words;
    for (int at = DEADLINE; at < words.length; at += machine.instanceWords) {
      if (words[at] < timeNs) {
        later = later.clone();
        later[at] = timeNs;
      }
    }
    return later;
  }

  boolean hasStatesOf(Possibility other, Machine machine) {
    for (int at = 0; at < words.length; at += machine.instanceWords) {
      if (words[at] != other.words[at]) {
        return false;
      }
    }
    return true;
  }

  /** Whether this stands for all of another's histories. The two have the same states. */
  boolean covers(Possibility other, Machine machine) {
    boolean coversLoss =
        restsOnLoss == other.restsOnLoss || (other.restsOnLoss && !machine.keepsLossApart);
    if (!coversLoss || credit > other.credit || nowNs > other.nowNs) {
      return false;
    } else if (credit > 0 && !other.restsOnLoss && failedByNs > other.failedByNs) {
      return false;
    }
    for (int at = 0; at < words.length; at += machine.instanceWords) {
      for (int i = at + DEADLINE; i < at + machine.instanceWords; i += 2) {
        if (words[i] > other.words[i] || words[i + 1] < other.words[i + 1]) {
          return false;
        }
      }
    }
    return true;
  }
}
