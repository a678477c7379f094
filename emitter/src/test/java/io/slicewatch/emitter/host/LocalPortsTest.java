package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LocalPortsTest {
  private static final InetSocketAddress CROWDED = InetSocketAddress.createUnresolved("a", 7400);
  private static final InetSocketAddress OTHER = InetSocketAddress.createUnresolved("b", 7400);
  private static final long SLOW_NS = 2_000_000;
  private static final long FAST_NS = 30_000;

  private final LocalPorts ports = new LocalPorts();

  @Test
  void fewSocketsSearchForAPortWhileThatIsSlowAndAllDoAfterwards() {
    int searches = 0;
    for (int i = 0; i < 1_000; i++) {
      searches += open(CROWDED, SLOW_NS);
      assertThat(open(OTHER, FAST_NS)).isOne();
    }
    assertThat(searches).isBetween(1, 15);

    searches = 0;
    for (int i = 0; i < 1_000; i++) {
      searches += open(CROWDED, FAST_NS);
    }
    assertThat(searches).isGreaterThan(850);
  }

  @Test
  void aSlowCallNowAndThenBindsNothing() {
    for (int i = 0; i < 100; i++) {
      assertThat(open(CROWDED, i % 3 == 0 ? FAST_NS : SLOW_NS)).isOne();
    }
  }

  @Test
  void manySocketsToThisMachineAreSpreadOverLoopbackAddresses() {
    InetSocketAddress local = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7400);

    assertThat(ports.takeBind(local, 10)).isNull();
    assertThat(ports.takeBind(new InetSocketAddress("192.0.2.1", 7400), 4_000)).isNull();
    assertThat(Stream.generate(() -> ports.takeBind(local, 4_000)).limit(1_000).distinct())
        .hasSizeGreaterThan(100)
        .allMatch(address -> address.getAddress().isLoopbackAddress());
  }

  /** Returns 1 if the socket had to search for its port. */
  private int open(InetSocketAddress node, long searchNs) {
    if (ports.takeBind(node, 20_000) != null) {
      return 0;
    }
    ports.searched(node, searchNs);
    return 1;
  }
}
