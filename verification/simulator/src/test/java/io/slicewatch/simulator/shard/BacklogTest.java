package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardMessage.FetchState;
import io.slicewatch.cluster.shard.ShardMessage.Progress;
import io.slicewatch.cluster.shard.ShardMessage.Standing;
import io.slicewatch.cluster.shard.ShardMessage.StatePage;
import io.slicewatch.cluster.shard.ShardMessage.StateRefused;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A backlog waits in the lanes' logs. Nodes and emitters are small, so that every buffer fills. */
class BacklogTest {
  private static final String RULES =
      """
      event blob(id: key, body: text, bad: int)
      rule sound per id { state start { on blob if bad == 1 and body != "" fail "bad" } }
      """;
  private static final String BODY = "x".repeat(200);
  private static final int RATE = 1000;
  private static final int BAD_ONE_IN = 250;

  /** About eight seconds of one source's usual events. */
  private static final int BUFFER_BYTES = 512 << 10;

  private record Entry(int lane, long offset) {}

  private final ShardRig rig =
      new ShardRig(RULES, new Shape(7, 7, 2, 4, 16 << 20, Duration.ofSeconds(30)));
  private final List<Application> sources;
  private final List<String> planted = new ArrayList<>();
  private final Map<Entry, Integer> routings = new HashMap<>();
  private int emitted;

  BacklogTest() {
    List<EventSchema> schemas = List.of(RuleSet.compile(RULES).event("blob"));
    sources =
        IntStream.range(0, 4)
            .mapToObj(i -> new Application(rig.cluster, "s" + i, schemas, BUFFER_BYTES, 100))
            .toList();
    rig.await(() -> sources.stream().allMatch(Application::isWatched));
    play(RATE, 3);
    // Each routing decodes the frontier anew, and all the deliveries that it makes share that
    // object.
    Set<LaneFrontier> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    rig.world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof Delivery each
              && each.frontier() != null
              && seen.add(each.frontier())) {
            for (long offset = each.fromOffset(); offset < each.toOffset(); offset++) {
              routings.merge(new Entry(each.lane(), offset), 1, Integer::sum);
            }
          }
        });
  }

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void liveEntriesAreRoutedOnce() {
    play(RATE, 5);

    assertEveryVerdictRight();
    assertThat(mostRoutings()).isOne();
  }

  @Test
  void shardsThatStallForAMinuteLoseNothing() {
    stallShards();
    play(RATE, 60);
    List<LaneStatus.Pressure> inTheStall = pressures();
    resumeShards();
    // What was routed in the stall was lost on the way.
    routings.clear();
    play(RATE, 10);

    assertEveryVerdictRight();
    assertThat(inTheStall).containsOnly(LaneStatus.Pressure.NONE);
    assertRoutedTwiceOnAverageAtMost();
  }

  @Test
  void aFeedWhoseProcessWasStoppedInADeliveryGoesOnAtOnce() {
    stallShards();
    play(8 * RATE, 20);
    List<Delivery> deliveries = new ArrayList<>();
    rig.world
        .network()
        .addObserver((from, _, message) -> {
          if (message instanceof Delivery each && each.lane() == 0 && each.entryBytes() > 0) {
            if (deliveries.isEmpty()) {
              rig.world.host(from.node()).jumpMonotonicClock(Duration.ofSeconds(60));
            }
            deliveries.add(each);
          }
        });
    resumeShards();
    play(RATE, 5);

    assertThat(deliveries.getLast().toOffset()).isEqualTo(deliveries.getLast().endOffset());
  }

  @Test
  void aSurgeOfThreeTimesTheCapacityLosesNothing() {
    rig.world.costs().startCounting();
    play(RATE, 4);
    rig.world.costs().setPrices(Duration.ofSeconds(2).toNanos(), 0);
    play(6 * RATE, 15);
    play(RATE, 80);

    assertEveryVerdictRight();
    assertThat(rig.longestDelay("sound")).isGreaterThan(Duration.ofSeconds(15));
    assertRoutedTwiceOnAverageAtMost();
  }

  @Test
  void busyTwinsTakeNoInputWhileTheirLeadersCatchUpAndTakeOverFromOneThatDies() {
    rig.world.costs().startCounting();
    play(RATE, 4);
    rig.world.costs().setPrices(Duration.ofSeconds(1).toNanos(), 0);
    play(RATE, 5);
    Map<Long, Long> windows = new HashMap<>();
    rig.world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof FeedMessage.Subscribing each) {
            each.subscriptions().forEach(one -> windows.put(one.copy(), one.windowBytes()));
          }
        });
    stallShards();
    play(RATE, 20);
    resumeShards();
    play(RATE, 2);
    List<ShardCopy> paused =
        rig.copies().stream().filter(copy -> windows.getOrDefault(copy.id(), 1L) == 0).toList();
    assertThat(paused).extracting(ShardCopy::firstPosition).doesNotHaveDuplicates().isNotEmpty();

    rig.copies().stream()
        .filter(copy -> copy.firstPosition() == paused.getLast().firstPosition())
        .filter(copy -> !paused.contains(copy))
        .forEach(leader -> rig.world.host(leader.node()).kill());
    play(RATE, 40);
    rig.run(5);
    assertThat(rig.violated("sound", "id")).containsExactlyInAnyOrderElementsOf(planted);
    assertThat(rig.inconclusive()).isEmpty();
  }

  /** A feed keeps what it has routed for a session, in the room that leaders need. */
  @Test
  void aTwinThatPausesEndsItsSessions() {
    rig.world.costs().startCounting();
    play(RATE, 4);
    rig.world.costs().setPrices(Duration.ofSeconds(1).toNanos(), 0);
    play(RATE, 5);
    Map<Long, Subscription> lastByCopy = new HashMap<>();
    List<Boolean> pausesKeptSession = new ArrayList<>();
    rig.world
        .network()
        .addObserver((_, to, message) -> {
          if (message instanceof FeedMessage.Subscribing node && to.id() == 0) {
            for (Subscription each : node.subscriptions()) {
              Subscription last = lastByCopy.put(each.copy(), each);
              if (last != null && last.windowBytes() > 0 && each.windowBytes() == 0) {
                pausesKeptSession.add(last.session() == each.session());
              }
            }
          }
        });
    stallShards();
    play(RATE, 20);
    resumeShards();
    play(RATE, 5);

    assertThat(pausesKeptSession).containsOnly(false);
  }

  /** A copy that scouts leaves the backlog to its twin, so nobody would work it off. */
  @Test
  void aTwinDoesNotStayPausedForACopyThatScouts() {
    rig.world.costs().startCounting();
    play(RATE, 4);
    rig.world.costs().setPrices(Duration.ofSeconds(1).toNanos(), 0);
    play(RATE, 5);
    Map<Long, Long> windows = new HashMap<>();
    rig.world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof FeedMessage.Subscribing each) {
            each.subscriptions().forEach(one -> windows.put(one.copy(), one.windowBytes()));
          }
        });
    stallShards();
    play(RATE, 20);
    resumeShards();
    play(RATE, 2);
    ShardCopy paused =
        rig.copies().stream()
            .filter(copy -> windows.getOrDefault(copy.id(), 1L) == 0)
            .findAny()
            .get();

    Host host = rig.world.host(paused.node());
    Address address = ShardRig.address(paused);
    Actor twin = requireNonNull(host.actor(address));
    host.schedule(0, () -> twin.receive(address, new Progress(0, true, true, true)));
    rig.world.runFor(Duration.ofMillis(500));

    assertThat(windows.get(paused.id())).isPositive();
  }

  @Test
  void aTwinThatTrailsByThreeMinutesTakesItsLeadersStateThoughThatIsLate() {
    rig.world.costs().startCounting();
    play(RATE, 4);
    rig.world.costs().setPrices(Duration.ofSeconds(1).toNanos(), 0);
    play(RATE, 5);
    stallShards();
    play(RATE, 240);
    int slow = nodeWithOnlyShards().id();
    Map<Integer, Long> reachedNsByNode = new HashMap<>();
    ShardCopy twin = rig.copies().stream().filter(copy -> copy.node() == slow).findAny().get();
    Map<Long, Long> leadersLagNsByTransfer = new HashMap<>();
    rig.world
        .network()
        .addObserver((from, to, sent) -> {
          if (sent instanceof Standing standing && to.id() == twin.id()) {
            reachedNsByNode.put(from.node(), standing.reachedNs());
          } else if (sent instanceof StatePage page && page.last() && to.id() == twin.id()) {
            long reachedNs = requireNonNull(reachedNsByNode.get(from.node()));
            leadersLagNsByTransfer.put(page.transfer(), rig.world.trueTimeNs() - reachedNs);
          }
        });
    rig.world.network().setFilter((_, to, sent) -> to.node() == slow && sent instanceof Delivery);
    play(RATE, 60);
    resumeShards();
    play(RATE, 60);

    assertEveryVerdictRight();
    assertThat(leadersLagNsByTransfer.values())
        .as("one while the leader was late, and one once it was prompt")
        .map(lagNs -> lagNs > Duration.ofSeconds(60).toNanos())
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void aPausedNodeHoldsUpNoOther() {
    Host paused = nodeWithOnlyShards();
    paused.pause();
    play(4 * RATE, 8);
    paused.resume();
    play(RATE, 10);

    assertEveryVerdictRight();
    assertThat(rig.longestDelay("sound")).isLessThan(Duration.ofSeconds(2));
    assertRoutedTwiceOnAverageAtMost();
  }

  @Test
  void aSlowNodeThatAnswersHoldsUpNoOther() {
    int slow = nodeWithOnlyShards().id();
    acknowledgeOnceASecond(slow);
    play(8 * RATE, 15);
    assertThat(rig.copies().stream().filter(copy -> copy.node() == slow).map(rig::status))
        .anyMatch(status -> status.lagNs() > Duration.ofSeconds(3).toNanos());
    resumeShards();
    play(RATE, 10);

    assertEveryVerdictRight();
    assertThat(rig.longestDelay("sound")).isLessThan(Duration.ofSeconds(2));
    assertRoutedTwiceOnAverageAtMost();
  }

  @Test
  void aTwinThatIsAMinuteBehindTakesItsLeadersStateAndSkipsTheLog() {
    int slow = nodeWithOnlyShards().id();
    rig.world.network().setFilter((_, to, sent) -> to.node() == slow && sent instanceof Delivery);
    play(2 * RATE, 60);
    routings.clear();
    acknowledgeOnceASecond(slow);
    play(RATE, 10);

    assertEveryVerdictRight();
    assertThat(routings.size()).as("entries read, of 750 a lane").isLessThan(750);
  }

  @Test
  void itGoesOnAskingALeaderThatRefusesAtFirst() {
    int slow = nodeWithOnlyShards().id();
    rig.world.network().setFilter((_, to, sent) -> to.node() == slow && sent instanceof Delivery);
    Set<Address> refused = new HashSet<>();
    play(2 * RATE, 40);
    rig.world
        .network()
        .setFilter((from, to, sent) -> {
          if (sent instanceof FetchState request && refused.add(from)) {
            Actor twin = requireNonNull(rig.world.host(slow).actor(from));
            StateRefused refusal = new StateRefused(request.transfer(), false);
            rig.world.host(slow).schedule(0, () -> twin.receive(to, refusal));
            return true;
          }
          return to.node() == slow && sent instanceof Delivery;
        });
    play(2 * RATE, 20);
    routings.clear();
    acknowledgeOnceASecond(slow);
    play(RATE, 10);

    assertEveryVerdictRight();
    assertThat(refused).isNotEmpty();
    assertThat(routings.size()).as("entries read, of 750 a lane").isLessThan(750);
  }

  @Test
  void aBacklogThatFillsTheDisksPushesBackAndNothingAcceptedIsLost() {
    for (Host host : rig.cluster.hosts()) {
      host.disk().setCapacity(host.disk().usedBytes() + (2L << 30) + (4 << 20));
    }
    stallShards();
    int seconds = 0;
    for (; pressures().stream().allMatch(LaneStatus.Pressure.NONE::equals); seconds++) {
      assertThat(seconds).isLessThan(120);
      play(RATE, 1);
    }
    assertThat(seconds).isGreaterThan(10);
    play(RATE, 2);
    resumeShards();
    play(RATE, 10);

    assertEveryVerdictRight();
    assertThat(pressures()).containsOnly(LaneStatus.Pressure.NONE);
  }

  /** The lanes then hear too seldom that the node has room. */
  private void acknowledgeOnceASecond(int slow) {
    Map<Integer, Long> passedAtByLane = new HashMap<>();
    rig.world
        .network()
        .setFilter((from, to, message) -> {
          long second = rig.world.elapsedNs() / 1_000_000_000;
          return from.node() == slow
              && message instanceof FeedMessage.Subscribing
              && Long.valueOf(second).equals(passedAtByLane.put((int) to.id(), second));
        });
  }

  /** A backlog fills the heap, and one collection has taken this long. */
  @Test
  void aNodesShortPauseInACatchUpMovesNoLane() {
    play(RATE, 60);
    stallShards();
    play(RATE, 20);
    Host primary = rig.world.host(rig.cluster.map().lanes().getFirst().primary().node());
    resumeShards();
    primary.pause();
    rig.world.runFor(Duration.ofMillis(840));
    primary.resume();
    play(RATE, 2);

    assertThat(rig.cluster.map().lanes().getFirst().primary().node()).isEqualTo(primary.id());
  }

  private void stallShards() {
    rig.world.network().setFilter((_, _, message) -> message instanceof Delivery);
  }

  private void resumeShards() {
    rig.world.network().setFilter((_, _, _) -> false);
  }

  private Host nodeWithOnlyShards() {
    return rig.copies().stream()
        .map(ShardCopy::node)
        .filter(node ->
            rig.cluster.map().logs().stream().noneMatch(log -> log.open().holders().contains(node)))
        .map(rig.world::host)
        .toList()
        .getLast();
  }

  private void play(int rate, int seconds) {
    rig.play(
        rate * seconds,
        seconds,
        _ -> {
          String id = "b" + emitted;
          boolean isBad = ++emitted % BAD_ONE_IN == 0;
          if (isBad) {
            planted.add(id);
          }
          sources
              .get(emitted % sources.size())
              .emit("blob", Map.of("id", id, "body", BODY, "bad", isBad ? 1L : 0L));
        });
  }

  private List<LaneStatus.Pressure> pressures() {
    return rig.cluster.map().lanes().stream()
        .map(lane -> rig.ask(lane.primary(), new LaneMessage.Query(false), LaneStatus.class))
        .map(LaneStatus::pressure)
        .toList();
  }

  /**
   * Short stretches are routed more often: where nodes subscribe again one by one, and where a twin
   * that was left behind overtakes the other.
   */
  private void assertRoutedTwiceOnAverageAtMost() {
    assertThat(routings.values().stream().mapToInt(count -> count).sum())
        .isLessThanOrEqualTo(2 * routings.size());
    assertThat(routings.values().stream().filter(count -> count > 2).count())
        .isLessThan(routings.size() / 5);
  }

  private int mostRoutings() {
    return Collections.max(routings.values());
  }

  private void assertEveryVerdictRight() {
    rig.run(5);
    assertThat(sources).allMatch(source -> source.dropped() == 0);
    assertThat(rig.violated("sound", "id")).containsExactlyInAnyOrderElementsOf(planted);
    assertThat(rig.inconclusive()).isEmpty();
    assertThat(rig.copies())
        .extracting(rig::status)
        .extracting(ShardStatus::lagNs)
        .allMatch(lagNs -> lagNs < Duration.ofSeconds(2).toNanos());
  }
}
