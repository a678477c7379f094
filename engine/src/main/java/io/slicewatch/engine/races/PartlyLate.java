package io.slicewatch.engine.races;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.races.Slices.Match;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the events of a block whose bounds reach into time that was judged without them. The events
 * that they race with may be forgotten. A lane logs each {@linkplain Sources#partlyLate once more},
 * as late, at a place within its bound, so that record is always in the same block.
 */
final class PartlyLate {
  private record Name(long incarnation, long sequence) {}

  private final Sources sources;
  private final Map<Name, Long> placesNs = new HashMap<>();

  PartlyLate(Sources sources, EventBlock block) {
    this.sources = sources;
    for (int event = 0; event < block.size(); event++) {
      if ((block.flags(event) & EventBlock.LATE) != 0) {
        placesNs.put(
            new Name(sources.incarnation(block.source(event)), block.sequence(event)),
            block.timeNs(event));
      }
    }
  }

  /** Whether an event is one of them, and its rule was in force in that time. */
  boolean has(EventBlock block, Match match) {
    long incarnation = Sources.partlyLate(sources.incarnation(block.source(match.event())));
    Long placeNs = placesNs.get(new Name(incarnation, block.sequence(match.event())));
    return placeNs != null && match.route().appliesAt(placeNs);
  }

  boolean isEmpty() {
    return placesNs.isEmpty();
  }
}
