package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After a pause of every node, the sources' backlogs enter the log in blocks of some seconds. */
class BlocksOfABacklogTest {
  private static final String RULES =
      """
      event blob(id: key, body: text, bad: int)
      rule sound per id { state start { on blob if bad == 1 and body != "" fail "bad" } }
      """;
  private static final String BODY = "x".repeat(200);
  private static final int RATE = 2000;

  private final List<String> planted = new ArrayList<>();
  private final Set<String> spills = new HashSet<>();
  private int emitted;

  @Test
  void theCopyWithAHotKeyHoldsThemWithoutSpilling() {
    Shape shape = new Shape(3, 3, 3, 6, 128 << 20, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(RULES, shape)) {
      List<Application> sources =
          IntStream.range(0, 12).mapToObj(i -> rig.source("s" + i, "blob")).toList();
      play(rig, sources, 10);
      rig.cluster.hosts().forEach(Host::pause);
      play(rig, sources, 30);
      rig.world
          .network()
          .addObserver((_, _, _) ->
              rig.cluster.hosts().stream()
                  .flatMap(host -> host.disk().paths().stream())
                  .filter(path -> path.contains("spill-"))
                  .forEach(spills::add));
      rig.cluster.hosts().forEach(Host::resume);
      play(rig, sources, 15);
      rig.run(5);

      assertThat(rig.violated("sound", "id")).containsExactlyInAnyOrderElementsOf(planted);
      assertThat(rig.inconclusive()).isEmpty();
      assertThat(spills).isEmpty();
    }
  }

  /** Seven events in ten have one key. */
  private void play(ShardRig rig, List<Application> sources, int seconds) {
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
