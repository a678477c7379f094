package io.slicewatch.engine.sieve;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.order.TimeSort;
import io.slicewatch.engine.paths.MatchColumns;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.WideKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PassMatches} of one pass, {@linkplain KeyGroups grouped} by key. A match is named by
 * its position in their arrays, and a key by its head, which is the position of its last match.
 */
final class MatchWindow {
  static final int NONE = -1;

  /** In a summary: some event is odd, or is of a type that the engine wants to see. */
  static final int UNUSUAL = 1 << RuleFamily.MOST_SLOTS;

  /** A flag beside those of {@link MatchColumns}: the match's time makes it odd. */
  private static final int BADLY_TIMED = 2 * MatchColumns.ELSEWHERE;

  private static final int ODD = EventBlock.LOST | EventBlock.LATE | BADLY_TIMED;

  /** What the sort takes for each match. */
  private static final int BYTES_PER_MATCH = 20;

  final PassMatches matches;
  final KeyGroups groups = new KeyGroups();

  /** By head, a bit for each slot that its key's events have, and {@link #UNUSUAL}. */
  int[] summaries = {};

  /** The positions of the key that was last {@linkplain #collect collected}. */
  int[] order = {};

  /** The matches from this position on came after the grouping, and are in no group. */
  int grouped;

  private final Sources sources;
  private final TimeSort sort = new TimeSort(this::compareTie);

  MatchWindow(PassMatches matches, Sources sources) {
    this.matches = matches;
    this.sources = sources;
  }

  /** Whether a match is lost, late or otherwise not to be taken here, for any rule. */
  boolean isOdd(int position) {
    return (matches.flags[position] & ODD) != 0;
  }

  void markOdd(int position) {
    matches.flags[position] |= BADLY_TIMED;
    matches.allFlags |= BADLY_TIMED;
  }

  boolean isAnyOdd() {
    return (matches.allFlags & ODD) != 0;
  }

  /** Returns the matches that lack a key. */
  IntList parents(PassTerms pass) {
    IntList parents = new IntList();
    for (int run = 0; run < matches.runCount; run++) {
      int from = matches.runStarts[run];
      int to = pass.isParent[matches.entrances[from]] ? matches.runStarts[run + 1] : from;
      for (int position = from; position < to; position++) {
        parents.add(position);
      }
    }
    return parents;
  }

  /** Groups the other matches by key, but for those that are idle. */
  void group(PassTerms pass, IdleMatches idle) {
    groups.start(matches);
    idle.start(pass);
    for (int run = 0; run < matches.runCount; run++) {
      int from = matches.runStarts[run];
      if (!pass.isParent[matches.entrances[from]]) {
        idle.listOthers(pass, from, matches.runStarts[run + 1]);
      }
    }
    groups.group(matches.hashes);
    summaries = groups.summaries;
    grouped = matches.size;
    makeRoomToSort();
    for (int position = 0; isAnyOdd() && position < matches.size; position++) {
      summaries[position] |= isOdd(position) ? UNUSUAL : 0;
    }
    for (int i = 0; isAnyOdd() && i < groups.candidateCount; i++) {
      summaries[groups.heads[groups.numbers[i]]] |= isOdd(groups.candidates[i]) ? UNUSUAL : 0;
    }
  }

  void makeRoomToSort() {
    order = sort.start(matches.size);
  }

  /** Whether a match has the key of one of a head's group. */
  boolean hasKeyOf(int head, int position) {
    boolean has = matches.haveOneKey(head, position);
    for (int i = 2; !has && i <= groups.sizes[head]; i++) {
      has = matches.haveOneKey(groups.grouped[groups.ends[head] - i], position);
    }
    return has;
  }

  /**
   * Puts a key's positions, or a parent's one, in {@link #order} from an index. Returns the end.
   */
  int collect(int head, int from) {
    int count = Math.max(1, groups.sizes[head]);
    if (count == 1) {
      order[from] = head;
    } else {
      System.arraycopy(groups.grouped, groups.ends[head] - count, order, from, count);
    }
    return from + count;
  }

  /** Puts the first so many of {@link #order} in the trace's order. */
  void sort(int count) {
    sort.sort(matches.timesNs, count);
  }

  /** Orders two matches as the trace does. */
  int compare(int position, int other) {
    int byTime = Long.compare(matches.timesNs[position], matches.timesNs[other]);
    return byTime != 0 ? byTime : compareTie(position, other);
  }

  private int compareTie(int position, int other) {
    int bySource = sources.compare(source(position), source(other));
    return bySource != 0
        ? bySource
        : Long.compare(matches.sequence(position), matches.sequence(other));
  }

  private int source(int position) {
    return RowImage.source(matches.origins[position]);
  }

  /** Whether the first so many of {@link #order}, which have one hash, also have one key. */
  boolean haveOneKey(int count) {
    boolean isSame = true;
    for (int i = 1; i < count; i++) {
      isSame &= matches.haveOneKey(order[0], order[i]);
    }
    return isSame;
  }

  /** Returns one of a key's positions whose event has wide keys, or else its head. */
  int widest(int head, PassTerms pass) {
    if (groups.sizes[head] > 1 && pass.families[matches.entrances[head]].family.wide != 0) {
      for (int i = groups.ends[head] - groups.sizes[head]; i < groups.ends[head]; i++) {
        if (matches.wideKeyLengths[groups.grouped[i]] != 0) {
          return groups.grouped[i];
        }
      }
    }
    return head;
  }

  /** Returns the place of the row of a match's key. */
  long find(RingStore rings, RuleFamily family, int position) {
    int at = matches.keysAt[position];
    int length = matches.keyLengths[position];
    return rings.find(matches.hashes[position], family, matches.bytes, at, length);
  }

  /** Stores the row of a match's key. See {@link RingStore#put}. */
  void put(RingStore rings, int position, long place, RowImage row, @Nullable WideKeys wide) {
    int at = matches.keysAt[position];
    int length = matches.keyLengths[position];
    rings.put(matches.hashes[position], place, matches.bytes, at, length, row, wide);
  }

  /** Points at a match's wide keys. */
  WideKeys wideKeys(int position, WideKeys into) {
    int length = matches.wideKeyLengths[position];
    return into.set(
        matches.bytes, matches.wideKeysAt[position], length, matches.wideHashes[position]);
  }

  /** Whether those of the first so many of {@link #order} that have wide keys have these. */
  boolean haveWideKeys(int count, WideKeys keys) {
    boolean areSame = true;
    for (int i = 0; i < count; i++) {
      int at = matches.wideKeysAt[order[i]];
      int end = at + matches.wideKeyLengths[order[i]];
      areSame &=
          end == at
              || Arrays.equals(keys.bytes, keys.at, keys.at + keys.length, matches.bytes, at, end);
    }
    return areSame;
  }

  /** Returns the worst graded error among the first so many of {@link #order}. */
  int worstErrorNs(int count) {
    int grade = ErrorGrade.EXACT;
    for (int i = 0; i < count; i++) {
      grade = Math.max(grade, RowImage.grade(matches.origins[order[i]]));
    }
    return ErrorGrade.errorNs(grade);
  }

  long earliestNs(int position) {
    return matches.timesNs[position] - matches.earlyNs(position);
  }

  long latestNs(int position) {
    return matches.timesNs[position] + matches.lateNs(position);
  }

  /** Counts by entrance the matches that are due, as the engine would. */
  int[] countDue(PassTimes times, int entranceCount) {
    int[] counts = new int[entranceCount];
    for (int run = 0; run < matches.runCount; run++) {
      int from = matches.runStarts[run];
      counts[matches.entrances[from]] += countDue(times, from, matches.runStarts[run + 1]);
    }
    return counts;
  }

  private int countDue(PassTimes times, int from, int to) {
    int count = 0;
    for (int position = from; position < to; position++) {
      count += times.oneIfDue(matches.timesNs[position]);
    }
    boolean isAnyElsewhere = (matches.allFlags & MatchColumns.ELSEWHERE) != 0;
    for (int position = isAnyElsewhere ? from : to; position < to; position++) {
      count -= !matches.counts(position) && times.isDue(matches.timesNs[position]) ? 1 : 0;
    }
    return count;
  }

  long bytes() {
    return (long) BYTES_PER_MATCH * summaries.length + groups.bytes() + matches.memoryBytes();
  }
}
