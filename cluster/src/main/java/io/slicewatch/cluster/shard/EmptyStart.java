package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.shard.StateReader.Part;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.rows.Engine;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes a state for positions whose every copy is lost. It has no instance, and reads all that the
 * lanes still hold. A gap of every type, from the beginning of time, stands for the rest.
 *
 * <p>The notices of gaps that are still open may have been trimmed too, so it asks each lane first.
 */
final class EmptyStart {
  private final ShardSite site;
  private final PositionRange range;
  private final Map<Integer, Long> offsets = new TreeMap<>();
  private final Map<Integer, LaneMessage.OpenGaps> answers = new TreeMap<>();

  EmptyStart(ShardSite site, PositionRange range) {
    this.site = site;
    this.range = range;
    site.map().lanes().forEach(lane -> offsets.put(lane.id(), lane.trimOffset()));
  }

  /** Asks the lanes that have not answered. */
  void ask() {
    offsets.forEach((lane, offset) -> {
      if (!answers.containsKey(lane)) {
        site.context.send(site.map().log(lane).primary(), new LaneMessage.AskGaps(offset));
      }
    });
  }

  /** Gives the state once every lane has answered. */
  @Nullable Part take(LaneMessage.OpenGaps answer) {
    answers.put(answer.lane(), answer);
    return answers.keySet().containsAll(offsets.keySet()) ? start() : null;
  }

  private Part start() {
    Shard.LOG.warn("{} starts {} again with a gap, as no running node has its state", site, range);
    long untilNs =
        answers.values().stream().mapToLong(LaneMessage.OpenGaps::untilNs).max().orElseThrow();
    long id = site.context.random().nextLong(1, Long.MAX_VALUE);
    Gap forgotten = new Gap(id, Gap.SEVERAL_SOURCES, site.typeNames(), 0, Gap.Reason.FORGOTTEN);
    BitSet rules = new BitSet();
    rules.set(0, site.program().rules().size());
    Engine engine = site.newEngine(range);
    engine.apply(new GapNotice.Stretch(0, forgotten, untilNs), rules);
    for (LaneMessage.OpenGaps answer : answers.values()) {
      answer.gaps().forEach(gap -> engine.apply(new GapNotice.Opened(0, gap), rules));
      new TreeMap<>(answer.sampledUntilNs())
          .forEach((type, endNs) -> {
            long gapId = site.context.random().nextLong(1, Long.MAX_VALUE);
            Gap sampled = new Gap(gapId, Gap.SEVERAL_SOURCES, List.of(type), 0, Gap.Reason.SAMPLED);
            engine.apply(new GapNotice.Stretch(0, sampled, endNs), rules);
          });
    }
    return new Part(engine, offsets);
  }
}
