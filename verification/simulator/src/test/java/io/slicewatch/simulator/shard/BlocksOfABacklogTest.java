package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a backlog costs on the shards' disks, where each copy has room for some seconds of it. */
class BlocksOfABacklogTest {
  private static final String RULES =
      """
      event blob(id: key, body: text, bad: int)
      rule sound per id { state start { on blob if bad == 1 and body != "" fail "bad" } }
      """;
  private static final String BODY = "x".repeat(200);
  private static final int RATE = 2000;

  private final ShardRig rig =
      new ShardRig(RULES, new Shape(3, 3, 3, 6, 128 << 20, Duration.ofSeconds(30)));
  private final List<Application> sources =
      IntStream.range(0, 12).mapToObj(i -> rig.source("s" + i, "blob")).toList();
  private final List<String> planted = new ArrayList<>();
  private int emitted;

  @AfterEach
  void shutDown() {
    rig.close();
  }

  /** The sources' backlogs then enter the log in blocks of some seconds. */
  @Test
  void theCopyWithAHotKeySpillsNothingAfterAPauseOfEveryNode() {
    play(10);
    rig.cluster.hosts().forEach(Host::pause);
    play(30);
    rig.cluster.hosts().forEach(Host::resume);
    play(15);

    assertEveryVerdictRight();
    assertThat(spilledBytes()).isZero();
  }

  private long spilledBytes() {
    return rig.cluster.hosts().stream().mapToLong(host -> host.disk().spilledBytes()).sum();
  }

  private void assertEveryVerdictRight() {
    rig.run(5);
    assertThat(rig.violated("sound", "id")).containsExactlyInAnyOrderElementsOf(planted);
    assertThat(rig.inconclusive()).isEmpty();
  }

  /** Seven events in ten have one key. */
  private void play(int seconds) {
    rig.play(
        RATE * seconds,
        seconds,
        _ -> {
          boolean isBad = ++emitted % 499 == 0;
          String id = isBad || emitted % 10 >= 7 ? "b" + emitted : "hot";
          if (isBad) {
            planted.add(id);
          }
          sources
              .get(emitted % sources.size())
              .emit("blob", Map.of("id", id, "body", BODY, "bad", isBad ? 1L : 0L));
        });
  }
}
