package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.DiskBudget;
import io.slicewatch.simulator.cluster.MessageInbox;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DiskSpillTest {
  @Test
  void onAShortDiskOnePageThatWaitsKeepsLittleRoomFromCheckpoints() {
    SimulatedWorld world = new SimulatedWorld(1);
    Host host = world.addHost(0);
    host.disk().setCapacity(76 << 20);
    Context context = host.spawn(Address.shard(0, 0), _ -> new MessageInbox(_ -> {}));
    DiskBudget budget = new DiskBudget();
    DiskSpill spill = new DiskSpill(context, budget, "shard/0", () -> {});
    List<Long> pages = Stream.generate(() -> spill.write(new byte[100_000])).limit(150).toList();
    world.runFor(Duration.ofSeconds(1));

    pages.subList(0, pages.size() - 1).forEach(spill::free);
    world.runFor(Duration.ofSeconds(1));

    budget.expect(0, 4 << 20);
    assertThat(budget.claim(0, context.disk().freeBytes())).isTrue();
  }
}
