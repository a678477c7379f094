package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * One busy source and many quiet ones, while lanes cannot reach the shards of other nodes, and the
 * disks have no room for a backlog.
 */
class BackpressureTest extends ClusterScenario {
  private static final String RULES =
      """
      event tick(counter: key, n: int)
      rule in_order per counter {
        var last: int = 0
        state start { on tick if n - 1 == last set last = n  on tick fail "out of order" }
      }
      """;
  private static final int BUSY_TICKS_A_ROUND = 100;
  private static final long ROUND_NS = 100_000_000;

  private final Operator operator = new Operator(cluster);
  private final List<EventSchema> schemas = List.of(RuleSet.compile(RULES).event("tick"));
  private final List<Application> sources = new ArrayList<>();
  private int rounds;

  BackpressureTest() {
    super(new Shape(4, 4, 2, 2, 1L << 30, Duration.ofSeconds(6)), RULES);
    cluster.hosts().forEach(host -> host.disk().setCapacity(1L << 30));
  }

  @Test
  void allAreHeldAtOneMomentAndAllCatchUpEvenIfTheyMove() {
    world.runUntil(cluster::isReady, Duration.ofSeconds(5));
    for (int i = 0; i < 12; i++) {
      sources.add(new Application(cluster, "s" + i, schemas, 4 << 20, 100));
    }
    world.runUntil(() -> sources.stream().allMatch(Application::isWatched), Duration.ofSeconds(9));
    play(2);
    world.network().setFilter((_, _, message) -> message instanceof FeedMessage.Delivery);
    play(10);

    for (int lane = 0; lane < 2; lane++) {
      LaneStatus status = status(lane);
      assertThat(status.pressure()).isEqualTo(LaneStatus.Pressure.SHARDS);
      assertThat(status.sources())
          .isNotEmpty()
          .allMatch(source -> source.promiseNs() - status.frontier().commonNs() <= ROUND_NS)
          .allMatch(source -> source.state() == LaneStatus.State.HELD_BACK);
    }

    operator.ask(cluster.map().log(0).primary(), new LaneMessage.Shed(1, 1), _ -> {});
    play(15);
    world.network().setFilter((_, _, _) -> false);
    play(5);
    world.runFor(Duration.ofSeconds(1));

    assertThat(status(0).openSources()).isZero();
    assertThat(status(0).accepted() + status(1).accepted())
        .isEqualTo((long) rounds * (BUSY_TICKS_A_ROUND + sources.size() - 1));
    assertThat(subscriber.verdicts()).isEmpty();
  }

  @Test
  void noEventIsSentTwiceHoweverLongItIsHeldBack() {
    AtomicLong sent = new AtomicLong();
    world
        .network()
        .setFrameObserver(frame -> {
          if (DataFrame.isData(frame, 0, frame.length)) {
            sent.addAndGet(new DataFrame().read(frame, 0, frame.length).count());
          }
        });
    world.runUntil(cluster::isReady, Duration.ofSeconds(5));
    for (int i = 0; i < 4; i++) {
      sources.add(new Application(cluster, "s" + i, schemas, 4 << 20, 100));
    }
    world.runUntil(() -> sources.stream().allMatch(Application::isWatched), Duration.ofSeconds(9));
    play(2);

    world.network().setFilter((_, _, message) -> message instanceof FeedMessage.Delivery);
    play(20);
    assertThat(sent.get())
        .isEqualTo(status(0).accepted() + status(1).accepted())
        .isLessThan(10_000);

    world.network().setFilter((_, _, _) -> false);
    play(8);
    world.runFor(Duration.ofSeconds(1));
    assertThat(sent.get())
        .isEqualTo(status(0).accepted() + status(1).accepted())
        .isEqualTo((long) rounds * (BUSY_TICKS_A_ROUND + sources.size() - 1));
    assertThat(subscriber.verdicts()).isEmpty();
  }

  @Test
  void aSourceThatOverflowsForLongHoldsNobodyBackOnceTheShardsHaveRoom() {
    world.runUntil(cluster::isReady, Duration.ofSeconds(5));
    sources.add(new Application(cluster, "busy", schemas, 256 << 10, 100));
    sources.add(new Application(cluster, "quiet", schemas, 4 << 20, 100));
    world.runUntil(() -> sources.stream().allMatch(Application::isWatched), Duration.ofSeconds(9));
    play(2);

    // A busy application emits between any two steps of its sender.
    world
        .network()
        .setFrameObserver(
            _ -> sources.getFirst().emit("tick", Map.of("counter", "extra", "n", 0L)));
    // Shards get their input in brief spells, so the cluster stays behind while it moves on.
    world
        .network()
        .setFilter(
            (_, _, message) -> message instanceof FeedMessage.Delivery && rounds % 200 < 196);
    play(120);
    world.network().setFilter((_, _, _) -> false);
    play(30);

    assertThat(sources.getFirst().dropped()).isGreaterThan(10_000);
    for (int lane = 0; lane < 2; lane++) {
      LaneStatus status = status(lane);
      assertThat(status.nowNs() - status.frontier().ofType("tick")).isLessThan(10 * ROUND_NS);
    }
  }

  private void play(int seconds) {
    for (int end = rounds + 10 * seconds; rounds < end; rounds++) {
      for (Application source : sources) {
        int ticks = source.equals(sources.getFirst()) ? BUSY_TICKS_A_ROUND : 1;
        for (long n = 1; n <= ticks; n++) {
          source.emit("tick", Map.of("counter", source.name(), "n", (long) rounds * ticks + n));
        }
      }
      world.runFor(Duration.ofNanos(ROUND_NS));
    }
  }

  private LaneStatus status(int lane) {
    Address primary = cluster.map().log(lane).primary();
    return (LaneStatus)
        operator.await(primary, new LaneMessage.Query(true), Duration.ofSeconds(1)).orElseThrow();
  }
}
