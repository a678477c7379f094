package io.slicewatch.engine.sieve;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.races.RaceTerms;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rules of a family for which a race among one key's events could change the result. */
final class RacingMembers {
  private static final int SLOTS = 16;

  /** An event that overlaps more than this many of its key's is taken to race with one. */
  private static final int MOST_RIVALS = 64;

  private static final int MOST_TABLES = 256;
  private static final int RECENT_TABLES = 31;

  /** By two slots, the members for which their order matters, or which they start one timer of. */
  private static final class PairTable {
    final long[] ordered = new long[SLOTS * SLOTS];
    final long[] timed = new long[SLOTS * SLOTS];

    /** The members that are in the table, and those of them with a bit in it. */
    long known;

    long concerned;
    int slots;
  }

  private final RuleFamily family;
  private final IntFunction<RaceTerms> terms;
  private final Sources sources;
  private final Map<Integer, PairTable> tables = new HashMap<>();
  private final @Nullable PairTable[] recent = new PairTable[RECENT_TABLES];
  private final EventBlock pair = new EventBlock(2);

  /** By slot, the latest that any event so far may have happened, and a bit for each grade. */
  private final long[] latestNs = new long[SLOTS];

  private final int[] grades = new int[SLOTS];

  RacingMembers(RuleFamily family, IntFunction<RaceTerms> terms, Sources sources) {
    this.family = family;
    this.terms = terms;
    this.sources = sources;
  }

  /** Whether any order matters to some members, among events of some slots. */
  boolean mayMatter(int slots, long members) {
    return (table(slots, members).concerned & members) != 0;
  }

  /** Returns those of some slots whose order with one of them may matter to some members. */
  int rivalSlots(int slot, int slots, long members) {
    int rivals = 0;
    for (int rest = slots; rest != 0; rest &= rest - 1) {
      // Two sums are rivals only beside a third event that reads their total, and is itself one.
      PairTable table = table(1 << slot | Integer.lowestOneBit(rest), members);
      int cell = Integer.numberOfTrailingZeros(rest) * SLOTS + slot;
      boolean matters = ((table.ordered[cell] | table.timed[cell]) & members) != 0;
      rivals |= matters ? Integer.lowestOneBit(rest) : 0;
    }
    return rivals;
  }

  private PairTable table(int slots, long members) {
    PairTable table = recent[slots % RECENT_TABLES];
    if (table == null || table.slots != slots) {
      if (tables.size() == MOST_TABLES) {
        tables.clear();
      }
      table = tables.computeIfAbsent(slots, _ -> new PairTable());
      table.slots = slots;
      recent[slots % RECENT_TABLES] = table;
    }
    for (long rest = members & ~table.known; rest != 0; rest &= rest - 1) {
      add(table, slots, Long.numberOfTrailingZeros(rest));
    }
    return table;
  }

  private void add(PairTable table, int slots, int member) {
    RaceTerms races = terms.apply(member);
    int[] triggers =
        IntStream.range(0, SLOTS)
            .filter(slot -> (slots >>> slot & 1) != 0)
            .map(slot -> family.trigger(slot, member))
            .filter(trigger -> trigger >= 0)
            .toArray();
    for (int[] rivals : races.rivals(triggers)) {
      set(table, table.ordered, member, rivals[0], rivals[1]);
      set(table, table.ordered, member, rivals[1], rivals[0]);
    }
    for (int one : triggers) {
      Arrays.stream(triggers)
          .filter(other -> races.shareTimer(one, other))
          .forEach(other -> set(table, table.timed, member, one, other));
    }
    table.known |= 1L << member;
  }

  private void set(PairTable table, long[] masks, int member, int trigger, int other) {
    masks[family.slot(member, trigger) * SLOTS + family.slot(member, other)] |= 1L << member;
    table.concerned |= 1L << member;
  }

  /** Returns those of some members that have a race among a key's events, which are in order. */
  long search(MatchWindow window, int count, int slots, long members, PassTimes times) {
    PairTable table = table(slots, members);
    Arrays.fill(latestNs, Long.MIN_VALUE);
    Arrays.fill(grades, 0);
    long racing = 0;
    for (int i = 0; i < count && (table.concerned & members & ~racing) != 0; i++) {
      int position = window.order[i];
      int origin = origin(window, position);
      int slot = RowImage.slot(origin);
      int grade = 1 << RowImage.grade(origin);
      long earliestNs = window.earliestNs(position);
      long suspects = 0;
      for (int rest = slots; rest != 0; rest &= rest - 1) {
        int other = Integer.numberOfTrailingZeros(rest);
        // Events of one grade give a timer the same error, whichever of them starts it.
        long timed = (grades[other] & ~grade) == 0 ? 0 : table.timed[other * SLOTS + slot];
        suspects |= latestNs[other] > earliestNs ? timed | table.ordered[other * SLOTS + slot] : 0;
      }
      suspects &= members & ~racing;
      if (suspects != 0 && window.matches.timesNs[position] > times.cutNs()) {
        racing |= compareWithEarlier(window, i, table, suspects);
      }
      if (window.matches.timesNs[position] <= times.untilNs()) {
        latestNs[slot] = Math.max(latestNs[slot], window.latestNs(position));
        grades[slot] |= grade;
      }
    }
    return racing;
  }

  private long compareWithEarlier(MatchWindow window, int index, PairTable table, long suspects) {
    int later = window.order[index];
    long earliestNs = window.earliestNs(later);
    int slot = RowImage.slot(origin(window, later));
    long racing = 0;
    for (int i = index - 1;
        i >= 0 && window.matches.timesNs[window.order[i]] + window.matches.mostLateNs > earliestNs;
        i--) {
      int earlier = window.order[i];
      int cell = RowImage.slot(origin(window, earlier)) * SLOTS + slot;
      if (index - i > MOST_RIVALS) {
        return suspects;
      } else if (window.latestNs(earlier) > earliestNs) {
        racing |= isUneven(window, earlier, later) ? table.timed[cell] : 0;
        boolean matters = (table.ordered[cell] & suspects & ~racing) != 0;
        racing |= matters && !isProved(window, earlier, later) ? table.ordered[cell] : 0;
      }
    }
    return racing & suspects;
  }

  /** Whether one event may have happened outside the span that a row would give the other. */
  private static boolean isUneven(MatchWindow window, int earlier, int later) {
    return window.earliestNs(later) < window.matches.timesNs[earlier] - errorNs(window, earlier)
        || window.matches.timesNs[later] + errorNs(window, later) < window.latestNs(earlier);
  }

  private boolean isProved(MatchWindow window, int earlier, int later) {
    window.matches.addTo(pair, earlier);
    window.matches.addTo(pair, later);
    boolean isProved = RaceTerms.isProved(sources, pair, 0, 1);
    pair.clear();
    return isProved;
  }

  private static int errorNs(MatchWindow window, int position) {
    return ErrorGrade.errorNs(RowImage.grade(origin(window, position)));
  }

  private static int origin(MatchWindow window, int position) {
    return window.matches.origins[position];
  }
}
