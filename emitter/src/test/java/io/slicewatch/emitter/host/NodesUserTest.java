package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodesUserTest {
  private static final long SECOND = 1_000_000_000;

  private final NodesUser nodes = new NodesUser(List.of());

  @Test
  void aConnectionWhoseListenerHasJustGoneIsRefusedWithoutASearch() throws IOException {
    assumeTrue(ProcSockets.isSupported());
    // No other test listens on this address, so none can take the port over.
    InetAddress loopback = InetAddress.getByName("127.65.0.1");
    InetSocketAddress address;
    try (ServerSocket node = new ServerSocket(0, 1, loopback)) {
      address = new InetSocketAddress(loopback, node.getLocalPort());
      nodes.admitConnected(address, 0).run();
    }

    for (long nowNs : List.of(60 * SECOND, 61 * SECOND)) {
      assertThatThrownBy(() -> nodes.admitConnected(address, nowNs))
          .hasMessageContaining("stopped listening");
    }
    assertThatCode(() -> nodes.admitConnected(address, 63 * SECOND))
        .as("a port that is forwarded from now on")
        .doesNotThrowAnyException();
  }
}
