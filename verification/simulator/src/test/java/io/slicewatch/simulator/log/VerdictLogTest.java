package io.slicewatch.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.End;
import io.slicewatch.cluster.verdicts.VerdictMessage.FindEnd;
import io.slicewatch.cluster.verdicts.VerdictMessage.Get;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Put;
import io.slicewatch.cluster.verdicts.VerdictMessage.Query;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.cluster.verdicts.VerdictMessage.Refused;
import io.slicewatch.cluster.verdicts.VerdictMessage.Summary;
import io.slicewatch.cluster.verdicts.VerdictMessage.Value;
import io.slicewatch.cluster.verdicts.VerdictPublisher;
import io.slicewatch.cluster.verdicts.VerdictRelay;
import io.slicewatch.cluster.verdicts.VerdictStore;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VerdictLogTest {
  private static final Duration RETENTION = Duration.ofMinutes(2);
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final LogRig rig =
      new LogRig(
          1,
          4,
          LogChain.VERDICTS,
          new Settings(1, 0, RETENTION.toNanos(), Map.of()),
          VerdictStore::new);
  private final Host outside = rig.world.addHost(50);
  private final ArrayDeque<Message> replies = new ArrayDeque<>();
  private final Context caller =
      LogRig.spawn(outside, new Address(50, Address.Kind.CALLER, 0), replies::add);
  private final VerdictPublisher shard = newPublisher(60);
  private final VerdictPublisher twin = newPublisher(61);

  @BeforeEach
  void warmUp() {
    rig.run(6_000);
  }

  @Test
  void storesEachIdOnceThroughTwinsFailoversAndReplays() {
    for (int round = 0; round < 3; round++) {
      publish(shard, "r", round * 80_000L, 80_000);
      publish(twin, "r", round * 80_000L, 80_000);
      rig.run(2);
      Host primary = rig.primary();
      primary.losePower();
      awaitPublished();
      rig.boot(primary);
      rig.run(1_000);
    }
    publish(twin, "r", 0, 240_001);
    awaitPublished();
    assertThat(list()).isEqualTo(LongStream.rangeClosed(0, 240_000).boxed().toList());
  }

  @Test
  void aCheckpointsUnpublishedVerdictsAreStoredByWhoeverRestoresIt() {
    rig.world.network().setFilter((from, _, _) -> from.node() == 60);
    publish(shard, "r", 0, 100_000);
    publish(shard, "other", 100_000, 3);
    shard.unpublished().forEach(twin::restore);
    assertThat(rig.world.runUntil(twin::isEmpty, PATIENCE)).isTrue();
    assertThat(list()).hasSize(100_003);
  }

  @Test
  void aReplayOfMoreIdsThanTheCacheHoldsAddsNothing() {
    publish(shard, "r", 0, 800_000);
    awaitPublished();
    long end = ask(new FindEnd(), End.class).end();
    publish(twin, "r", 0, 800_000);
    awaitPublished();
    assertThat(ask(Read.inOrder(end, 1 << 20, 0), Page.class).batches()).isEmpty();
  }

  @Test
  void aStormAtOneInstantIsStoredOnceThoughItsTwinComesLateAndInAnotherOrder() {
    publish(shard, "r", 0, 700_000, _ -> 7);
    awaitPublished();
    publish(twin, "r", 350_000, 400_000, _ -> 7);
    publish(twin, "r", 0, 350_000, _ -> 7);
    awaitPublished();
    assertThat(list()).isEqualTo(LongStream.range(0, 750_000).boxed().toList());
  }

  @Test
  void aDamagedScratchFileIsRebuiltAndLetsNoRepeatIn() {
    publish(shard, "r", 0, 1_000_000);
    awaitPublished();
    rig.run(1_000);
    Context onPrimary = LogRig.spawn(rig.primary(), Address.shard(rig.primary().id(), 9), _ -> {});
    List<String> scratch =
        rig.primary().disk().paths().stream().filter(path -> path.contains("scratch")).toList();
    assertThat(scratch).hasSize(1);
    onPrimary.disk().open(scratch.getFirst()).write(100, new byte[8], 0, 8);

    publish(twin, "r", 0, 1_000_001);
    awaitPublished();

    assertThat(ask(new Query(), Summary.class).verdicts()).isEqualTo(1_000_001);
    assertThat(rig.primary().disk().paths()).doesNotContainAnyElementsOf(scratch);
  }

  @Test
  void verdictsGiveWayBeforeTheyFillADiskAndReadersAreTold() {
    long capacity = 560L << 20;
    rig.world.hosts().forEach(host -> host.disk().setCapacity(capacity));
    int count = 4_000_000;
    for (int first = 0; first < count; first += 100_000) {
      publish(shard, "r", first, 100_000);
      awaitPublished();
      rig.run(500);
    }
    rig.run(5_000);

    Summary summary = ask(new Query(), Summary.class);
    assertThat(summary.bytes()).isBetween(24L << 20, 34L << 20);
    assertThat(summary.cutByDiskNs()).isNotZero();
    assertThat(ask(Read.inOrder(1, 1, 0), Page.class).skipsVerdictsFrom(1)).isTrue();
    assertThat(list())
        .isEqualTo(LongStream.range(count - summary.verdicts(), count).boxed().toList());

    publish(twin, "r", count - 500_000, 500_000);
    awaitPublished();
    assertThat(ask(new Query(), Summary.class).verdicts()).isEqualTo(summary.verdicts());
  }

  @Test
  void aStormMakesRoomWithItsOwnVerdictsAndTheOthersKeepTheirCursorsThroughFailovers() {
    rig.world.hosts().forEach(host -> host.disk().setCapacity(560L << 20));
    long quietFrom = 10_000_000;
    long secondCursor = 0;
    for (int round = 0; round < 40; round++) {
      secondCursor = round == 1 ? ask(new FindEnd(), End.class).end() : secondCursor;
      publish(shard, "quiet", quietFrom + round * 2_000L, 2_000);
      publish(shard, "storm", round * 100_000L, 100_000);
      awaitPublished();
      rig.run(round == 15 ? 12_000 : 500);
      if (round == 30) {
        failOver();
      }
    }
    rig.run(12_000);
    failOver();
    publish(twin, "quiet", quietFrom, 80_000);
    awaitPublished();

    List<Long> kept = inLogOrder();
    assertThat(kept.stream().filter(id -> id >= quietFrom).toList())
        .isEqualTo(LongStream.range(quietFrom, quietFrom + 80_000).boxed().toList());
    assertThat(kept.stream().filter(id -> id < quietFrom).sorted().toList())
        .isEqualTo(LongStream.range(4_080_000 - kept.size(), 4_000_000).boxed().toList());
    assertThat(ask(new Query(), Summary.class).bytes()).isBetween(24L << 20, 34L << 20);
    Page second = ask(Read.inOrder(secondCursor, 1, 0), Page.class);
    assertThat(idsIn(second)).startsWith(quietFrom + 2_000);
    assertThat(second.completeFrom("storm")).isGreaterThan(secondCursor);
    assertThat(second.completeFrom("quiet")).isZero();

    rig.world.runFor(RETENTION.plusSeconds(5));
    assertThat(list()).isEmpty();
  }

  @Test
  void aRuleThatWasSparedLosesItsOldestFirstWhenItStormsItself() {
    rig.world.hosts().forEach(host -> host.disk().setCapacity(560L << 20));
    publish(shard, "second", 0, 1);
    for (int round = 1; round <= 30; round++) {
      publish(shard, round <= 15 ? "first" : "second", round * 100_000L, 100_000);
      awaitPublished();
      rig.run(round == 15 ? 12_000 : 1_000);
      if (round == 15) {
        assertThat(idsIn(ask(Read.inOrder(0, 1, 0), Page.class))).containsExactly(0L);
      }
    }

    List<Long> kept = list().stream().filter(id -> id == 0 || id >= 1_600_000).toList();
    assertThat(kept)
        .isEqualTo(LongStream.range(3_100_000 - kept.size(), 3_100_000).boxed().toList());
  }

  @Test
  void aQuietRuleIsSparedInAFloodOfManyRules() {
    rig.world.hosts().forEach(host -> host.disk().setCapacity(560L << 20));
    publish(shard, "quiet", 0, 1);
    flood(40, 20);
    assertThat(ask(new Query(), Summary.class).bytes()).isLessThan(34L << 20);
    assertThat(list()).hasSizeLessThan(2_000_000).startsWith(0L);
  }

  @Test
  void aShortDiskThatHoldsNoVerdictsCostsNone() {
    List<Integer> holders = rig.chain().open().holders();
    rig.nodes()
        .forEach(node ->
            rig.world
                .host(node)
                .disk()
                .setCapacity(holders.contains(node) ? 8L << 30 : 450L << 20));
    flood(1, 20);
    Host away = rig.backup();
    away.losePower();
    rig.markUp(away.id(), false);
    rig.run(30_000);
    publish(shard, "later", 0, 1);
    awaitPublished();
    assertThat(list()).hasSize(2_000_001);
  }

  @Test
  void aShortSpareIsNotFilledWithNewVerdicts() {
    List<Integer> holders = rig.chain().open().holders();
    int spare =
        rig.nodes().stream().filter(node -> !holders.contains(node)).findAny().orElseThrow();
    rig.world.host(spare).disk().setCapacity(450L << 20);
    publish(shard, "early", 0, 1);
    awaitPublished();
    Host away = rig.backup();
    away.losePower();
    rig.markUp(away.id(), false);
    rig.run(5_000);
    flood(1, 40);
    assertThat(rig.world.host(spare).disk().usedBytes()).isLessThan(80L << 20);
  }

  @Test
  void aBundleThatWasGivenUpBlocksNoReader() {
    rig.world.hosts().forEach(host -> host.disk().setCapacity(560L << 20));
    publish(shard, "quiet", 0, 1);
    flood(1, 15);
    long epoch = rig.chain().open().epoch();
    failOver();
    rig.change(
        new LogCommand.GiveUp(LogChain.VERDICTS, epoch, rig.chain().trimOffset(), 1)::applyTo);
    rig.run(1_000);
    publish(shard, "quiet", 1, 1);
    awaitPublished();
    assertThat(list()).containsExactly(1L);
  }

  /** Some rules share 100,000 verdicts a round, and the log then gets time to make room. */
  private void flood(int rules, int rounds) {
    int each = 100_000 / rules;
    for (int round = 1; round <= rounds; round++) {
      for (int rule = 0; rule < rules; rule++) {
        publish(shard, "flood" + rule, round * 100_000L + (long) rule * each, each);
      }
      awaitPublished();
      rig.run(500);
    }
    rig.run(15_000);
  }

  private void failOver() {
    Host primary = rig.primary();
    primary.losePower();
    rig.run(2_000);
    rig.boot(primary);
    rig.run(1_000);
  }

  @Test
  void anotherRulesVerdictOvertakesAStorm() {
    publish(shard, "storm", 0, 500_000);
    publish(shard, "quiet", 500_000, 1);
    awaitPublished();
    assertThat(inLogOrder().indexOf(500_000L)).isBetween(0, 100_000);
  }

  @Test
  void itAlsoOvertakesWhatManyNodesHaveQueuedAtTheLog() {
    rig.primary().disk().setSyncTime(Duration.ofMillis(80));
    for (int node = 0; node < 10; node++) {
      publish(newPublisher(70 + node), "storm", node * 70_000L, 70_000);
    }
    rig.run(20);
    publish(shard, "quiet", 700_000, 1);
    awaitPublished();
    assertThat(inLogOrder().indexOf(700_000L)).isBetween(0, 300_000);
  }

  @Test
  void aReaderThatAsksGetsOtherAlertsBeforeAStoredStormAndEachOnceAcrossAFailover() {
    publish(shard, "storm", 0, 300_000);
    awaitPublished();
    List<Long> ids = new ArrayList<>();
    long quiet = 300_000;
    Page page = new Page(0, 0, 1, List.of(), List.of(), 0, 0, Map.of(), 0);
    while (page.next() < page.end()) {
      if (quiet == 300_005) {
        rig.primary().losePower();
      }
      publish(shard, "quiet", quiet, 1);
      awaitPublished();
      page = ask(new Read(page.next(), 1 << 20, 0, page.ahead()), Page.class);
      ids.addAll(idsIn(page));
      if (quiet < 300_005) {
        assertThat(ids.getLast()).isEqualTo(quiet);
      }
      quiet++;
    }
    assertThat(quiet).isGreaterThan(300_007);
    assertThat(ids.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, quiet).boxed().toList());
  }

  @Test
  void manySmallBatchesCostASlowDiskNoMoreThanAFewSyncs() {
    rig.world.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(500)));
    for (int batch = 0; batch < 200; batch++) {
      publish(shard, "r", batch, 1);
    }
    assertThat(rig.world.runUntil(shard::isEmpty, Duration.ofSeconds(4))).isTrue();
    assertThat(list()).hasSize(200);
  }

  @Test
  void aReaderAtTheEndIsWokenByTheNextVerdict() {
    long end = ask(new FindEnd(), End.class).end();
    caller.send(rig.chain().primary(), Read.inOrder(end, 1_000, PATIENCE.toNanos()));
    rig.run(3_000);
    assertThat(replies).isEmpty();
    publish(shard, "r", 7, 1);
    rig.run(20);
    assertThat(idsIn((Page) replies.remove())).containsExactly(7L);
  }

  @Test
  void aDeposedPrimaryCannotClaimToKnowTheEnd() {
    Address deposed = rig.chain().primary();
    rig.world
        .network()
        .setFilter((from, to, _) ->
            (from.node() == deposed.node() || to.node() == deposed.node())
                && from.node() < 50
                && to.node() < 50);
    publish(shard, "r", 0, 1);
    awaitPublished();
    caller.send(deposed, new FindEnd());
    rig.run(5_000);
    assertThat(replies).isEmpty();
    assertThat(list()).containsExactly(0L);
  }

  @Test
  void aPrimaryThatIsCutOffDoesNotTellAFollowerThatNothingIsNew() {
    long end = ask(new FindEnd(), End.class).end();
    Address deposed = rig.chain().primary();
    caller.send(deposed, Read.inOrder(end, 1_000, Duration.ofSeconds(2).toNanos()));
    rig.world
        .network()
        .setFilter((from, to, _) ->
            (from.node() == deposed.node() || to.node() == deposed.node())
                && from.node() != 50
                && to.node() != 50);
    publish(shard, "r", 0, 1);
    awaitPublished();

    caller.send(deposed, Read.inOrder(end, 1_000, 0));
    rig.run(5_000);

    assertThat(replies).isEmpty();
    assertThat(idsIn(ask(Read.inOrder(end, 1_000, 0), Page.class))).containsExactly(0L);
  }

  @Test
  void verdictsExpireAfterTheRetentionAndNotBefore() {
    publish(shard, "r", 0, 10);
    rig.world.runFor(RETENTION.minusSeconds(5));
    publish(shard, "r", 10, 1);
    awaitPublished();
    assertThat(list()).hasSize(11);
    rig.run(30_000);
    assertThat(list()).containsExactly(10L);
    rig.world.runFor(Duration.ofMinutes(20).minus(RETENTION));
    assertThat(rig.chain().trimOffset()).isPositive();
  }

  @Test
  void aReplayStoresNoExpiredVerdictAgainAndAFailoverBringsNoneBack() {
    publish(shard, "r", 0, 10);
    rig.world.runFor(RETENTION.plusSeconds(30));
    assertThat(list()).isEmpty();
    failOver();

    publish(twin, "r", 0, 11);
    awaitPublished();

    assertThat(list()).containsExactly(10L);
    assertThat(ask(new Query(), Summary.class).verdicts()).isOne();
  }

  @Test
  @KnownBug("N3105")
  void aReplayStoresNoVerdictAgainThatGaveWayToOthers() {
    rig.world.hosts().forEach(host -> host.disk().setCapacity(560L << 20));
    publish(shard, "r", 0, 1);
    for (int first = 1; rig.chain().trimOffset() == 0; first += 100_000) {
      publish(shard, "r", first, 100_000);
      awaitPublished();
      rig.run(3_000);
    }
    failOver();
    long end = ask(new FindEnd(), End.class).end();

    publish(twin, "r", 0, 1);
    awaitPublished();

    assertThat(ask(Read.inOrder(end, 1 << 20, 0), Page.class).batches()).isEmpty();
  }

  @Test
  void expiredVerdictsMakeRoomBeforeAnyOthersAndWithoutAWarning() {
    rig.world.hosts().forEach(host -> host.disk().setCapacity(560L << 20));
    int count = 0;
    for (; ask(new Query(), Summary.class).bytes() < 20 << 20; count += 100_000) {
      publish(shard, "r", count, 100_000);
      awaitPublished();
    }
    rig.world.runFor(RETENTION.plusSeconds(30));
    for (int first = count; first < 2 * count; first += 100_000) {
      publish(shard, "r", first, 100_000);
      awaitPublished();
    }
    rig.run(15_000);

    assertThat(rig.chain().trimOffset()).isPositive();
    assertThat(list()).hasSize(count);
    assertThat(ask(new Query(), Summary.class).cutByDiskNs()).isZero();
  }

  /** To the verdict log, a cluster whose time was put forward looks like one that was down. */
  @Test
  void verdictsDoNotAgeWhileTheClusterIsDown() {
    publish(shard, "r", 0, 10);
    rig.run(30_000);
    List<Host> hosts = rig.nodes().stream().map(rig.world::host).toList();
    hosts.forEach(Host::pause);
    rig.world.runFor(RETENTION.multipliedBy(2));
    hosts.forEach(Host::resume);

    rig.run(60_000);
    assertThat(list()).hasSize(10);
    rig.run(60_000);
    assertThat(list()).isEmpty();
  }

  @Test
  void moreReadsFromTheDiskThanFitInMemoryAreAllAnswered() {
    publish(shard, "r", 0, 10);
    awaitPublished();
    rig.primary().losePower();
    rig.run(2_000);
    assertThat(list()).hasSize(10);

    for (int reader = 0; reader < 40; reader++) {
      caller.send(rig.chain().primary(), Read.inOrder(0, (4 << 20) - reader, 0));
    }
    rig.run(1_000);

    assertThat(replies).hasSize(40).allMatch(page -> idsIn((Page) page).size() == 10);
  }

  @Test
  void smallValuesSurviveFailoverAndLargeOnesAreRefused() {
    ask(new Put("cursor", new byte[] {4, 2}), Value.class);
    ask(new Put("gone", new byte[] {1}), Value.class);
    ask(new Put("gone", null), Value.class);
    assertThat(ask(new Put("large", new byte[100_000]), Refused.class).reason()).contains("64 KiB");
    rig.primary().losePower();
    rig.run(2_000);
    assertThat(ask(new Get("cursor"), Value.class).value()).containsExactly(4, 2);
    assertThat(ask(new Get("gone"), Value.class).value()).isNull();
  }

  private VerdictPublisher newPublisher(int node) {
    Host host = rig.world.addHost(node);
    host.spawn(VerdictRelay.address(node), own -> new VerdictRelay(own, rig.map()));
    rig.follow(VerdictRelay.address(node));
    AtomicReference<VerdictPublisher> publisher = new AtomicReference<>();
    Consumer<Message> inbox = message -> Objects.requireNonNull(publisher.get()).receive(message);
    Context context = LogRig.spawn(host, Address.shard(node, 1), inbox);
    VerdictPublisher created = new VerdictPublisher(context);
    publisher.set(created);
    return created;
  }

  /** A verdict's number is its time, and the upper half of its ID. */
  private static void publish(VerdictPublisher publisher, String rule, long first, int count) {
    publish(publisher, rule, first, count, number -> number);
  }

  private static void publish(
      VerdictPublisher publisher, String rule, long first, int count, LongUnaryOperator timeNs) {
    Verdict.Rule broken = new Verdict.Rule(rule, 0, "", "", "", false);
    for (long number = first; number < first + count; number++) {
      VerdictId id = new VerdictId(number, new SplittableRandom(number).nextLong());
      publisher.publish(
          new Verdict(
              id,
              Verdict.Kind.VIOLATION,
              broken,
              Map.of(),
              timeNs.applyAsLong(number),
              timeNs.applyAsLong(number),
              "",
              List.of(),
              "",
              List.of()));
    }
    publisher.flush();
  }

  private void awaitPublished() {
    assertThat(rig.world.runUntil(() -> shard.isEmpty() && twin.isEmpty(), PATIENCE)).isTrue();
  }

  private List<Long> list() {
    return inLogOrder().stream().sorted().toList();
  }

  private List<Long> inLogOrder() {
    List<Long> ids = new ArrayList<>();
    long end = ask(new FindEnd(), End.class).end();
    for (long cursor = 0; cursor < end; ) {
      Page page = ask(Read.inOrder(cursor, 1 << 20, 0), Page.class);
      ids.addAll(idsIn(page));
      cursor = page.next();
    }
    return ids;
  }

  private static List<Long> idsIn(Page page) {
    List<Long> ids = new ArrayList<>();
    for (byte[] batch : page.batches()) {
      for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
        ids.add(verdict.idHigh());
      }
    }
    return ids;
  }

  private <T> T ask(Message request, Class<T> replyType) {
    caller.send(rig.chain().primary(), request);
    assertThat(rig.world.runUntil(() -> !replies.isEmpty(), PATIENCE)).isTrue();
    return replyType.cast(replies.remove());
  }
}
