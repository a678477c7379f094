package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clocks that stop or are set, each played out on a whole cluster. */
class WrongClocksTest {
  private static final String RULES =
      """
      event order(id: key)
      event settle(id: key)
      event lease(id: key, ends_ms: int)

      rule settled per id { expect order followed by settle within 25s }
      event lock(id: key)
      event open(id: key)
      rule locked per id { expect no open after lock }
      rule renewed per id {
        var due: int = 0
        state start { on lease set due = ends_ms * 1ms -> held }
        state held  { on settle -> done
                      at due fail "lapsed" -> done }
      }
      """;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, -60, -5})
  void runningEmittersGiveTheTimeBackToNodesWhoseWallClocksWereSetInAnOutage(int wallErrorS) {
    Application orders = connect("order");
    Application settles = connect("settle");
    emit(orders, "order", "timely", "late");
    run(2);
    cluster.hosts().forEach(Host::losePower);
    setWallClocks(wallErrorS);
    run(6);
    cluster.hosts().forEach(cluster::boot);
    run(7);
    emit(settles, "settle", "timely");
    run(12);
    emit(settles, "settle", "late");
    // After an outage of every node, rules wait for newcomers.
    run(20);
    assertThat(subscriber.verdicts())
        .extracting(Verdict::isViolation, Verdict::binding)
        .containsExactly(tuple(true, Map.of("id", "late")));
  }

  @Test
  void aJumpThatNoEmitterCouldPreventIsAGap() {
    Application orders = connect("order");
    Application settles = connect("settle");
    emit(orders, "order", "timely");
    run(2);
    cluster.hosts().forEach(Host::losePower);
    List.of(orders, settles).forEach(each -> world.network().isolate(each.host().id()));
    setWallClocks(60);
    cluster.hosts().forEach(cluster::boot);
    run(6);
    world.network().healAll();
    run(7);
    emit(settles, "settle", "timely");
    run(40);
    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(Verdict::suspect);
  }

  @Test
  void ordersJustAfterASuspensionDoNotTimeOutEarly() {
    Application orders = connect("order");
    Application settles = connect("settle");
    run(1);
    orders.host().suspend();
    run(20);
    orders.host().resume();
    emit(orders, "order", "woken");
    long tag = orders.tag();
    run(13);
    settles.emit("settle", Map.of("id", "woken"), tag);
    run(15);
    emit(orders, "order", "forgotten");
    run(30);
    assertThat(subscriber.violations())
        .map(Verdict::binding)
        .containsExactly(Map.of("id", "forgotten"));
  }

  @Test
  void aClusterFoundedTenMinutesFastOnlySuspectsDatesAndSaysSo() {
    setWallClocks(600);
    Application leases = connect("lease");
    Application orders = connect("order");
    setWallClocks(0);
    run(2);
    leases.emit("lease", Map.of("id", "a", "ends_ms", world.trueTimeNs() / 1_000_000 + 300_000));
    emit(orders, "order", "b");
    run(30);
    assertThat(subscriber.verdicts())
        .extracting(verdict -> verdict.rule().name(), Verdict::isViolation, Verdict::suspect)
        .containsExactly(tuple("renewed", false, true), tuple("settled", true, false));
    ControllerStatus status =
        (ControllerStatus)
            new Operator(cluster).await(new OperatorRequest.GetStatus()).orElseThrow();
    assertThat(status.waits()).singleElement().asString().contains("599 s ahead of");
  }

  @Test
  void aRuleThatNoLongerReadsDatesGivesViolationsThoughTheDateIsWrong() {
    setWallClocks(600);
    Application leases = connect("lease");
    setWallClocks(0);
    String edited = RULES.replace("at due fail", "after 1s fail");
    var _ =
        new Operator(cluster)
            .await(new OperatorRequest.ApplyRules(Map.of("all", edited), true, false));
    run(5);
    leases.emit("lease", Map.of("id", "a", "ends_ms", 1L));
    run(10);
    assertThat(subscriber.violations()).hasSize(1);
  }

  @Test
  void afterAFoundingWithFastClocksAnEventAnHourPastItsDateIsAViolation() {
    leaseUntilAnHourAgoAfterAFoundingWithFastClocks();
    assertThat(subscriber.verdicts())
        .extracting(verdict -> verdict.rule().name())
        .containsExactlyInAnyOrder("unexpired", "renewed");
    assertThat(subscriber.violations()).extracting(one -> one.rule().name()).contains("unexpired");
  }

  @Test
  @KnownBug("X14")
  void afterAFoundingWithFastClocksADeadlineAnHourPastIsAViolation() {
    leaseUntilAnHourAgoAfterAFoundingWithFastClocks();
    assertThat(subscriber.violations()).extracting(one -> one.rule().name()).contains("renewed");
  }

  private void leaseUntilAnHourAgoAfterAFoundingWithFastClocks() {
    setWallClocks(600);
    Application leases = connect("lease");
    setWallClocks(0);
    String unexpired =
        "rule unexpired per id { state start { on lease if time > ends_ms * 1ms fail \"over\" } }";
    var _ =
        new Operator(cluster)
            .await(new OperatorRequest.ApplyRules(Map.of("all", RULES + unexpired), true, false));
    run(15);
    leases.emit("lease", Map.of("id", "a", "ends_ms", world.trueTimeNs() / 1_000_000 - 3_600_000));
    run(10);
  }

  @Test
  void anUntaggedEventFollowsTheCauseOfTheOneBeforeIt() {
    Application locks = connect("lock");
    Application opens = connect("open");
    emit(locks, "lock", "a");
    opens.emit("open", Map.of("id", "a"), locks.tag());
    emit(opens, "open", "a");
    run(3);
    assertThat(subscriber.verdicts()).extracting(Verdict::isViolation).containsExactly(true, true);
  }

  @Test
  void anOutageWhoseLengthNoClockCanTellIsAGap() {
    Application locks = connect("lock");
    emit(locks, "lock", "a");
    locks.close();
    run(5);
    cluster.hosts().forEach(Host::losePower);
    setWallClocks(-600);
    run(60);
    cluster.hosts().forEach(cluster::boot);
    run(45);
    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.rule().name().equals("settled"))
        .flatMap(Verdict::gaps)
        .map(Verdict.Gap::cause)
        .containsExactly("clock");
  }

  @Test
  void aSuspendedEmitterThatAnswersOftenCountsAsOneWitness() {
    Application sleeper = connect("lock");
    Application orders = connect("order");
    connect("settle");
    run(2);
    cluster.hosts().forEach(Host::losePower);
    setWallClocks(60);
    sleeper.host().suspend();
    // By then the others look for the cluster less often than one that has just woken.
    run(20);
    sleeper.host().resume();
    cluster.hosts().forEach(cluster::boot);
    run(15);
    assertThat(orders.clusterTimeNs()).isCloseTo(world.trueTimeNs(), within(10_000_000L));
  }

  private Application connect(String type) {
    Application application =
        new Application(
            cluster, type + "s", List.of(RuleSet.compile(RULES).event(type)), 1 << 20, 100);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    return application;
  }

  private static void emit(Application application, String type, String... ids) {
    for (String id : ids) {
      application.emit(type, Map.of("id", id));
    }
  }

  private void setWallClocks(int errorS) {
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofSeconds(errorS)));
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
