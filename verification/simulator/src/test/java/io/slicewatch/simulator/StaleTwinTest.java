package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Lanes are trimmed up to the checkpoints that were reported, so a copy must not go back on one.
 */
class StaleTwinTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(hold: key)

      rule once per hold { state start { on hold -> done } }
      """;

  private final Map<Integer, Long> reported = new HashMap<>();
  private final List<String> wentBack = new ArrayList<>();
  private boolean hasAskedTwin;

  StaleTwinTest() {
    super(new Shape(5, 5, 1, 1, 1 << 17, Duration.ofSeconds(30)), RULES);
  }

  @Test
  void aCopyKeepsItsCheckpointIfItsTwinIsBehindThat() {
    Application holds = connect("holds", "hold");
    ShardCopy twin = cluster.map().shards().getLast();
    ShardCopy copy = cluster.map().shards().getFirst();
    watch(copy);
    runUnderLoad(holds, 3_000);
    Host twinHost = world.host(twin.node());
    Host host = world.host(copy.node());

    // A twin that wakes from a pause takes itself for caught up.
    for (int tries = 0; tries < 100 && !twinHost.paused(); tries++) {
      twinHost.pause();
      runUnderLoad(holds, 250);
      Map<Integer, Long> before = Map.copyOf(reported);
      for (int waited = 0; waited < 300 && before.equals(reported); waited += 10) {
        runUnderLoad(holds, 10);
      }
      if (before.equals(reported)) {
        twinHost.resume();
        runUnderLoad(holds, 130);
      }
    }
    assertThat(twinHost.paused()).isTrue();
    hasAskedTwin = false;
    host.kill();
    cluster.boot(host);
    assertThat(world.runUntil(() -> hasAskedTwin, Duration.ofSeconds(2))).isTrue();
    run(10);
    twinHost.resume();
    runUnderLoad(holds, 3_000);

    assertThat(wentBack).isEmpty();
  }

  private void watch(ShardCopy copy) {
    world
        .network()
        .addObserver((from, to, message) -> {
          if (from.node() != copy.node()) {
            return;
          }
          switch (message) {
            case CopyCheckpointed checkpoint ->
                checkpoint
                    .offsets()
                    .forEach((lane, offset) -> reported.merge(lane, offset, Math::max));
            case ShardMessage.FetchState _ -> hasAskedTwin = true;
            case FeedMessage.Subscribe subscribe ->
                subscribe.subscriptions().stream()
                    .filter(one -> one.nextOffset() < reported.getOrDefault((int) to.id(), 0L))
                    .forEach(one -> wentBack.add(one + " after " + reported));
            default -> {}
          }
        });
  }

  private void runUnderLoad(Application holds, int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      for (int i = 0; i < 10; i++) {
        holds.emit("hold", Map.of("hold", "h" + i));
      }
      run(10);
    }
  }
}
