package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.order.Surroundings;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The events around a pass that the sieve had no need of, but whose keys go to the engine, which
 * must see all of a key's events.
 */
final class Escorts {
  private static final IntList NONE = new IntList();

  private final MatchWindow window;
  private final PassMatches matches;
  private final Map<Integer, IntList> positionsByHead = new HashMap<>();

  Escorts(MatchWindow window) {
    this.window = window;
    this.matches = window.matches;
  }

  /** Returns what chooses the events of some heads' keys. */
  Surroundings.Chooser chooserOf(IntList heads) {
    IntList hashes = new IntList();
    for (int i = 0; i < heads.size(); i++) {
      hashes.add((int) matches.hashes[heads.get(i)]);
    }
    KeyFilter keys = Objects.requireNonNull(KeyFilter.of(hashes));
    return (run, _, marks) -> keys.mark(run.own(), run.count(), marks);
  }

  /** Gives the matches that have been added since the grouping to those of some heads' keys. */
  void assign(Iterable<IntList> lists, PassTerms pass) {
    Map<Long, Integer> headsByHash = new HashMap<>();
    for (IntList heads : lists) {
      for (int i = 0; i < heads.size(); i++) {
        headsByHash.put(matches.hashes[heads.get(i)], heads.get(i));
      }
    }
    for (int position = window.grouped; position < matches.size; position++) {
      Integer head = headsByHash.get(matches.hashes[position]);
      if (head != null
          && pass.families[matches.entrances[head]].equals(
              pass.families[matches.entrances[position]])
          && window.hasKeyOf(head, position)) {
        positionsByHead.computeIfAbsent(head, _ -> new IntList()).add(position);
      }
    }
  }

  /** Puts a key's escorts in the window's order from an index, and returns the end. */
  int collect(int head, int from) {
    IntList positions = positionsByHead.isEmpty() ? NONE : positionsByHead.getOrDefault(head, NONE);
    for (int i = 0; i < positions.size(); i++) {
      window.order[from + i] = positions.get(i);
    }
    return from + positions.size();
  }
}
