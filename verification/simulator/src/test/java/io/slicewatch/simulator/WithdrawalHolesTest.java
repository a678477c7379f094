package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A source starts while it is cut off, and ships in time. The timeout must not stand. */
class WithdrawalHolesTest {
  private static final String EVENTS = "event order(id: key) event ship(id: key)\n";
  private static final String RULE =
      "rule shipped per id { expect order followed by ship within 5s }";
  private static final Map<String, Object> KEY = Map.of("id", "k");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", EVENTS + RULE));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void theRuleIsEditedBeforeTheNewcomerConnects() {
    editBeforeTheNewcomerConnects(RULE.replace("5s", "4s"));
  }

  @Test
  void theTimerIsLengthenedBeforeTheNewcomerConnects() {
    editBeforeTheNewcomerConnects(RULE.replace("5s", "6s"));
  }

  @Test
  void theRuleIsRenamedBeforeTheNewcomerConnects() {
    editBeforeTheNewcomerConnects(RULE.replace("shipped", "renamed"));
  }

  @Test
  void theRuleIsRemovedBeforeTheNewcomerConnects() {
    editBeforeTheNewcomerConnects("rule other per id { expect order at most once }");
  }

  private void editBeforeTheNewcomerConnects(String edited) {
    Application shop = connect("order");
    Application store = startCutOff("ship");
    shop.emit("order", KEY);
    run(2000);
    store.emit("ship", KEY);
    run(8000);
    assertThat(subscriber.violations()).hasSize(1);
    var apply =
        new OperatorRequest.ApplyRules(
            Map.of("all", EVENTS + edited), List.of(), true, false, false);
    assertThat(new Operator(cluster).await(apply)).get().isInstanceOf(OperatorReply.Applied.class);
    run(60_000);

    world.network().healAll();
    run(30_000);
    assertThat(store.isWatched()).isTrue();
    assertNoViolationStands();
  }

  /** The order is stamped 400 ms late, within its bound, so the shipping seems to come first. */
  @Test
  void theLateEventRacesWithOneWhoseBoundIsOver50Ms() {
    Application shop = connect("order");
    Application store = startCutOff("ship");
    shop.emit("order", KEY, world.trueTimeNs() + 400_000_000);
    run(100);
    store.emit("ship", KEY);
    run(8000);

    world.network().healAll();
    run(30_000);
    assertThat(store.isWatched()).isTrue();
    assertNoViolationStands();
  }

  /** The order's bound is long past when the shipping, which may have been in time, comes. */
  @Test
  void orWithADeadlineWhoseBoundIs() {
    Application shop = connect("order");
    Application store = startCutOff("ship");
    shop.emit("order", KEY, world.trueTimeNs() + 600_000_000);
    run(6000);
    store.emit("ship", KEY);
    run(8000);

    world.network().healAll();
    run(30_000);
    assertThat(subscriber.violations()).hasSize(1);
    assertNoViolationStands();
  }

  /** Another order is stamped late, and so has a large bound, long after the deadline. */
  @Test
  void suchABoundElsewhereWithdrawsNoViolationThatCameBeforeTheLateEvent() {
    Application shop = connect("order");
    Application store = startCutOff("ship");
    shop.emit("order", KEY);
    run(5400);
    store.emit("ship", KEY);
    run(3000);
    shop.emit("order", KEY, world.trueTimeNs() + 900_000_000);
    run(1500);

    world.network().healAll();
    run(30_000);
    assertThat(store.isWatched()).isTrue();
    assertThat(subscriber.violations()).isNotEmpty();
    assertThat(subscriber.verdicts()).noneMatch(verdict -> verdict.withdraws() != null);
  }

  private void assertNoViolationStands() {
    List<Verdict> all = subscriber.verdicts();
    assertThat(subscriber.violations())
        .filteredOn(one -> all.stream().noneMatch(other -> one.id().equals(other.withdraws())))
        .extracting(Verdict::message)
        .isEmpty();
  }

  private Application start(String type) {
    RuleSet rules = RuleSet.compile(EVENTS + RULE);
    return new Application(cluster, type, Stream.of(type).map(rules::event).toList(), 1 << 20, 100);
  }

  private Application startCutOff(String type) {
    Application application = start(type);
    world.network().isolate(application.host().id());
    return application;
  }

  private Application connect(String type) {
    Application application = start(type);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    run(1000);
    return application;
  }

  private void run(int ms) {
    world.runFor(Duration.ofMillis(ms));
  }
}
