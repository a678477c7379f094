package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An emitter that slept through a power cut must not outvote wall clocks that are all right. */
class SuspendedWitnessTest extends ClusterScenario {
  private static final String RULES =
      """
      event lock(id: key)
      event open(id: key)
      event ping(id: key)
      rule locked_for_20s per id {
        state start  { on lock -> locked }
        state locked { on open fail "opened too soon"  after 20s -> done }
      }
      rule pings per id { state start { on ping fail "unused" } }
      """;

  SuspendedWitnessTest() {
    super(Shape.PLAIN, RULES);
  }

  /** It tells the time as it has kept it, and nothing of what it has slept through. */
  @Test
  void norMustOneOfAnEarlierRelease() {
    Application first = connect("first", "lock");
    first.emit("lock", Map.of("id", "a"));
    first.close();
    run(2_000);
    first.kill();
    String clusterId = Long.toHexString(cluster.map().settings().clusterId());
    cluster.hosts().forEach(Host::losePower);
    run(11_000);
    cluster.hosts().forEach(cluster::boot);
    EmitterHost old = new EmitterHost(world, world.addHost(20_000), cluster.endpoints());
    cluster.endpoints().forEach(endpoint -> testify(old, endpoint, clusterId));
    run(10_000);
    connect("second", "open").emit("open", Map.of("id", "a"));
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
  }

  private void testify(EmitterHost old, String endpoint, String clusterId) {
    List<byte[]> frames = new ArrayList<>();
    Platform.Connection socket =
        old.connect(
            endpoint,
            Protocol.DIRECTORY,
            new Platform.Listener() {
              @Override
              public void frame(byte[] bytes, int offset, int length) {
                frames.add(Arrays.copyOfRange(bytes, offset, offset + length));
              }

              @Override
              public void closed(String reason) {
                // The node hangs up once it has been told.
              }
            });
    socket.send(new Request.AskDirectory(0).encode());
    assertThat(world.runUntil(() -> !frames.isEmpty(), Duration.ofSeconds(1))).isTrue();
    var ask = (Reply.AskTime) Reply.decode(frames.getFirst(), 0, frames.getFirst().length);
    long keptNs = world.trueTimeNs() - Duration.ofSeconds(10).toNanos();
    socket.send(new Request.Time(ask.stampNs(), clusterId, keptNs, 1_000_000, 0, 0).encode());
  }

  @Test
  void anOpenAfter25SecondsIsNoViolation() {
    Application first = connect("first", "lock");
    Application sleeper = connect("sleeper", "ping");
    first.emit("lock", Map.of("id", "a"));
    first.close();
    run(2_000);
    cluster.hosts().forEach(Host::losePower);
    run(1_000);
    sleeper.host().suspend();
    run(10_000);
    sleeper.host().resume();
    // The nodes come back a few seconds apart, and no wall clock has been wrong.
    for (Host node : cluster.hosts()) {
      cluster.boot(node);
      run(2_000);
    }
    run(4_000);
    connect("second", "open").emit("open", Map.of("id", "a"));
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
  }
}
