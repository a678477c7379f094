package io.slicewatch.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Command;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedWorldTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Message> received = new ArrayList<>();

  private Context spawn(int node) {
    return world
        .addHost(node)
        .spawn(
            Address.agent(node),
            _ ->
                new Actor() {
                  @Override
                  public void start() {}

                  @Override
                  public void receive(Address from, Message message) {
                    received.add(message);
                  }
                });
  }

  @Test
  void pausedHostGetsItsMessagesInOrderWhenItWakes() {
    Context sender = spawn(0);
    spawn(1);
    world.host(1).pause();
    List<Message> sent =
        List.of(new Command.LaneMarked(0, 1, 2), new Command.LanePast(0, 1, Set.of("hold")));
    sent.forEach(message -> sender.send(Address.agent(1), message));
    world.runFor(SECOND);
    assertThat(received).isEmpty();

    world.host(1).resume();
    world.runFor(SECOND);
    assertThat(received).isEqualTo(sent);
  }

  @Test
  void powerLossKeepsSyncedBytesAndSometimesLosesTheRest() {
    Set<Integer> lengths = new HashSet<>();
    for (int node = 0; node < 30; node++) {
      DiskFile file = spawn(node).disk().open("log/a");
      file.write(0, new byte[] {1, 2}, 0, 2);
      file.sync(() -> {});
      file.write(2, new byte[] {3, 4}, 0, 2);
      world.runFor(SECOND);
      world.host(node).losePower();
      byte[] left = Objects.requireNonNull(world.host(node).disk().durableBytes("log/a"));
      assertThat(left).startsWith(1, 2);
      lengths.add(left.length);
    }
    assertThat(lengths).contains(2, 4);
  }
}
