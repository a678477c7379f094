package io.slicewatch.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.clock.ClockMessage;
import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.ClockReading;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's monotonic clock jumps ahead, alone or with its machine's other clocks. */
class ClockJumpsTest {
  private static final String RULES =
      """
      event order(id: key) event settle(id: key)
      rule settled per id { expect order followed by settle within 90s }
      """;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world, new Shape(3, 3, 3, 2, 1L << 30, Duration.ofSeconds(30)), Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @ParameterizedTest
  @CsvSource({"120, false", "800, false", "20000, false", "800, true", "20000, true"})
  void aLeadersJumpShortensNoTimerAndMakesNoGap(int jumpMs, boolean everyClock) {
    long dueNs = orderAndLeave();
    jump(node(0), jumpMs, everyClock);
    settleOneJustInTime(dueNs);
    assertOnlyTheUnsettledOneIsReported();
  }

  /** The leader's own clocks do not show it, and the others may as well have stopped together. */
  @ParameterizedTest
  @CsvSource({"60", "90"})
  void aShortJumpOfTheLeadersEveryClockIsAGap(int jumpMs) {
    long dueNs = orderAndLeave();
    jump(node(0), jumpMs, true);
    settleOneJustInTime(dueNs);
    assertOnlyAClockGapIsReported();
  }

  /** One that is too short to be seen lies within the least bound of a deadline. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 2200, 2400, 2600, 3000, 4800})
  void andSoIsOneOfUnder5Ms(int jumpUs) {
    long dueNs = orderAndLeave();
    node(0).jumpEveryClock(Duration.ofNanos(1000L * jumpUs));
    settleOne(dueNs, Duration.ofNanos(100_000));
    assertThat(subscriber.violations())
        .noneMatch(one -> one.binding().equals(Map.of("id", "settled")));
  }

  @Test
  void andSoItIsWhileOnlyTwoNodesRun() {
    long dueNs = orderAndLeave();
    node(2).kill();
    run(25_000);
    jump(node(0), 90, true);
    settleOneJustInTime(dueNs);
    assertOnlyAClockGapIsReported();
  }

  @ParameterizedTest
  @CsvSource({"1, 90, true", "1, 5000, true", "2, 90, false", "2, 70000, false"})
  void followersThatStopMakeNoGap(int followers, int forMs, boolean everyClock) {
    long dueNs = orderAndLeave();
    List<Host> stopped = IntStream.rangeClosed(1, followers).mapToObj(this::node).toList();
    stopped.forEach(Host::suspend);
    run(forMs);
    for (Host host : stopped) {
      host.loseUptime(Duration.ofMillis(everyClock ? forMs : 0));
      host.setWallError(Duration.ofMillis(everyClock ? -forMs : 0));
      host.resume();
    }
    settleOneJustInTime(dueNs);
    assertOnlyTheUnsettledOneIsReported();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void ofTwoNodesTheOneWhoseOwnClocksDisagreeIsWrong(int afterLeader) {
    long dueNs = orderAndLeave();
    node(2).kill();
    run(25_000);
    jump(node(afterLeader), 800, false);
    settleOneJustInTime(dueNs);
    assertOnlyTheUnsettledOneIsReported();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void aJumpThatNothingCanTellFromTheOtherNodesStopIsAGap(int afterLeader) {
    long dueNs = orderAndLeave();
    node(2).kill();
    run(25_000);
    jump(node(afterLeader), 800, true);
    settleOneJustInTime(dueNs);
    assertOnlyAClockGapIsReported();
  }

  @ParameterizedTest
  @CsvSource({"95, 120", "26, 30000", "313, 800"})
  void aLeadersClockThatStopsAndJumpsAtOnceDoesNeither(int stopMs, int jumpMs) {
    long dueNs = orderAndLeave();
    Host leader = node(0);
    leader.suspend();
    run(stopMs);
    jump(leader, jumpMs, false);
    leader.resume();
    settleOne(dueNs, Duration.ofMillis(5));
    assertOnlyTheUnsettledOneIsReported();
  }

  /** The lane is on the node that takes the post, so no other clock has a say in its time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPostThatComesBeforeAJumpIsDisputedIsNotTakenForLate(int afterLeader) {
    long dueNs = orderAndLeave();
    Host node = node(afterLeader);
    List<LogChain> lanes = cluster.map().lanes();
    String source =
        IntStream.range(0, 100)
            .mapToObj(number -> "client" + number)
            .filter(
                name -> lanes.get(Math.floorMod(Post.hash(name), 3)).primary().node() == node.id())
            .findFirst()
            .orElseThrow();
    Post post = new Posted(RuleSet.compile(RULES)).event(source, "settle", "settled").numbered(0);
    world.runFor(Duration.ofNanos(dueNs - world.trueTimeNs()).minusMillis(100));
    jump(node, 400, true);
    long nowNs = node.monotonicNs();
    var submit = new PostDesk.Submit(post, false, false, nowNs, nowNs);
    assertThat(
            new Operator(cluster).await(PostDesk.address(node.id()), submit, Duration.ofSeconds(5)))
        .containsInstanceOf(Post.Taken.class);
    run(10_000);
    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("id", "unsettled"));
  }

  /** The node of the lane that logs it hears of the guess only when its frontier has passed it. */
  @Test
  void aGapIsLoggedThoughWordOfItIsSlow() {
    long dueNs = orderAndLeave();
    for (long choice = 0; cluster.map().log(0).primary().node() == node(0).id(); choice++) {
      var _ =
          new Operator(cluster)
              .await(new OperatorRequest.Shuffle(OperatorRequest.Shuffle.Move.MOVE_LOG, choice));
      run(1000);
    }
    world
        .network()
        .setFilter((_, _, message) ->
            message instanceof ClockMessage.Reading reading && reading.guess().atNs() > 0);
    jump(node(0), 90, true);
    run(3000);
    world.network().setFilter((_, _, _) -> false);
    settleOneJustInTime(dueNs);
    assertOnlyAClockGapIsReported();
  }

  @Test
  void aNodesReadingsHoldTheTrueTimeBeforeItsJumpIsDisputed() {
    var _ = orderAndLeave();
    Host node = node(0);
    jump(node, 800, true);
    var agent = (NodeAgent) requireNonNull(node.actor(Address.agent(node.id())));
    ClusterClock clock = agent.services().clock();
    for (int ms = 0; ms < 3000; ms += 10) {
      ClockReading reading = clock.reading(0, clock.nowNs());
      assertThat(reading.sentNs())
          .isCloseTo(world.trueTimeNs(), within(reading.errorNs() + 1_000_000));
      run(10);
    }
  }

  /** Nothing bears out the leap of a leader that wakes first. */
  @ParameterizedTest
  @ValueSource(ints = {400, 4000})
  void anEmitterThatStartsDuringAPauseOfEveryNodeGetsTheTrueTime(int pauseMs) {
    run(5000);
    Host leader = node(0);
    cluster.hosts().forEach(Host::pause);
    run(pauseMs - 300);
    List<Application> born =
        IntStream.range(0, 6)
            .mapToObj(i ->
                new Application(
                    cluster,
                    "shop" + i,
                    List.of(RuleSet.compile(RULES).event("order")),
                    1 << 20,
                    100))
            .toList();
    run(300);
    leader.resume();
    run(100);
    cluster.hosts().forEach(Host::resume);
    for (Application shop : born) {
      assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(8))).isTrue();
      assertThat(shop.clusterTimeNs()).isCloseTo(world.trueTimeNs(), within(5_000_000L));
    }
  }

  private void assertOnlyAClockGapIsReported() {
    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts())
        .flatExtracting(Verdict::gaps)
        .extracting(Verdict.Gap::cause)
        .containsOnly("clock");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void noLaneJudgesTheFuture(int afterLeader, boolean everyClock) {
    var _ = orderAndLeave();
    jump(node(afterLeader), 30_000, everyClock);
    run(6000);
    assertThat(IntStream.range(0, 3).mapToObj(this::frontierNs))
        .allSatisfy(frontierNs ->
            assertThat(Duration.ofNanos(world.trueTimeNs() - frontierNs))
                .isBetween(Duration.ZERO, Duration.ofSeconds(5)));
  }

  private long frontierNs(int index) {
    var status =
        new Operator(cluster)
            .await(
                cluster.map().lanes().get(index).primary(),
                new LaneMessage.Query(false),
                Duration.ofSeconds(1));
    return ((LaneStatus) status.orElseThrow()).frontier().commonNs();
  }

  private static void jump(Host host, int jumpMs, boolean everyClock) {
    if (everyClock) {
      host.jumpEveryClock(Duration.ofMillis(jumpMs));
    } else {
      host.jumpMonotonicClock(Duration.ofMillis(jumpMs));
    }
  }

  /** Leaves no emitter that could report the jump. Returns the true time of the deadlines. */
  private long orderAndLeave() {
    Application shop = connect("order");
    long dueNs = world.trueTimeNs() + Duration.ofSeconds(90).toNanos();
    shop.emit("order", Map.of("id", "settled"));
    shop.emit("order", Map.of("id", "unsettled"));
    shop.close();
    run(2000);
    shop.kill();
    return dueNs;
  }

  private void settleOneJustInTime(long dueNs) {
    settleOne(dueNs, Duration.ofMillis(50));
  }

  private void settleOne(long dueNs, Duration early) {
    world.runFor(Duration.ofNanos(dueNs - world.trueTimeNs()).minusSeconds(10));
    Application bank = connect("settle");
    world.runFor(Duration.ofNanos(dueNs - world.trueTimeNs()).minus(early));
    bank.emit("settle", Map.of("id", "settled"));
    run(5000);
  }

  private void assertOnlyTheUnsettledOneIsReported() {
    assertThat(subscriber.verdicts())
        .singleElement()
        .matches(Verdict::isViolation)
        .extracting(Verdict::binding)
        .isEqualTo(Map.of("id", "unsettled"));
  }

  private Host node(int afterLeader) {
    var status = new Operator(cluster).await(new OperatorRequest.GetStatus()).orElseThrow();
    int leader = ((ControllerStatus) status).leader();
    List<Host> running = cluster.hosts().stream().filter(Host::running).toList();
    return running.get((running.indexOf(world.host(leader)) + afterLeader) % running.size());
  }

  private Application connect(String type) {
    Application application =
        new Application(cluster, type, List.of(RuleSet.compile(RULES).event(type)), 1 << 20, 100);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(8))).isTrue();
    run(1000);
    return application;
  }

  private void run(int ms) {
    world.runFor(Duration.ofMillis(ms));
  }
}
