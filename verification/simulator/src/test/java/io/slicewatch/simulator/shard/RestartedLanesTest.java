package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.LaneStatus.Pressure;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane with a new primary takes the backlog that is promised, and no more. */
class RestartedLanesTest {
  private static final String RULES =
      """
      event pay(id: key)
      rule once per id { expect pay at most once in any 1s }
      """;

  private final ShardRig rig =
      new ShardRig(RULES, new Shape(3, 3, 1, 2, 1L << 30, Duration.ofSeconds(2)));

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 4, 5, 8, 12, 3600})
  void aLaneThatHasSaidThatItAcceptsEventsGoesOnAcceptingThem(int secondsDown) {
    rig.run(20);
    restartAfter(secondsDown);

    List<Pressure> seen = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      rig.world.runFor(Duration.ofMillis(100));
      notePressure(seen);
    }

    assertThat(seen).containsOnly(Pressure.NONE);
  }

  @Test
  void aFailoverGivesShardsThatAreSilentNoNewAllowance() {
    rig.run(20);
    rig.world.network().setFilter((_, _, message) -> message instanceof FeedMessage.Subscribing);
    rig.run(400);
    rig.world.host(rig.cluster.map().log(0).primary().node()).kill();
    rig.run(10);

    LaneStatus lane =
        rig.ask(rig.cluster.map().log(0).primary(), new LaneMessage.Query(false), LaneStatus.class);
    assertThat(Duration.ofNanos(requireNonNull(lane.allowance()).leftNs()))
        .isBetween(Duration.ofSeconds(175), Duration.ofSeconds(200));
  }

  private void restartAfter(int seconds) {
    rig.cluster.hosts().forEach(Host::kill);
    rig.run(seconds);
    rig.cluster.hosts().forEach(rig.cluster::boot);
  }

  private void notePressure(List<Pressure> seen) {
    rig.operator
        .await(
            rig.cluster.map().log(0).primary(),
            new LaneMessage.Query(false),
            Duration.ofMillis(100))
        .filter(LaneStatus.class::isInstance)
        .ifPresent(status -> seen.add(((LaneStatus) status).pressure()));
  }
}
