package io.slicewatch.engine.races;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.races.Slices.Match;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events of a block whose bounds reach into time that was judged without them. The events
 * that they race with may be forgotten. A lane logs each {@linkplain Sources#partlyLate once more},
 * as late, at a place within its bound, so that record is always in the same block.
 */
public final class PartlyLate {
  private record Name(long incarnation, long sequence) {}

  private final Sources sources;
  private final Map<Name, Long> placesNs = new HashMap<>();

  public PartlyLate(Sources sources, EventBlock block) {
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
    Long placeNs = placeNs(block, match.event());
    return placeNs != null && match.route().appliesAt(placeNs);
  }

  private @Nullable Long placeNs(EventBlock block, int event) {
    long incarnation = Sources.partlyLate(sources.incarnation(block.source(event)));
    return placesNs.get(new Name(incarnation, block.sequence(event)));
  }

  /**
   * Cuts off the parts of their bounds that an engine which kept up has judged without them, if a
   * cut is still short of those. An engine that is behind then gives the same verdicts.
   *
   * @return the last time that may be judged with this block
   */
  public long hideFromSteps(EventBlock block, long cutNs) {
    long lastNs = Long.MAX_VALUE;
    for (int event = 0; !isEmpty() && event < block.size(); event++) {
      Long placeNs = placeNs(block, event);
      if (placeNs != null && placeNs - 1 > cutNs) {
        block.raiseEarliest(event, placeNs);
        lastNs = Math.min(lastNs, placeNs - 1);
      }
    }
    return lastNs;
  }

  boolean isEmpty() {
    return placesNs.isEmpty();
  }
}
