package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three zones, which go by the hosts' numbers. */
class ZoneTrafficTest {
  private static final int ZONES = 3;

  @Test
  void aZoneWithACopyOfALaneGetsItsEventsFromThatCopyAndNoLater() {
    Duration withoutZones;
    try (Pingers rig = new Pingers(6, 3, 0)) {
      rig.ping(10);
      withoutZones = rig.takeWorstAlert();
    }
    try (Pingers rig = new Pingers(6, 3, ZONES)) {
      List<Integer> feedingBackups = new ArrayList<>();
      rig.world
          .network()
          .addObserver((from, to, message) -> {
            if (message instanceof FeedMessage.Delivery delivery) {
              List<Integer> pair = rig.lane(delivery.lane()).open().holders();
              if (from.node() % ZONES != to.node() % ZONES) {
                assertThat(pair).noneMatch(copy -> copy % ZONES == to.node() % ZONES);
              } else if (from.node() == pair.getLast()) {
                feedingBackups.add(delivery.lane());
              }
            }
          });
      rig.ping(10);
      assertThat(rig.takeWorstAlert()).isLessThan(withoutZones.plusMillis(50));

      // A backup takes over its primary's state once a minute, and its feed starts anew.
      rig.ping(70);

      assertThat(feedingBackups).contains(0, 1, 2);
      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofMillis(1200));
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void busySourcesMoveToALaneInTheirZone() {
    try (Pingers rig = new Pingers(3, 3, ZONES)) {
      assertThat(strays(rig)).isNotEmpty();
      rig.ping(25);
      for (int round = 0; round < 300; round++) {
        rig.sources.forEach(source -> source.emit("unwatched", Map.of()));
        rig.world.runFor(Duration.ofMillis(20));
      }
      rig.ping(3);

      assertThat(strays(rig)).isEmpty();
      rig.assertEveryPingIsOneViolation();
    }
  }

  /** The sources whose next event is accepted in another zone. */
  private static List<String> strays(Pingers rig) {
    List<String> strays = new ArrayList<>();
    for (Application source : rig.sources) {
      long before = acceptedIn(rig, source.host().id() % ZONES);
      source.emit("unwatched", Map.of());
      rig.world.runFor(Duration.ofMillis(500));
      if (acceptedIn(rig, source.host().id() % ZONES) == before) {
        strays.add(source.name());
      }
    }
    return strays;
  }

  private static long acceptedIn(Pingers rig, int zone) {
    return rig.cluster.map().lanes().stream()
        .map(LogChain::primary)
        .filter(primary -> primary.node() % ZONES == zone)
        .map(primary ->
            rig.operator.await(primary, new LaneMessage.Query(false), Duration.ofSeconds(1)))
        .mapToLong(status -> ((LaneStatus) status.orElseThrow()).accepted())
        .sum();
  }
}
