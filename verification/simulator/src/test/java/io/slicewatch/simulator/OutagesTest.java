package io.slicewatch.simulator;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that users of other systems have reported, each played out on a whole cluster. */
class OutagesTest {
  private static final String RULES =
      """
      event hold(hold: key)
      event capture(hold: key)
      event refund(payment: key, amount: int)
      event loan(loan: key)

      rule settled per hold {
        state start { on hold -> open }
        state open  { on capture -> done
                      after 30s fail "unsettled" -> done }
      }
      rule refunds_within_100 per payment {
        var total: int = 0
        state start { on refund if total + amount > 100 fail f"refunded {total} and {amount}"
                      on refund set total = total + amount }
      }
      rule repaid per loan {
        state start { on loan -> open }
        state open  { after 24h fail "not repaid" -> done }
      }
      """;

  /** After an outage of every node, all rules wait this long for sources that began in it. */
  private static final int NEWCOMER_WAIT_S = 30;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final Operator operator = new Operator(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void timeMovesWithoutTraffic() {
    connect("capture");
    emit(connect("hold"), "hold", 0, 1);
    run(29);
    assertThat(subscriber.verdicts()).isEmpty();
    run(2);
    assertOnlyUnsettled(0, 1);
  }

  @Test
  void aSourceThatIsHeldBackIsNotTakenForIdle() {
    Application captures = connect("capture");
    emit(connect("hold"), "hold", 0, 100);
    run(5);
    cluster.hosts().forEach(host -> host.disk().setCapacity(16 << 20));
    run(5);
    emit(captures, "capture", 1, 100);
    run(80);
    assertThat(subscriber.verdicts()).isEmpty();
    assertThat(laneStatuses()).anyMatch(lane -> lane.pressure() == LaneStatus.Pressure.DISK);

    cluster.hosts().forEach(host -> host.disk().setCapacity(100L << 30));
    run(10);
    assertOnlyUnsettled(0, 1);
  }

  @Test
  void aSourceThatQueuesForItsHandshakeIsWaitedFor() {
    emit(connect("hold"), "hold", 0, 100);
    run(25);
    cluster.hosts().forEach(host -> host.setKeepsClientsWaiting(true));
    Application captures = start("capture");
    world.network().isolate(captures.host().id());
    run(2);
    emit(captures, "capture", 1, 100);
    run(6);
    cluster.hosts().forEach(host -> host.setKeepsClientsWaiting(false));
    world.network().healAll();
    run(4);

    assertOnlyUnsettled(0, 1);
  }

  @Test
  void aQueueThatNeverEndsDelaysAlertsNoLongerThanASilentSource() {
    emit(connect("hold"), "hold", 0, 1);
    run(25);
    cluster.hosts().forEach(host -> host.setKeepsClientsWaiting(true));
    run(NEWCOMER_WAIT_S + 2);

    assertOnlyUnsettled(0, 1);
  }

  @Test
  void aSourceThatStartsWhileEveryNodeIsDownIsWaitedFor() {
    emit(connect("hold"), "hold", 0, 100);
    run(5);
    cluster.hosts().forEach(Host::losePower);
    Application captures = start("capture");
    world.network().isolate(captures.host().id());
    run(5);
    emit(captures, "capture", 1, 100);
    run(30);
    cluster.hosts().forEach(cluster::boot);
    run(20);
    world.network().healAll();
    run(60);

    assertOnlyUnsettled(0, 1);
  }

  @Test
  void thatWaitRunsWhileKnownSourcesComeBackOneByOne() {
    List<Application> known = IntStream.range(0, 30).mapToObj(_ -> connect("capture")).toList();
    emit(connect("hold"), "hold", 0, 1);
    run(5);
    cluster.hosts().forEach(Host::losePower);
    known.forEach(source -> world.network().isolate(source.host().id()));
    run(5);
    cluster.hosts().forEach(cluster::boot);
    for (Application source : known) {
      for (Host node : cluster.hosts()) {
        world.network().heal(source.host().id(), node.id());
        world.network().heal(node.id(), source.host().id());
      }
      run(0.5);
    }
    run(NEWCOMER_WAIT_S - 15);
    assertThat(subscriber.verdicts()).isEmpty();
    run(4);

    assertOnlyUnsettled(0, 1);
  }

  @Test
  void suchSourcesAreNotLateInALaneThatWasAddedMeanwhile() {
    emit(connect("hold"), "hold", 0, 9);
    run(5);
    cluster.hosts().forEach(Host::losePower);
    for (int hold = 1; hold < 9; hold++) {
      Application captures = start("capture");
      world.network().isolate(captures.host().id());
      emit(captures, "capture", hold, hold + 1);
    }
    run(10);
    cluster.hosts().forEach(cluster::boot);
    run(8);
    operator.await(new OperatorRequest.Shuffle(OperatorRequest.Shuffle.Move.ADD_LANE, 0));
    run(8);
    assertThat(cluster.map().lanes()).hasSize(3);
    world.network().healAll();
    run(60);

    assertOnlyUnsettled(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 3, 0",
    "false, 3, 0",
    "true, 40, 0",
    "false, 40, 0",
    "true, 200, 0",
    "false, 200, 0",
    "true, 3, 1",
    "false, 3, 1",
    "true, 40, 1",
    "false, 40, 1",
    "true, 200, 1",
    "false, 200, 1"
  })
  void whatAWrongVouchLosesBlamesNobody(boolean everyNodeIsDown, int diskAgeS, int role) {
    Application captures = connect("capture");
    Application holds = connect("hold");
    emit(holds, "hold", 0, 100);
    run(3);
    int lane =
        laneStatuses().stream()
            .filter(status -> status.acceptedByType().containsKey("capture"))
            .findFirst()
            .orElseThrow()
            .lane();
    List<Host> pair = cluster.map().log(lane).open().holders().stream().map(world::host).toList();
    Host survivor = pair.get(role);
    int lost = pair.get(1 - role).id();
    FakeDisk.Image old = survivor.disk().image();
    emit(captures, "capture", 0, 100);
    run(diskAgeS);

    (everyNodeIsDown ? cluster.hosts() : pair).forEach(Host::losePower);
    survivor.disk().restore(old);
    cluster.hosts().stream()
        .filter(host -> host.equals(survivor) || !pair.contains(host))
        .forEach(cluster::boot);
    run(10);
    // The controller and other logs may wait for the lost node too. The word for their disks is
    // true.
    List<Integer> restarted =
        everyNodeIsDown
            ? cluster.hosts().stream().map(Host::id).filter(node -> node != lost).toList()
            : List.of(survivor.id());
    if (cluster.map().voters().contains(lost)) {
      vouchFor(restarted, cluster.map().voters());
      run(10);
    }
    vouchFor(
        restarted,
        cluster.map().logs().stream()
            .map(log -> log.open().holders())
            .filter(holders -> holders.contains(lost))
            .flatMap(List::stream)
            .toList());
    run(90);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts())
        .anyMatch(
            verdict -> verdict.gaps().stream().anyMatch(gap -> gap.cause().equals("vanished")));
    emit(holds, "hold", 100, 101);
    run(35);
    assertThat(holdsIn(subscriber.violations())).containsExactly(100);
  }

  private void vouchFor(List<Integer> restarted, List<Integer> partners) {
    restarted.stream()
        .filter(partners::contains)
        .forEach(node -> operator.await(new OperatorRequest.Vouch(node)));
  }

  @Test
  void aLaneWhoseTwoNodesRestartDoesNotWaitSoLong() {
    emit(connect("hold"), "hold", 0, 1);
    run(20);
    List<Host> holders = cluster.map().log(0).open().holders().stream().map(world::host).toList();
    holders.forEach(Host::kill);
    run(5);
    holders.forEach(cluster::boot);
    run(12);

    assertOnlyUnsettled(0, 1);
  }

  @Test
  void aSourceThatIsCutOffForLongIsNotBlamed() {
    Application captures = connect("capture");
    emit(connect("hold"), "hold", 0, 100);
    run(5);
    world.network().resetConnectionsOf(captures.host());
    run(0.001);
    world.network().isolate(captures.host().id());
    run(5);
    emit(captures, "capture", 10, 100);
    run(80);
    assertThat(subscriber.violations()).isEmpty();

    world.network().healAll();
    run(10);
    assertThat(holdsIn(subscriber.violations())).isEqualTo(numbers(0, 10));
  }

  @Test
  void aSourceThatWasRetiredWhileCutOffIsHeardAgain() {
    Application holds = connect("hold");
    world.network().isolate(holds.host().id());
    run(8);
    Message retire = new LaneMessage.Retire(Set.of(holds.name()), null);
    assertThat(cluster.map().lanes())
        .flatMap(lane ->
            ((LaneMessage.Retired)
                    operator.await(lane.primary(), retire, Duration.ofSeconds(1)).orElseThrow())
                .retired())
        .containsExactly(holds.name());
    world.network().healAll();
    run(3);
    emit(holds, "hold", 0, 1);
    holds.close();
    assertThat(world.runUntil(holds::isFinished, Duration.ofSeconds(5))).isTrue();
  }

  /** With 40 sources the gap is a shared one, and after 5 s none has opened. */
  @ParameterizedTest
  @CsvSource({"1,80", "40,80", "1,5"})
  void aTimeOfDeathConfirmsTheSuspectsThatStartedAfterIt(int sources, int silentSeconds) {
    Application holds = connect("hold");
    List<Application> dead = IntStream.range(0, sources).mapToObj(_ -> connect("capture")).toList();
    Set<String> names = dead.stream().map(Application::name).collect(Collectors.toSet());
    emit(holds, "hold", 0, 10);
    run(2);
    dead.forEach(source -> source.losePower(false));
    long deathNs = world.trueTimeNs();
    run(2);
    emit(holds, "hold", 10, 20);
    run(silentSeconds);
    assertThat(subscriber.violations()).isEmpty();

    assertThat(retire(names, deathNs - 3_000_000_000L)).as("heard after that time").isEmpty();
    assertThat(retire(names, deathNs)).hasSameElementsAs(names);
    run(35);

    assertThat(holdsIn(subscriber.violations())).isEqualTo(numbers(10, 20));
    assertThat(holdsIn(subscriber.verdicts().stream().filter(Verdict::suspect).toList()))
        .containsAll(numbers(0, 10));
    assertThat(subscriber.verdicts()).noneMatch(verdict -> verdict.withdraws() != null);
  }

  private List<String> retire(Set<String> names, long deathNs) {
    Message retire = new LaneMessage.Retire(names, null, Set.of(), deathNs);
    return cluster.map().lanes().stream()
        .map(lane -> operator.await(lane.primary(), retire, Duration.ofSeconds(1)).orElseThrow())
        .flatMap(reply -> ((LaneMessage.Retired) reply).retired().stream())
        .toList();
  }

  @Test
  void ourOwnOutageBlamesNobody() {
    Application captures = connect("capture");
    emit(connect("hold"), "hold", 0, 1_000);
    run(2);
    cluster.hosts().forEach(Host::losePower);
    run(10);
    emit(captures, "capture", 10, 1_000);
    run(110);
    cluster.hosts().forEach(cluster::boot);
    run(NEWCOMER_WAIT_S + 12);
    assertOnlyUnsettled(0, 10);
  }

  @Test
  void aSourceBornInAnOutageIsWaitedFor() {
    emit(connect("hold"), "hold", 0, 1_000);
    run(2);
    cluster.hosts().forEach(Host::losePower);
    run(10);
    emit(start("capture"), "capture", 10, 1_000);
    run(110);
    cluster.hosts().forEach(cluster::boot);
    run(NEWCOMER_WAIT_S + 12);
    assertOnlyUnsettled(0, 10);
  }

  @Test
  void aLaneThatIsCutOffWithItsBackupWaitsForSourcesBornMeanwhile() {
    Application holds = connect("hold");
    emit(holds, "hold", 0, 100);
    run(2);
    List<Integer> voters = cluster.map().voters();
    List<Integer> minority =
        cluster.map().lanes().stream()
            .map(lane -> lane.open().holders())
            .filter(holders -> !voters.containsAll(holders))
            .findFirst()
            .orElseThrow();
    cutOff(minority, holds.host());
    cluster.hosts().stream()
        .filter(host -> !minority.contains(host.id()))
        .forEach(host -> cutOff(minority, host));
    for (int first = 10; first < 100; first += 10) {
      Application newborn = start("capture");
      cutOff(minority, newborn.host());
      emit(newborn, "capture", first, first + 10);
      run(0.7);
    }
    run(40);
    world.network().healAll();
    run(15);
    assertOnlyUnsettled(0, 10);
  }

  @Test
  void aRetryIsNotCountedTwice() {
    Application refunds = connect("refund");
    refunds.emit("refund", Map.of("payment", "p", "amount", 60L));
    List<String> answers = new ArrayList<>();
    refunds.whenAccepted(() -> answers.add("accepted"));
    // The emitter reads the clock before it sends, and must hear nothing after that.
    world.runFor(Duration.ofNanos(1_100_000));
    cluster.hosts().forEach(host -> world.network().cut(host.id(), refunds.host().id()));
    run(0.4);
    assertThat(answers).isEmpty();
    List<LaneStatus> accepted =
        laneStatuses().stream().filter(lane -> lane.accepted() == 1).toList();
    assertThat(accepted).hasSize(1);
    world.host(cluster.map().log(accepted.getFirst().lane()).primary().node()).kill();
    world.network().healAll();
    run(5);
    assertThat(subscriber.verdicts()).isEmpty();

    refunds.emit("refund", Map.of("payment", "p", "amount", 60L));
    run(3);
    assertThat(subscriber.verdicts())
        .extracting(Verdict::message)
        .containsExactly("refunded 60 and 60");
  }

  @Test
  void timersFireAfterARestoreWithNoFurtherEvents() {
    connect("capture");
    emit(connect("hold"), "hold", 0, 1_000);
    run(20);
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(cluster::boot);
    run(NEWCOMER_WAIT_S);
    assertThat(subscriber.verdicts()).isEmpty();
    run(3);
    assertOnlyUnsettled(0, 1_000);
  }

  @Test
  void aDeadlineDoesNotRestartWithTheNodes() {
    Application loans = connect("loan");
    loans.emit("loan", Map.of("loan", "l"));
    long tag = loans.tag();
    loans.close();
    for (int hour = 0; hour < 24; hour++) {
      run(10);
      cluster.hosts().forEach(Host::kill);
      world.runFor(Duration.ofHours(1).minusSeconds(hour == 23 ? 20 : 10));
      cluster.hosts().forEach(cluster::boot);
    }
    run(9);
    assertThat(subscriber.verdicts()).isEmpty();
    run(3);
    assertThat(subscriber.verdicts()).hasSize(1);
    Verdict verdict = subscriber.verdicts().getFirst();
    long loanNs = ((Evidence.Event) verdict.evidence().getFirst()).timeNs();
    assertThat(tag - loanNs).isBetween(0L, 1000L);
    assertThat(verdict.timeNs()).isEqualTo(loanNs + HOURS.toNanos(24));
  }

  @Test
  void anAlertThatIsPublishedAgainKeepsItsId() {
    List<Verdict> published = new ArrayList<>();
    world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof VerdictMessage.Publish publish) {
            published.addAll(SimulatedSubscriber.decode(publish.batch()));
          }
        });
    emit(connect("hold"), "hold", 0, 1);
    assertThat(world.runUntil(() -> !subscriber.verdicts().isEmpty(), Duration.ofSeconds(35)))
        .isTrue();
    cluster.hosts().forEach(Host::losePower);
    published.clear();
    cluster.hosts().forEach(cluster::boot);
    run(15);
    assertOnlyUnsettled(0, 1);
    assertThat(published)
        .extracting(Verdict::id)
        .containsOnly(subscriber.verdicts().getFirst().id());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anOldOwnerThatWakesRaisesNothingFalse(int node) {
    Application captures = connect("capture");
    emit(connect("hold"), "hold", 0, 100);
    run(10);
    world.host(node).pause();
    run(15);
    emit(captures, "capture", 1, 100);
    run(7);
    assertOnlyUnsettled(0, 1);
    run(8);
    world.host(node).resume();
    run(10);
    assertOnlyUnsettled(0, 1);
  }

  private Application start(String type) {
    return new Application(
        cluster, type + "s", List.of(RuleSet.compile(RULES).event(type)), 1 << 20, 100);
  }

  private Application connect(String type) {
    Application application = start(type);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    return application;
  }

  private static void emit(Application application, String type, int firstHold, int endHold) {
    numbers(firstHold, endHold)
        .forEach(hold -> application.emit(type, Map.of("hold", hold.toString())));
  }

  private void cutOff(List<Integer> nodes, Host other) {
    for (int node : nodes) {
      world.network().cut(node, other.id());
      world.network().cut(other.id(), node);
    }
  }

  private void run(double seconds) {
    world.runFor(Duration.ofMillis(Math.round(1_000 * seconds)));
  }

  private List<LaneStatus> laneStatuses() {
    return cluster.map().lanes().stream()
        .map(lane ->
            operator.await(lane.primary(), new LaneMessage.Query(true), Duration.ofSeconds(1)))
        .map(reply -> (LaneStatus) reply.orElseThrow())
        .toList();
  }

  private void assertOnlyUnsettled(int firstHold, int endHold) {
    assertThat(subscriber.verdicts()).allMatch(Verdict::isViolation);
    assertThat(holdsIn(subscriber.verdicts())).isEqualTo(numbers(firstHold, endHold));
  }

  private static List<Integer> holdsIn(List<Verdict> verdicts) {
    return verdicts.stream()
        .map(verdict -> Integer.valueOf(verdict.binding().getOrDefault("hold", "")))
        .sorted()
        .toList();
  }

  private static List<Integer> numbers(int first, int end) {
    return IntStream.range(first, end).boxed().toList();
  }
}
