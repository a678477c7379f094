package io.slicewatch.simulator.shard;

import static io.slicewatch.wire.FieldType.BOOL;
import static io.slicewatch.wire.FieldType.INT;
import static io.slicewatch.wire.FieldType.KEY;
import static io.slicewatch.wire.FieldType.TEXT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.EventSchema.Field;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTest {
  /** One lost or repeated event changes what an audit says. */
  private static final String RULES =
      """
      event pay(account: key, amount: decimal)
      event audit(account: key)
      event ping(id: key)
      rule total per account {
        var sum: decimal = 0
        state start { on pay set sum = sum + amount on audit fail f"{sum}" }
      }
      rule pinged per id { state start { on ping fail "ping" } }
      """;

  private static final int ACCOUNTS = 20;

  private static void pay(Application source, int number) {
    source.emit("pay", Map.of("account", "a" + number % ACCOUNTS, "amount", BigDecimal.ONE));
  }

  private static void assertEachAccountPaid(ShardRig rig, Application source, int amount) {
    rig.play(ACCOUNTS, 1, i -> source.emit("audit", Map.of("account", "a" + i)));
    rig.await(() -> rig.violated("total", "account").size() == ACCOUNTS);
    assertThat(rig.subscriber.violations())
        .filteredOn(verdict -> verdict.rule().name().equals("total"))
        .allSatisfy(verdict -> assertThat(verdict.message()).isEqualTo(Integer.toString(amount)));
    assertThat(rig.inconclusive()).isEmpty();
  }

  @Test
  void everyEventIsAppliedOnceThoughAFifthOfTheFeedsMessagesAreLost() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Random random = new Random(1);
      rig.world
          .network()
          .setFilter((_, _, message) -> message instanceof FeedMessage && random.nextInt(5) == 0);
      Application source = rig.source("till", "pay", "audit");
      rig.play(10_000, 20, i -> pay(source, i));
      rig.world.network().setFilter((_, _, _) -> false);

      assertEachAccountPaid(rig, source, 500);
      assertThat(rig.total(ShardStatus::digestsCompared)).isPositive();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStalledRuleWaitsOnDiskSaysForWhatAndDelaysNoOther(boolean damaged) {
    Shape small = new Shape(3, 3, 2, 2, 2 << 20, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(RULES, small)) {
      Application source = rig.source("till", "pay", "audit", "ping");
      Application straggler = rig.source("slow", "audit");
      straggler.host().pause();
      rig.play(
          40_000,
          20,
          i -> {
            pay(source, i);
            if (i % 1000 == 0) {
              source.emit("ping", Map.of("id", "p" + i));
            }
          });

      ShardStatus status = rig.status(rig.copies().getFirst());
      assertThat(status.spilledBytes()).isGreaterThan(3 * status.heldBytes());
      assertThat(status.rules())
          .map(ShardStatus.RuleStatus::waitingType)
          .containsExactly("audit", "");
      assertThat(rig.longestDelay("pinged")).isLessThan(Duration.ofSeconds(1));
      if (damaged) {
        for (Host host : rig.cluster.hosts()) {
          assertThat(host.disk().flipBit(path -> path.contains("spill"))).isPresent();
        }
      }

      straggler.host().resume();
      assertEachAccountPaid(rig, source, 2000);
      rig.run(10);
      assertThat(rig.total(ShardStatus::spilledBytes)).isZero();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }

  @Test
  void checkpointsThatCannotBeReadBackReplaceNoOthersAndLetNoLogGo() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("till", "pay", "audit");
      rig.play(2_000, 20, i -> pay(source, i));
      rig.run(10);
      rig.cluster
          .hosts()
          .forEach(host -> host.disk().spoilWrites(path -> path.endsWith(".checkpoint")));
      for (int round = 0; round < 5; round++) {
        rig.play(2_000, 20, i -> pay(source, i));
        rig.run(60);
      }

      rig.cluster.hosts().forEach(host -> host.disk().spoilWrites(_ -> false));
      rig.cluster.hosts().forEach(Host::kill);
      rig.cluster.hosts().forEach(rig.cluster::boot);
      rig.run(20);
      assertEachAccountPaid(rig, source, 600);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "damaged", "old"})
  void aRestartedCopyAsksItsTwinOnlyIfItsCheckpointIsOfNoUse(String checkpoint) {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("till", "pay", "audit");
      ShardCopy copy = rig.copies().getFirst();
      Host host = rig.world.host(copy.node());
      FakeDisk.Image old = host.disk().image();
      rig.play(4000, 30, i -> pay(source, i));
      List<Address> askers = new ArrayList<>();
      rig.world
          .network()
          .addObserver((from, _, message) -> {
            if (message instanceof ShardMessage.FetchState) {
              askers.add(from);
            }
          });

      host.kill();
      if (checkpoint.equals("old")) {
        host.disk().restore(old);
      } else if (checkpoint.equals("damaged")) {
        assertThat(host.disk().flipBit(path -> path.startsWith("shard/" + copy.id() + "/")))
            .isPresent();
      }
      rig.cluster.boot(host);
      rig.play(4000, 15, i -> pay(source, i));

      assertThat(askers.contains(ShardRig.address(copy))).isEqualTo(!checkpoint.equals("whole"));
      assertThat(rig.status(copy).digestsCompared()).isPositive();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
      assertEachAccountPaid(rig, source, 400);
    }
  }

  @Test
  void nodesWithNoRoomForMoreInstancesSaySoAndRefuseEventsUntilTheyHaveSome() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("till", "pay", "audit");
      List<MemoryBudget> budgets = new ArrayList<>();
      for (Host host : rig.cluster.hosts()) {
        NodeAgent agent = (NodeAgent) requireNonNull(host.actor(Address.agent(host.id())));
        budgets.add(requireNonNull(agent.services()).rowBudget());
      }
      budgets.forEach(budget -> budget.add(0, 1L << 40));
      rig.play(2000, 20, i -> pay(source, i));
      boolean[] accepted = {false};
      source.whenAccepted(() -> accepted[0] = true);
      rig.run(5);

      assertThat(accepted[0]).isFalse();
      assertThat(rig.status(rig.copies().getFirst()).phase()).startsWith("out of memory");

      budgets.forEach(budget -> budget.add(0, -1L << 40));
      assertEachAccountPaid(rig, source, 100);
    }
  }

  @Test
  void aLaneThatStandsStillMakesNoOtherRefuseEvents() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(3, 3, 2, 2, 1 << 20, Duration.ofSeconds(30)))) {
      List<Application> sources =
          IntStream.range(0, 8).mapToObj(i -> rig.source("till" + i, "pay", "audit")).toList();
      rig.world
          .network()
          .setFilter(
              (from, _, message) -> from.id() == 0 && message instanceof FeedMessage.Delivery);
      List<Address> lanes = rig.cluster.map().lanes().stream().map(LogChain::primary).toList();
      rig.play(8000, 20, i -> pay(sources.get(i % 8), i));

      LaneMessage.Query query = new LaneMessage.Query(false);
      assertThat(rig.ask(lanes.get(1), query, LaneStatus.class).pressure())
          .isEqualTo(LaneStatus.Pressure.NONE);

      rig.world.network().setFilter((_, _, _) -> false);
      assertEachAccountPaid(rig, sources.getFirst(), 400);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyFarBehindTakesItsTwinsStateAndReplaysOnlyIfItCannot(boolean twinAnswers) {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(3, 3, 1, 1, 4 << 20, Duration.ofSeconds(30)))) {
      Application source = rig.source("till", "pay", "audit");
      rig.play(20_000, 10, i -> pay(source, i));
      ShardCopy copy = rig.copies().getFirst();
      List<Address> takers = new ArrayList<>();
      rig.world
          .network()
          .addObserver((_, to, message) -> {
            if (message instanceof ShardMessage.StatePage) {
              takers.add(to);
            }
          });
      rig.world
          .network()
          .setFilter((_, _, message) -> !twinAnswers && message instanceof ShardMessage.FetchState);

      rig.world.host(copy.node()).kill();
      rig.play(6000, 3, i -> pay(source, i));
      rig.cluster.boot(rig.world.host(copy.node()));
      rig.play(4000, 20, i -> pay(source, i));

      assertThat(takers.contains(ShardRig.address(copy))).isEqualTo(twinAnswers);
      assertThat(rig.status(copy).events() < 6000).isEqualTo(twinAnswers);
      assertThat(rig.status(copy).digestsCompared()).isPositive();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
      assertEachAccountPaid(rig, source, 1500);
    }
  }

  @Test
  void aTwinThatDiffersIsCounted() {
    try (ShardRig rig = new ShardRig(RULES)) {
      List<ShardMessage.Digest> digests = new ArrayList<>();
      ShardCopy copy = rig.copies().getFirst();
      rig.world
          .network()
          .addObserver((from, _, message) -> {
            if (message instanceof ShardMessage.Digest digest
                && from.equals(ShardRig.address(copy))) {
              digests.add(digest);
            }
          });
      rig.await(() -> !digests.isEmpty());

      ShardMessage.Digest real = digests.getFirst();
      rig.operator.ask(
          ShardRig.address(copy),
          new ShardMessage.Digest(real.cutNs(), real.digest() + 1, null, real.upgrade()),
          _ -> {});
      rig.run(1);

      assertThat(rig.status(copy).digestMismatches()).isOne();
    }
  }

  @Test
  void ofTwinsThatEachUpgradedTheirOwnCheckpointOneTakesTheOthersState() {
    try (ShardRig rig = new ShardRig(RULES)) {
      List<ShardMessage.Digest> digests = new ArrayList<>();
      List<Address> askers = new ArrayList<>();
      Address own = ShardRig.address(rig.copies().getFirst());
      Address twin = ShardRig.address(rig.copies().get(1));
      rig.world
          .network()
          .addObserver((from, to, message) -> {
            if (message instanceof ShardMessage.Digest digest && from.equals(own)) {
              digests.add(digest);
            } else if (message instanceof ShardMessage.FetchState && to.equals(twin)) {
              askers.add(from);
            }
          });
      rig.await(() -> !digests.isEmpty());

      ShardMessage.Digest real = digests.getFirst();
      requireNonNull(rig.world.host(own.node()).actor(own))
          .receive(
              twin,
              new ShardMessage.Digest(real.cutNs(), real.digest() + 1, null, real.upgrade() + 1));
      rig.run(15);

      assertThat(askers).contains(own);
      assertThat(rig.status(rig.copies().getFirst()).phase()).isEqualTo("running");
      assertThat(rig.status(rig.copies().getFirst()).digestMismatches()).isZero();
    }
  }

  @Test
  void untilUpgradedTwinsHaveAgreedAViolationTakesThePlaceOfItsSuspect() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(3, 3, 1, 1, 2 << 20, Duration.ofSeconds(30)))) {
      Map<String, Boolean> claims = new TreeMap<>();
      List<ShardMessage.Digest> digests = new ArrayList<>();
      rig.world
          .network()
          .addObserver((_, _, message) -> {
            if (message instanceof ShardMessage.Digest digest) {
              digests.add(digest);
            } else if (message instanceof VerdictMessage.Publish publish) {
              for (VerdictBatch batch = new VerdictBatch(publish.batch()); batch.next(); ) {
                claims.put(batch.verdict().binding().get("id"), batch.claimed() != null);
              }
            }
          });
      Application source = rig.source("till", "pay", "ping");
      rig.await(() -> digests.size() > 1);
      // An equal digest hands on the name of an upgrade, which the next checkpoints store.
      ShardMessage.Digest real = digests.getFirst();
      for (ShardCopy copy : rig.copies()) {
        Address own = ShardRig.address(copy);
        requireNonNull(rig.world.host(own.node()).actor(own))
            .receive(
                own,
                new ShardMessage.Digest(real.cutNs(), real.digest(), null, real.upgrade() + 1));
      }
      rig.play(10_000, 90, i -> pay(source, i));
      rig.world.network().setFilter((_, _, message) -> message instanceof ShardMessage.Digest);
      rig.cluster.hosts().forEach(Host::kill);
      rig.cluster.hosts().forEach(rig.cluster::boot);
      // Until the wait for newcomers is over, violations are the scout's, which all claim.
      rig.run(40);
      source.emit("ping", Map.of("id", "apart"));
      rig.run(5);
      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(15);
      source.emit("ping", Map.of("id", "agreed"));
      rig.run(5);

      assertThat(claims).isEqualTo(Map.of("apart", true, "agreed", false));
      assertThat(rig.violated("pinged", "id")).containsExactly("apart", "agreed");
    }
  }

  @Test
  void anInstanceIsFoundInOneCopyOfOneRange() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("till", "pay");
      rig.play(3 * ACCOUNTS, 1, i -> pay(source, i));
      rig.run(1);

      Inspection.Query query = new Inspection.Query("total", Map.of("account", "a7"), 10);
      List<Inspection.Found> found =
          rig.copies().stream()
              .flatMap(copy ->
                  rig.ask(ShardRig.address(copy), query, Inspection.class).instances().stream())
              .toList();

      assertThat(found)
          .hasSize(2)
          .allSatisfy(each -> assertThat(each.variables()).containsEntry("sum", "3"));
    }
  }

  private static Application declaring(ShardRig rig, String name, Field... fields) {
    return rig.source(name, List.of(EventSchema.of("pay", fields)));
  }

  private static Map<String, Long> counted(
      ShardRig rig, Function<FeedMessage.Status, Map<String, Long>> counts) {
    Map<String, Long> total = new TreeMap<>();
    for (LogChain lane : rig.cluster.map().lanes()) {
      counts
          .apply(rig.ask(lane.primary(), new FeedMessage.Query(), FeedMessage.Status.class))
          .forEach((name, count) -> total.merge(name, count, Long::sum));
    }
    return total;
  }

  @Test
  void fieldsMatchByNameAndWhatTheRulesDoNotDeclareIsIgnoredAndCounted() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application auditor = rig.source("auditor", "audit");
      Application reordered =
          declaring(
              rig,
              "old",
              new Field("amount", INT),
              new Field("note", TEXT),
              new Field("account", TEXT));
      Application misspelt =
          rig.source("typo", List.of(EventSchema.of("pya", new Field("account", KEY))));
      rig.play(
          2 * ACCOUNTS,
          1,
          i ->
              reordered.emit(
                  "pay", Map.of("amount", 21L, "note", "é", "account", "a" + i % ACCOUNTS)));
      misspelt.emit("pya", Map.of("account", "a1"));

      assertEachAccountPaid(rig, auditor, 42);
      assertThat(counted(rig, FeedMessage.Status::undeclaredFields))
          .isEqualTo(Map.of("pay.note", 40L));
      assertThat(counted(rig, FeedMessage.Status::undeclaredEvents)).isEqualTo(Map.of("pya", 1L));
    }
  }

  @Test
  void anEventThatOnlyAnOldTextCannotReadIsNoGapForTheOtherRules() {
    String rules =
        """
        event hold(%sk: key) event pay(k: key)
        rule few per %s { expect hold at most once }
        rule needs per k { expect pay only after hold within 1m }
        """;
    try (ShardRig rig = new ShardRig(rules.formatted("j: key, ", "j"))) {
      rig.source("old", "hold").emit("hold", Map.of("j", "j1", "k", "k1"));
      rig.run(2);
      rig.operator.await(
          new OperatorRequest.ApplyRules(Map.of("all", rules.formatted("", "k")), true, false));
      Field key = new Field("k", KEY);
      Application app =
          rig.source("new", List.of(EventSchema.of("hold", key), EventSchema.of("pay", key)));
      app.emit("hold", Map.of("k", "k2"));
      rig.run(1);
      app.emit("pay", Map.of("k", "k3"));
      rig.run(3);

      assertThat(rig.inconclusive()).map(verdict -> verdict.rule().name()).containsOnly("few");
      assertThat(rig.violated("needs", "k")).containsExactly("k3");
    }
  }

  @Test
  void aMistypedFieldPutsOnlyItsOwnKeyInDoubtAndAMissingKeyPutsAll() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application auditor = rig.source("auditor", "audit");
      Application mistyped =
          declaring(rig, "mistyped", new Field("account", KEY), new Field("amount", BOOL));
      Application keyless = declaring(rig, "keyless", new Field("amount", INT));

      mistyped.emit("pay", Map.of("account", "a1", "amount", true));
      rig.run(2);
      assertThat(rig.inconclusive())
          .map(verdict -> verdict.binding())
          .containsExactlyInAnyOrder(Map.of(), Map.of("account", "a1"));
      auditor.emit("audit", Map.of("account", "a2"));
      rig.run(2);
      assertThat(rig.subscriber.violations())
          .map(verdict -> verdict.message())
          .containsExactly("0");

      keyless.emit("pay", Map.of("amount", 1L));
      rig.run(2);
      assertThat(rig.inconclusive().getLast().gaps())
          .map(gap -> gap.source())
          .containsExactly("keyless");
      assertThat(counted(rig, FeedMessage.Status::malformedEvents))
          .containsOnlyKeys(
              "pay.account is missing",
              "pay.amount is sent as bool and does not fit the declared decimal");
    }
  }
}
