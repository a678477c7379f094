package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A source that starts while it is cut off, and connects after its events' time was judged. */
class WithdrawalsTest {
  private static final String RULES =
      """
      event hold(account: key)
      event close(account: key)
      event reopen(account: key)
      event pay(bill: key)
      event bill(bill: key)
      event remind(bill: key)
      rule no_hold_on_closed_account per account {
        state start  { on close -> closed }
        state closed { on hold fail "closed"  on reopen -> done }
      }
      rule no_reminder_once_due per bill {
        state start { on bill -> open }
        state open  { on pay -> done  after 2s -> due }
        state due   { on remind fail "reminded" }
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

  @Test
  void aNewcomersLateEventWithdrawsWhatItCouldHaveAvertedEvenAfterRestarts() {
    Application newcomer = reopenUnheard();
    restartEveryNode();
    run(120);

    world.network().healAll();
    run(10);
    assertThat(newcomer.isWatched()).isTrue();
    assertOnlyWithdrawn(subscriber.violations().getLast());

    restartEveryNode();
    run(45);
    assertOnlyWithdrawn(subscriber.violations().getLast());
  }

  @Test
  void alsoOnceTheViolationHasExpired() {
    reopenUnheard();
    String ageNs = Long.toString(Duration.ofSeconds(12).toNanos());
    Operator operator = new Operator(cluster);
    operator.await(OperatorRequest.SetValue.of(Retention.AGE_KEY, ageNs));
    run(60);
    Address log = cluster.map().log(LogChain.VERDICTS).primary();
    assertThat(operator.await(log, new VerdictMessage.Query(), Duration.ofSeconds(1)).orElseThrow())
        .isInstanceOfSatisfying(
            VerdictMessage.Summary.class, summary -> assertThat(summary.verdicts()).isZero());

    world.network().healAll();
    run(10);

    assertOnlyWithdrawn(subscriber.violations().getLast());
  }

  @Test
  void aCopyIsSentOnlyTheViolationsOfItsOwnRange() {
    Application accounts = connect("close", "hold");
    Application newcomer = startCutOff("reopen");
    List<String> keys = IntStream.range(0, 60).mapToObj(i -> "account-" + i).toList();
    keys.forEach(key -> accounts.emit("close", Map.of("account", key)));
    run(1);
    keys.forEach(key -> newcomer.emit("reopen", Map.of("account", key)));
    run(1);
    for (String key : keys) {
      accounts.emit("hold", Map.of("account", key));
      world.runFor(Duration.ofMillis(300));
    }
    run(2);
    Map<Long, Set<Long>> sentByCopy = new TreeMap<>();
    world
        .network()
        .addObserver((_, to, message) -> {
          if (to.kind() == Address.Kind.SHARD && message instanceof VerdictMessage.Page page) {
            sentByCopy.computeIfAbsent(to.id(), _ -> new TreeSet<>()).addAll(page.offsets());
          }
        });

    world.network().healAll();
    run(10);

    assertThat(subscriber.verdicts().stream().map(Verdict::withdraws).filter(Objects::nonNull))
        .containsExactlyInAnyOrderElementsOf(
            subscriber.violations().stream().map(Verdict::id).toList())
        .hasSize(keys.size());
    assertThat(sentByCopy).hasSize(4);
    assertThat(sentByCopy.values()).allMatch(batches -> batches.size() < keys.size() * 3 / 4);
  }

  @Test
  void norThoseOfOtherRulesOrFromBeforeTheLateEvent() {
    Application bills = connect("bill", "remind");
    bills.emit("bill", Map.of("bill", "b"));
    reopenUnheard();
    bills.emit("remind", Map.of("bill", "b"));
    run(2);
    Set<Verdict> sent = new HashSet<>();
    world
        .network()
        .addObserver((_, to, message) -> {
          if (to.kind() == Address.Kind.SHARD && message instanceof VerdictMessage.Page page) {
            page.batches().forEach(batch -> sent.addAll(SimulatedSubscriber.decode(batch)));
          }
        });

    world.network().healAll();
    run(10);

    List<Verdict> violations = subscriber.violations();
    assertThat(violations).hasSize(4);
    assertOnlyWithdrawn(violations.get(2));
    assertThat(sent).doesNotContain(violations.getFirst(), violations.getLast());
    assertThat(sent).contains(violations.get(2));
  }

  @Test
  void aSearchThatLosesTheVerdictLogsPrimaryGoesOnAtTheNext() {
    reopenUnheard();
    AtomicBoolean asked = whenSent(VerdictMessage.FindSince.class);
    world.network().healAll();
    assertThat(world.runUntil(asked::get, Duration.ofSeconds(10))).isTrue();

    world.host(cluster.map().log(LogChain.VERDICTS).primary().node()).kill();
    run(15);

    assertOnlyWithdrawn(subscriber.violations().getLast());
  }

  @Test
  void aViolationThatTheScoutReportedAheadOfTheLateEventsPlaceIsWithdrawn() {
    Application bills = connect("bill", "remind");
    Application overdue = connect("pay");
    Application newcomer = startCutOff("pay");
    bills.emit("bill", Map.of("bill", "b"));
    run(1);
    newcomer.emit("pay", Map.of("bill", "b"));
    run(3);
    overdue.host().pause();
    run(3);
    bills.emit("remind", Map.of("bill", "b"));
    run(3);
    assertThat(subscriber.violations()).hasSize(1);

    world.network().healAll();
    run(5);
    overdue.host().resume();
    run(5);

    assertOnlyWithdrawn(subscriber.violations().getFirst());
  }

  @Test
  void aLateEventThatRacesWithAStepMayHaveComeOnEitherSideOfIt() {
    Application accounts = connect("close", "hold");
    Application newcomer = startCutOff("reopen");
    run(2);
    newcomer.emit("reopen", Map.of("account", "a"));
    world.runFor(Duration.ofMillis(10));
    accounts.emit("close", Map.of("account", "a"));
    run(2);
    accounts.emit("hold", Map.of("account", "a"));
    run(2);

    world.network().healAll();
    run(10);

    assertOnlyWithdrawn(subscriber.violations().getFirst());
  }

  /** Gives three violations, of which the unheard {@code reopen} would have averted the last. */
  private Application reopenUnheard() {
    Application accounts = connect("close", "hold");
    Application newcomer = startCutOff("reopen");
    Stream.of("a", "b").forEach(key -> accounts.emit("close", Map.of("account", key)));
    accounts.emit("hold", Map.of("account", "a"));
    run(2);
    newcomer.emit("reopen", Map.of("account", "a"));
    run(2);
    accounts.emit("hold", Map.of("account", "b"));
    run(2);
    accounts.emit("hold", Map.of("account", "a"));
    run(2);
    assertThat(subscriber.violations()).hasSize(3);
    return newcomer;
  }

  private void assertOnlyWithdrawn(Verdict violation) {
    List<Verdict> withdrawals =
        subscriber.verdicts().stream().filter(verdict -> verdict.withdraws() != null).toList();
    assertThat(withdrawals).extracting(Verdict::withdraws).containsExactly(violation.id());
    assertThat(withdrawals.getFirst().binding()).isEqualTo(violation.binding());
    assertThat(subscriber.verdicts()).containsSubsequence(violation, withdrawals.getFirst());
    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.suspect() && verdict.timeNs() == violation.timeNs())
        .extracting(Verdict::binding)
        .containsExactly(violation.binding());
  }

  private AtomicBoolean whenSent(Class<?> type) {
    AtomicBoolean sent = new AtomicBoolean();
    world
        .network()
        .addObserver((_, _, message) -> sent.compareAndSet(false, type.isInstance(message)));
    return sent;
  }

  private void restartEveryNode() {
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(cluster::boot);
  }

  private Application start(String... types) {
    RuleSet rules = RuleSet.compile(RULES);
    String name = types[0] + world.elapsedNs();
    return new Application(
        cluster, name, Stream.of(types).map(rules::event).toList(), 1 << 20, 100);
  }

  private Application startCutOff(String type) {
    Application application = start(type);
    world.network().isolate(application.host().id());
    return application;
  }

  private Application connect(String... types) {
    Application application = start(types);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    return application;
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
