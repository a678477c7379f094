package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SmallDisksTest {
  /** The part of a disk that lanes never use. */
  private static final long LANES_RESERVE_BYTES = 256L << 20;

  private static final int KEPT = 60_000;
  private static final int BLOBS = 80_000;
  private static final String RULES =
      """
      event keep(id: key)
      event blob(id: key, body: text)
      event audit(id: key)
      rule kept per id {
        state start { on keep -> held on blob if body == "" fail "empty" }
        state held { on audit fail "still here" }
      }
      """;

  @Test
  void aLogThatOutgrowsTheDisksIsHeldBackTrimmedAndFinished() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application source = rig.source("till", "keep", "blob", "audit");
      rig.play(KEPT, 5, i -> source.emit("keep", Map.of("id", "k" + i)));
      rig.run(10);
      List<FakeDisk> disks =
          rig.cluster.map().members().stream()
              .map(Member::id)
              .map(id -> rig.world.host(id).disk())
              .toList();
      long roomBytes = rig.total(ShardStatus::bytes) / 2 + (1 << 20);
      disks.forEach(disk -> disk.setCapacity(disk.usedBytes() + LANES_RESERVE_BYTES + roomBytes));

      String body = "x".repeat(200);
      rig.play(BLOBS, 2, i -> source.emit("blob", Map.of("id", "b" + i, "body", body)));
      assertThat(rig.cluster.map().lanes())
          .extracting(lane ->
              rig.ask(lane.primary(), new LaneMessage.Query(false), LaneStatus.class).pressure())
          .contains(LaneStatus.Pressure.DISK);

      source.emit("audit", Map.of("id", "k7"));
      rig.run(120);
      rig.await(() -> rig.violated("kept", "id").equals(List.of("k7")));
      assertThat(source.dropped()).isZero();
      assertThat(rig.inconclusive()).isEmpty();
    }
  }
}
