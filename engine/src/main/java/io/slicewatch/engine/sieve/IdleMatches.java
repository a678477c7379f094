package io.slicewatch.engine.sieve;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.memory.HashBits;
import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.rings.FamilyKeys;
import io.slicewatch.engine.rings.RingStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches that can do nothing, in families that have fewer instances than events in the
 * pass, as when each payment is checked against a few blocked accounts. Such a match can change no
 * state, and its key has no row, no event of another kind, and nothing in the engine.
 */
final class IdleMatches {
  /** A filter pays only for more matches than this. */
  private static final int LEAST_MATCHES = 8;

  private final RingStore rings;
  private final MatchWindow window;
  private final PassMatches matches;
  private final int[] positions = new int[MOST];
  private final int[] marks = new int[MOST];

  /** By family, the keys that are not idle, but for the engine's. It is null if any may not be. */
  private @Nullable HashBits[] busyKeys = {};

  IdleMatches(RingStore rings, MatchWindow window) {
    this.rings = rings;
    this.window = window;
    this.matches = window.matches;
  }

  /** Call it once the families know what the engine holds. */
  void start(PassTerms pass) {
    int[] candidates = new int[rings.families().familyCount()];
    busyKeys = new HashBits[candidates.length];
    for (int run = 0; run < matches.runCount; run++) {
      int id = matches.entrances[matches.runStarts[run]];
      int count = matches.runStarts[run + 1] - matches.runStarts[run];
      candidates[pass.families[id].family.id] += mayBeIdle(pass, id) ? count : 0;
    }
    for (int run = 0; run < matches.runCount; run++) {
      int id = matches.entrances[matches.runStarts[run]];
      FamilyTerms terms = pass.families[id];
      int family = terms.family.id;
      if (candidates[family] > LEAST_MATCHES && terms.isKnownByKey()) {
        busyKeys[family] = FamilyKeys.of(rings, terms.family, candidates[family]);
      }
      candidates[family] = 0;
      HashBits keys = busyKeys[family];
      if (keys != null && (!mayBeIdle(pass, id) || window.isAnyOdd())) {
        addBusy(keys, run, !mayBeIdle(pass, id));
      }
    }
  }

  /** Events that change nothing in any state cannot race with each other. */
  private static boolean mayBeIdle(PassTerms pass, int entrance) {
    int busy = pass.families[entrance].openingSlots | MatchWindow.UNUSUAL;
    boolean mayBe = pass.summaries[entrance] != 0 && (pass.summaries[entrance] & busy) == 0;
    for (long rest = pass.applying[entrance]; mayBe && rest != 0; rest &= rest - 1) {
      mayBe = pass.entrances[entrance].route(Long.numberOfTrailingZeros(rest)).isReader();
    }
    return mayBe;
  }

  private void addBusy(HashBits keys, int run, boolean areAllBusy) {
    for (int position = matches.runStarts[run]; position < matches.runStarts[run + 1]; position++) {
      if (areAllBusy || window.isOdd(position)) {
        keys.add((int) matches.hashes[position]);
      }
    }
  }

  /** Whether most of a family's matches are likely to be idle. */
  boolean thinsOut(FamilyTerms terms) {
    return busyKeys[terms.family.id] != null;
  }

  /** Lists those of a run's positions that are not idle, to be grouped. */
  void listOthers(PassTerms pass, int from, int to) {
    FamilyTerms terms = pass.families[matches.entrances[from]];
    int summary = pass.summaries[matches.entrances[from]];
    HashBits keys = busyKeys[terms.family.id];
    if (keys == null) {
      window.groups.list(from, to, summary);
      return;
    }
    for (int i = 0; i < to - from; i++) {
      positions[i] = from + i;
    }
    Arrays.fill(marks, 0, to - from, 0);
    terms.markHeld(terms.active, matches.hashesOf(positions, to - from), marks);
    for (int position = from; position < to; position++) {
      if (marks[position - from] != 0 || keys.mayHave((int) matches.hashes[position])) {
        window.groups.list(position, position + 1, summary);
      }
    }
  }
}
