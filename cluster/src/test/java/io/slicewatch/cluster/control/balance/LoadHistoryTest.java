package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardLoad;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LoadHistoryTest {
  private static final int RULE = 0;

  private final Model model = new Model(1, 3, 3, 4);

  @Test
  void aRemovedRuleIsStoppedEarlyOnlyIfNoCopyOfARangeGetsThrough() {
    model.run(5);
    List<ShardCopy> twins = Range.of(model.map).getFirst().copies();

    askToStop(twins.getFirst(), 100);
    assertThat(model.history.runawayStopsNs(model.map)).isEmpty();

    askToStop(twins.getLast(), 200);
    assertThat(model.history.runawayStopsNs(model.map)).isEqualTo(Map.of(RULE, 100L));
  }

  private void askToStop(ShardCopy copy, long stopNs) {
    ShardLoad last = Objects.requireNonNull(model.history.latest(copy.id()));
    model.history.record(
        model.map,
        new ShardLoad(
            copy.id(),
            0,
            0,
            0,
            0,
            0,
            1,
            0,
            last.work(),
            last.rowSplit(),
            List.of(),
            List.of(),
            Map.of(RULE, stopNs),
            0,
            Map.of(),
            Map.of(),
            false,
            1,
            0));
  }
}
