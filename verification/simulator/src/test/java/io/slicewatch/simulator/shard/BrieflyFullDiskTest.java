package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fills one of four disks. The other three have room for everything. */
class BrieflyFullDiskTest {
  private static final String RULES =
      """
      event ping(id: key, note: text)
      rule pinged per id { state start { on ping fail "ping" } }
      """;

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void oneFullDiskCostsNoStoredVerdict(int afterMs) {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("pinger", "ping");
      String note = "x".repeat(800);
      rig.play(60_000, 10, i -> source.emit("ping", Map.of("id", "p" + i, "note", i + note)));
      rig.run(5);
      assertThat(stored(rig)).isEqualTo(60_000);

      rig.world.runFor(Duration.ofMillis(afterMs));
      FakeDisk disk = rig.world.host(verdicts(rig).open().holders().getLast()).disk();
      disk.setCapacity(disk.usedBytes() + (200 << 20));
      rig.run(5);

      assertThat(stored(rig)).as("the verdicts in " + verdicts(rig)).isEqualTo(60_000);
    }
  }

  private static LogChain verdicts(ShardRig rig) {
    return rig.cluster.map().log(LogChain.VERDICTS);
  }

  private static long stored(ShardRig rig) {
    return rig.ask(
            verdicts(rig).primary(), new VerdictMessage.Query(), VerdictMessage.Summary.class)
        .verdicts();
  }
}
