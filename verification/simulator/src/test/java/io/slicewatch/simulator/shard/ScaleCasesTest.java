package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.feed.WorkProfile;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The failures that appear only at scale, on a whole cluster in virtual time. */
class ScaleCasesTest {
  private static final Duration ON_TIME = Duration.ofSeconds(2);

  private static final String SETTLED =
      """
      event hold(hold: key)
      event capture(hold: key)
      event ping(id: key)
      rule settled per hold {
        state start { on hold -> open }
        state open { on capture -> captured after 30s fail "unsettled" -> done }
        state captured { after 30s -> done }
      }
      rule pinged per id { state start { on ping fail "ping" } }
      """;

  private static final String CLOSED =
      """
      event hold(account: key, hold: key)
      event release(account: key, hold: key)
      event close(account: key)
      rule ends per account, hold {
        state start { on hold -> open }
        state open { on release -> done on close -> closing }
        state closing { on release -> done after 10s fail "still open" -> done }
      }
      """;

  private static List<String> keys(IntStream numbers) {
    return numbers.mapToObj(number -> "h" + number).toList();
  }

  @Test
  void shardsThatMoveJustBeforeTheDeadlinesLoseNoneAndDelayNone() {
    try (ShardRig rig = new ShardRig(SETTLED)) {
      Application source = rig.source("auth", "hold", "capture");
      rig.play(100_000, 8, i -> source.emit("hold", Map.of("hold", "h" + i)));
      rig.play(99_000, 8, i -> source.emit("capture", Map.of("hold", "h" + (i + i / 99 + 1))));
      rig.run(13);

      List<ShardCopy> before = rig.copies();
      for (Move move : List.of(Move.MOVE_SHARD, Move.SPLIT_SHARD, Move.MERGE_SHARDS)) {
        rig.shuffle(move, 1);
        rig.await(rig::isSettled);
      }
      rig.run(12);

      assertThat(rig.copies()).isNotEqualTo(before);
      assertThat(rig.violated("settled", "hold").stream().sorted())
          .isEqualTo(keys(IntStream.range(0, 1000).map(i -> i * 100)).stream().sorted().toList());
      assertThat(rig.longestDelay("settled")).isLessThan(ON_TIME);
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }

  @Test
  void freshKeysForTenRetentionPeriodsLeaveMemoryDiskAndCheckpointsLevel() {
    try (ShardRig rig = new ShardRig(SETTLED)) {
      Application source = rig.source("auth", "hold", "capture");
      List<long[]> levels = new ArrayList<>();
      for (int period = 0; period < 10; period++) {
        String prefix = period + "-";
        long diskBytes = 0;
        long logEntries = 0;
        for (int second = 0; second < 30; second++) {
          int first = second * 300;
          rig.play(
              300,
              1,
              i -> {
                source.emit("hold", Map.of("hold", prefix + (first + i)));
                source.emit("capture", Map.of("hold", prefix + (first + i)));
              });
          diskBytes = Math.max(diskBytes, diskBytes(rig, "shard/"));
          logEntries = Math.max(logEntries, rig.logEntriesKept());
        }
        levels.add(
            new long[] {
              rig.total(ShardStatus::rows), rig.total(ShardStatus::bytes), diskBytes, logEntries
            });
      }

      for (int figure = 0; figure < 4; figure++) {
        int index = figure;
        long early =
            levels.subList(1, 5).stream().mapToLong(level -> level[index]).max().orElseThrow();
        assertThat(levels.getLast()[figure]).as("figure %d", figure).isBetween(1L, early * 5 / 4);
      }
      assertThat(rig.subscriber.verdicts()).isEmpty();
    }
  }

  private static long diskBytes(ShardRig rig, String folder) {
    long bytes = 0;
    for (Host host : rig.cluster.hosts()) {
      for (String path : host.disk().paths()) {
        byte[] content = path.startsWith(folder) ? host.disk().durableBytes(path) : null;
        bytes += content == null ? 0 : content.length;
      }
    }
    return bytes;
  }

  @Test
  void aShardWithAHotAccountNamesItAndAsksToBeSplitInsideIt() {
    try (ShardRig rig = new ShardRig(CLOSED)) {
      List<ShardLoad> loads = new ArrayList<>();
      rig.world
          .network()
          .addObserver((_, _, message) -> {
            if (message instanceof ShardLoad load) {
              loads.add(load);
            }
          });
      Application source = rig.source("auth", "hold");
      rig.play(
          30_000,
          6,
          i ->
              source.emit(
                  "hold", Map.of("account", i % 10 < 6 ? "hot" : "a" + i, "hold", "h" + i)));

      Program program = new Programs().latest(rig.cluster.map());
      RuleVersion rule = program.rule(0);
      PositionRange account = Binding.of(rule, Map.of("account", "hot")).range(program, rule);
      ShardLoad busiest =
          loads.stream().max(Comparator.comparingDouble(ShardLoad::eventsPerSecond)).orElseThrow();
      assertThat(busiest.hotKeys()).extracting(ShardLoad.HotKey::key).containsExactly("hot");
      long[] work = busiest.work().stream().mapToLong(Long::longValue).toArray();
      assertThat(account.contains(WorkProfile.of(work).cuts(2).getFirst())).isTrue();
      assertThat(account.contains(busiest.rowSplit())).isTrue();
    }
  }

  @Test
  void aCloseReachesHalfAMillionHoldsThoughANodeDiesWhileTheyAreReleased() {
    int holds = 500_000;
    try (ShardRig rig = new ShardRig(CLOSED)) {
      Application source = rig.source("auth", "hold", "release", "close");
      rig.play(holds, 5, i -> source.emit("hold", Map.of("account", "big", "hold", "h" + i)));
      source.emit("close", Map.of("account", "big"));
      ShardCopy owner =
          rig.copies().stream()
              .max(Comparator.comparingLong(copy -> rig.status(copy).rows()))
              .orElseThrow();
      rig.play(
          holds - 7,
          8,
          i -> {
            source.emit("release", Map.of("account", "big", "hold", "h" + (i + 7)));
            if (i == holds / 2) {
              rig.world.host(owner.node()).kill();
            }
          });
      boolean[] accepted = {false};
      source.whenAccepted(() -> accepted[0] = true);
      rig.run(5);

      assertThat(accepted[0]).isTrue();
      assertThat(source.dropped()).isZero();
      assertThat(rig.violated("ends", "hold"))
          .containsExactlyInAnyOrderElementsOf(keys(IntStream.range(0, 7)));
      assertThat(rig.inconclusive()).isEmpty();
    }
  }

  @Test
  void aStormAtOneInstantThatOutlastsAnOutageOfTheVerdictLogIsDeliveredWhole() {
    int holds = 200_000;
    try (ShardRig rig = new ShardRig(CLOSED)) {
      Application source = rig.source("auth", "hold", "release", "close");
      // Long keys fill the publisher, so the storm stays interrupted while the log is away.
      String prefix = "k".repeat(450);
      rig.play(holds, 20, i -> source.emit("hold", Map.of("account", "big", "hold", prefix + i)));
      source.emit("close", Map.of("account", "big"));
      rig.run(5);
      rig.world.network().setFilter((_, _, message) -> message instanceof VerdictMessage.Publish);
      rig.run(25);
      assertThat(rig.copies().stream().mapToLong(copy -> rig.status(copy).rows()).sum())
          .as("rows that the storm has not reached")
          .isPositive();
      rig.world.network().setFilter((_, _, _) -> false);
      rig.await(() -> rig.subscriber.deliveries().size() == holds);

      assertThat(rig.violated("ends", "hold").stream().distinct().count()).isEqualTo(holds);
      assertThat(rig.inconclusive()).isEmpty();
    }
  }

  @Test
  void aStormOfDeadlinesOnSlowDisksIsDeliveredWholeAndDelaysNoOtherRule() {
    int holds = 1_000_000;
    try (ShardRig rig = new ShardRig(SETTLED)) {
      Application source = rig.source("auth", "hold", "ping");
      rig.play(holds, 1, i -> source.emit("hold", Map.of("hold", "h" + i)));
      rig.run(28);
      rig.cluster.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(80)));
      List<Long> epochs = rig.cluster.map().logs().stream().map(log -> log.open().epoch()).toList();

      long bytesBefore = diskBytes(rig, "");

      rig.play(40, 4, i -> source.emit("ping", Map.of("id", "p" + i)));
      rig.await(() -> rig.subscriber.deliveries().size() == holds + 40);

      assertThat(rig.violated("settled", "hold").stream().distinct().count()).isEqualTo(holds);
      assertThat(rig.longestDelay("pinged")).isLessThan(ON_TIME);
      assertThat(rig.cluster.map().logs()).map(log -> log.open().epoch()).isEqualTo(epochs);
      assertThat(diskBytes(rig, "") - bytesBefore)
          .as("two copies of 64 bytes for each")
          .isLessThan(holds * 128L);
    }
  }
}
