package io.slicewatch.engine.sieve;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.paths.Addends;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.MatchColumns;
import io.slicewatch.engine.paths.RowColumns;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.Sums;
import io.slicewatch.engine.rings.RowGroup;
import io.slicewatch.rules.program.ColumnFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the keys with several events in a pass, if those only add to totals. The events are tallied
 * run by run, as they lie in memory, and each key's row is then stepped once.
 */
final class KeySums {
  /** An <em>order</em> lists a key's tallies by their last events, with this many bits for each. */
  private static final int ORDER_BITS = 5;

  private static final int MOST_TALLIES = 8;

  private final MatchWindow window;
  private final PassMatches matches;
  private final KeyRuns runs;
  private final Sums sums;
  private final Addends addends = new Addends();
  private final ColumnFrame frame = new ColumnFrame();
  private final List<FamilyTerms> families = new ArrayList<>();

  /**
   * By the number of a key's group, the first of its tallies, or 0 if it has none. A key has one
   * for each slot in its summary.
   */
  private int[] talliesByNumber = {};

  /** The first of the groups' candidates that has not been tallied or passed over. */
  private int nextCandidate;

  /** At the offset of a key's first tally: its key as it was noted, and then its summary. */
  private long[] keys = {};

  // By match or key of a run.
  private final int[] positions = new int[MOST + 1];
  private final int[] numbers = new int[MOST + 1];
  private final int[] tallies = new int[MOST + 1];
  private final int[] talliesByKey = new int[MOST];
  private final int[] fieldsAt = new int[MOST + 1];
  private final long[] timesNs = new long[MOST + 1];
  private final long[] orders = new long[MOST];

  KeySums(MatchWindow window, KeyRuns runs) {
    this.window = window;
    this.matches = window.matches;
    this.runs = runs;
    this.sums = new Sums(matches, runs.marks);
  }

  /** Picks the keys whose events may be sums, and adds the others that have several to a list. */
  void start(PassTerms pass, PassTimes times, IntList others) {
    KeyGroups groups = window.groups;
    if (talliesByNumber.length < groups.numberCount) {
      talliesByNumber = new int[groups.heads.length];
    }
    nextCandidate = 0;
    addends.clear();
    families.clear();
    for (int number = 0; number < groups.numberCount; number++) {
      talliesByNumber[number] = 0;
      if (groups.size(number) == 1) {
        continue;
      }
      int head = groups.heads[number];
      int summary = window.summaries[head];
      FamilyTerms terms = pass.families[matches.entrances[head]];
      if (!mayBeSums(terms, summary, pass, times)) {
        others.add(head);
        continue;
      } else if (terms.summed.size() == 0) {
        families.add(terms);
      }
      terms.summed.add(number);
      talliesByNumber[number] = addends.start(Integer.bitCount(summary));
    }
    keys = keys.length >= addends.end() ? keys : new long[2 * addends.end()];
    families.forEach(terms -> noteKeys(terms.summed));
  }

  private void noteKeys(IntList summed) {
    for (int from = 0; from < summed.size(); from += MOST) {
      int count = Math.min(MOST, summed.size() - from);
      for (int i = 0; i < count; i++) {
        positions[i] = window.groups.heads[summed.get(from + i)];
      }
      matches.fetchKeys(positions, count);
      for (int i = 0; i < count; i++) {
        int first = talliesByNumber[summed.get(from + i)];
        matches.noteKey(positions[i], keys, first);
        keys[first + MatchColumns.KEY_WORDS] = window.summaries[positions[i]];
      }
    }
  }

  private boolean mayBeSums(FamilyTerms terms, int summary, PassTerms pass, PassTimes times) {
    if (terms.addingSlots < 0) {
      findAmounts(terms, pass);
    }
    return (summary & terms.addingSlots) != 0
        && (summary & (MatchWindow.UNUSUAL | terms.wideSlots)) == 0
        && Integer.bitCount(summary) <= MOST_TALLIES
        && (times.errorNs() == 0
            || !terms.racingMembers.mayMatter(summary, terms.membersOf(summary)));
  }

  private void findAmounts(FamilyTerms terms, PassTerms pass) {
    terms.addingSlots = 0;
    for (Entrance entrance : terms.entrances) {
      if (entrance != null && sums.mayAdd(entrance, pass.applying[entrance.id])) {
        terms.addingSlots |= 1 << entrance.slot;
      }
    }
  }

  /** Tallies the matches of those keys in the run from one position to another. */
  void tally(int from, int to, PassTerms pass, PassTimes times) {
    Entrance entrance = pass.entrances[matches.entrances[from]];
    if (pass.families[entrance.id].summed.size() == 0) {
      return;
    }
    int picked = pick(from, to);
    compareKeys(picked);
    int count = listDue(picked, (1 << entrance.slot) - 1, times);
    int field = sums.field(entrance, pass.applying[entrance.id]);
    frame.events(entrance.eventType(), matches.bytes, fieldsAt, timesNs, count);
    add(field == Sums.NO_FIELD ? frame.constant(0) : frame.field(field), count);
  }

  private int pick(int from, int to) {
    int[] candidates = window.groups.candidates;
    int[] numberByCandidate = window.groups.numbers;
    int start = firstCandidateFrom(from);
    int end = firstCandidateFrom(to);
    int count = 0;
    for (int i = start; i < end; i++) {
      int first = talliesByNumber[numberByCandidate[i]];
      positions[count] = candidates[i];
      numbers[count] = numberByCandidate[i];
      tallies[count] = first;
      count += -first >>> 31;
    }
    return count;
  }

  private int firstCandidateFrom(int position) {
    KeyGroups groups = window.groups;
    int next = nextCandidate;
    while (next < groups.candidateCount && groups.candidates[next] < position) {
      next++;
    }
    nextCandidate = next;
    return next;
  }

  /** Keys that share a hash lose their tallies. */
  private void compareKeys(int picked) {
    for (int i = 0; i < picked; i++) {
      if (!matches.hasKey(positions[i], keys, tallies[i])) {
        talliesByNumber[numbers[i]] = 0;
      }
    }
  }

  /** Keeps the picked matches that are due. */
  private int listDue(int picked, int earlierSlots, PassTimes times) {
    int count = 0;
    for (int i = 0; i < picked; i++) {
      int position = positions[i];
      int rank = Integer.bitCount((int) keys[tallies[i] + MatchColumns.KEY_WORDS] & earlierSlots);
      long timeNs = matches.timesNs[position];
      tallies[count] = tallies[i] + rank * Addends.WIDTH;
      positions[count] = position;
      fieldsAt[count] = matches.fieldsAt[position];
      timesNs[count] = timeNs;
      count += times.oneIfDue(timeNs);
    }
    return count;
  }

  private void add(long[] amounts, int count) {
    for (int i = 0; i < count; i++) {
      if (addends.add(tallies[i], amounts[i], timesNs[i], positions[i])
          && window.compare(positions[i], addends.last(tallies[i])) > 0) {
        addends.setLast(tallies[i], positions[i]);
      }
    }
  }

  /** Steps the keys, once all runs are tallied, and adds those that it cannot to a list. */
  void finish(PassTerms pass, PassTimes times, IntList others) {
    for (FamilyTerms terms : families) {
      for (int from = 0; from < terms.summed.size(); from += MOST) {
        int count = 0;
        for (int i = from; i < Math.min(terms.summed.size(), from + MOST); i++) {
          int number = terms.summed.get(i);
          int head = window.groups.heads[number];
          if (talliesByNumber[number] == 0
              || (terms.family.wide == 0 && terms.underBusyParent(-1, matches, head) != 0)) {
            others.add(head);
          } else {
            talliesByKey[count] = talliesByNumber[number];
            positions[count++] = head;
          }
        }
        runs.run.find(matches, positions, count);
        partByOrder(count);
        runs.take(terms, positions, count, group -> step(group, terms, pass, times));
      }
      terms.summed.clear();
    }
    for (int i = 0; i < runs.left.size(); i++) {
      others.add(runs.left.get(i));
    }
    runs.left.clear();
  }

  private void partByOrder(int count) {
    for (int key = 0; key < count; key++) {
      int summary = window.summaries[positions[key]];
      long order = order(talliesByKey[key], Integer.bitCount(summary));
      orders[key] = order << RuleFamily.MOST_SLOTS | summary;
      runs.run.setApart(key, (char) ((orders[key] * 0x9E37_79B9_7F4A_7C15L) >>> 48));
    }
  }

  /** Lists the tallies that are not empty, each as its index plus one, from the lowest bits on. */
  private long order(int first, int count) {
    long order = 0;
    for (int index = 0; index < count; index++) {
      int tally = first + index * Addends.WIDTH;
      if (addends.isEmpty(tally)) {
        continue;
      }
      int rank = 0;
      for (int other = first; other < first + count * Addends.WIDTH; other += Addends.WIDTH) {
        if (other != tally && !addends.isEmpty(other)) {
          rank += window.compare(addends.last(other), addends.last(tally)) >>> 31;
        }
      }
      order |= (index + 1L) << (rank * ORDER_BITS);
    }
    return order;
  }

  private @Nullable RowColumns step(
      RowGroup group, FamilyTerms terms, PassTerms pass, PassTimes times) {
    long order = orders[group.keys[0]];
    for (int i = 0; i < group.before.count; i++) {
      tallies[i] = talliesByKey[group.keys[i]];
      if (orders[group.keys[i]] != order) {
        return null;
      }
    }
    sums.start(group.before);
    for (long rest = order >>> RuleFamily.MOST_SLOTS; rest != 0; rest >>>= ORDER_BITS) {
      int offset = ((int) (rest & ((1 << ORDER_BITS) - 1)) - 1) * Addends.WIDTH;
      Entrance entrance = pass.entrances[matches.entrances[addends.last(tallies[0] + offset)]];
      long members = pass.applying[entrance.id];
      sums.add(entrance, members, sums.field(entrance, members), addends, tallies, offset);
    }
    RowColumns after = sums.addUp(times.cutNs());
    if (after == null || mayRestartAndFallDue(after, times)) {
      return null;
    }
    runs.markEventful(terms, terms.membersOf(window.summaries[group.positions[0]]), after);
    return after;
  }

  /** Whether a timer that one event restarts could fall due before the next. */
  private static boolean mayRestartAndFallDue(RowColumns rows, PassTimes times) {
    long shortestNs = RowColumns.least(rows.shape.shortestNs, 0, rows.shape.stamps);
    return rows.shape.timed != 0
        && times.cutNs() + shortestNs <= times.untilNs() + 2L * times.errorNs();
  }

  long bytes() {
    return (long) Integer.BYTES * talliesByNumber.length + 2L * Long.BYTES * keys.length;
  }
}
