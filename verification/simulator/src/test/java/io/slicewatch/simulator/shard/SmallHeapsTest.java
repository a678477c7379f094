package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What nodes with a heap of 128 MiB hold at once, in a backlog and as they start. */
class SmallHeapsTest {
  private static final long MEMORY_BYTES = 512 << 20;
  private static final Shape SHAPE = new Shape(3, 3, 1, 1, MEMORY_BYTES, Duration.ofSeconds(30));
  private static final String TEXT = "x".repeat(800);
  private static final String RULES =
      """
      event note(id: key, text: text)
      rule once per id {
        var kept: text = ""
        state start { on note set kept = text -> seen }
        state seen  { on note fail "again" after 1h -> done }
      }
      """;

  @Test
  void aStalledLogTakesNoMoreThanItsShareOfTheHeap() {
    try (ShardRig rig = new ShardRig(RULES, SHAPE)) {
      List<Application> sources =
          IntStream.range(0, 4).mapToObj(i -> rig.source("app-" + i, "note")).toList();
      AtomicLong mostUncommitted = new AtomicLong();
      Map<Long, Integer> sizeByOffset = new HashMap<>();
      rig.world
          .network()
          .addObserver((_, to, message) -> {
            if (message instanceof LogMessage.Append append && to.id() == 0) {
              sizeByOffset.put(append.offset(), append.entry().length);
              sizeByOffset.keySet().removeIf(offset -> offset < append.committed());
              long bytes = sizeByOffset.values().stream().mapToLong(size -> size).sum();
              mostUncommitted.accumulateAndGet(bytes, Math::max);
            }
          });

      rig.world.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofSeconds(2)));
      rig.play(75_000, 2, i -> sources.get(i % 4).emit("note", note(i)));
      rig.world.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(1)));
      sources.getFirst().emit("note", note(0));
      rig.await(() -> !rig.violated("once", "id").isEmpty());

      assertThat(mostUncommitted.get()).isBetween(1L << 20, MEMORY_BYTES / 24);
      assertThat(rig.inconclusive()).isEmpty();
    }
  }

  @Test
  void aStartingNodeReadsNoWholeLogFileAndTrustsNoDamagedLength() {
    try (ShardRig rig = new ShardRig(RULES, SHAPE)) {
      Application source = rig.source("app", "note");
      rig.play(25_000, 10, i -> source.emit("note", note(i)));
      rig.run(160);
      ShardCopy copy =
          rig.copies().stream()
              .filter(each -> rig.cluster.map().log(0).open().holders().contains(each.node()))
              .findFirst()
              .orElseThrow();
      Host host = rig.world.host(copy.node());
      host.kill();
      Map<String, byte[]> files = new HashMap<>(host.disk().image().files());
      String path =
          files.keySet().stream()
              .filter(name -> name.endsWith(".checkpoint"))
              .findAny()
              .orElseThrow();
      byte[] checkpoint = requireNonNull(files.get(path)).clone();
      assertThat(checkpoint).hasSizeGreaterThan(17 << 20);
      files.put(path, ByteBuffer.wrap(checkpoint).put(0, (byte) 1).array());
      host.disk().restore(new FakeDisk.Image(files));
      host.disk().takeLongestRead();

      rig.cluster.boot(host);
      rig.run(5);

      assertThat(rig.status(copy).rows()).isEqualTo(25_000);
      assertThat(host.disk().takeLongestRead()).isLessThan(5 << 20);
    }
  }

  /** 100,000 events in one instant, each with a bound, are more than 32 MiB can sort together. */
  @Test
  void aCrowdIsAGapThatOutlivesARestartAndEndsWithADismissal() {
    String rules =
        """
        event close(id: key) event use(id: key)
        rule unused per id { expect no use after close }
        """;
    try (ShardRig rig = new ShardRig(rules, new Shape(3, 3, 1, 1, 256 << 20, SHAPE.sourceWait()))) {
      Application source = rig.source("app", "close", "use");
      IntStream.range(0, 100_000).forEach(i -> source.emit("close", Map.of("id", "c" + i)));
      rig.run(5);
      source.emit("close", Map.of("id", "later"));
      rig.run(160);
      for (ShardCopy copy : rig.copies()) {
        rig.world.host(copy.node()).kill();
        rig.cluster.boot(rig.world.host(copy.node()));
        rig.run(20);
      }
      source.emit("use", Map.of("id", "c7"));
      source.emit("use", Map.of("id", "later"));
      rig.run(5);

      assertThat(rig.inconclusive())
          .allMatch(verdict -> verdict.gaps().getFirst().cause().equals("crowded"))
          .filteredOn(Verdict::suspect)
          .extracting(verdict -> verdict.binding().get("id"))
          .containsExactly("c7");
      assertThat(rig.violated("unused", "id")).containsExactly("later");

      long gapId = Gap.parseId(rig.inconclusive().getLast().gaps().getFirst().id());
      rig.operator.ask(rig.cluster.map().log(0).primary(), new LaneMessage.Dismiss(gapId), _ -> {});
      rig.run(5);

      assertThat(rig.violated("unused", "id")).containsExactly("later", "c7");
    }
  }

  private static Map<String, Object> note(int id) {
    return Map.of("id", "n" + id, "text", TEXT);
  }
}
