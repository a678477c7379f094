package io.slicewatch.engine.sieve;

import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RuleFamily;
import java.util.function.Function;

/**
 * Tables for one pass that say, for each {@link Entrance}, which rules take its events and which of
 * those need the engine to see them. They come from the {@link FamilyTerms}.
 */
final class PassTerms {
  final Entrance[] entrances;
  final FamilyTerms[] families;
  final boolean[] isParent;

  /** What an entrance's event adds to its key's {@linkplain MatchWindow#summaries summary}. */
  final int[] summaries;

  /** The members in the pass that take an entrance's events. */
  final long[] applying;

  /** Those of them for which the engine must see each one. */
  final long[] wanting;

  PassTerms(Families all, Function<RuleFamily, FamilyTerms> terms, long timeNs) {
    int count = all.entranceCount();
    entrances = new Entrance[count];
    families = new FamilyTerms[count];
    isParent = new boolean[count];
    summaries = new int[count];
    applying = new long[count];
    wanting = new long[count];
    for (int id = 0; id < count; id++) {
      Entrance entrance = all.entrance(id);
      entrances[id] = entrance;
      families[id] = terms.apply(entrance.family);
      applying[id] = families[id].active & entrance.membersAt(timeNs);
      wanting[id] = families[id].wanting(entrance, applying[id]);
      isParent[id] = applying[id] != 0 && !entrance.isWhole();
      if (applying[id] != 0 && entrance.isWhole()) {
        summaries[id] = 1 << entrance.slot | (wanting[id] != 0 ? MatchWindow.UNUSUAL : 0);
        families[id].admit(entrance, applying[id]);
      }
    }
  }

  /** Leaves out the members that are no longer active. */
  void narrow() {
    for (int id = 0; id < entrances.length; id++) {
      applying[id] &= families[id].active;
      wanting[id] &= families[id].active;
    }
  }
}
