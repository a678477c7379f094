package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Asking whether a port is free. */
class FreePortTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void aPortIsFreeOnceItsListenerHasClosed() throws IOException {
    InetSocketAddress address = freeAddress();
    try (ServerSocket listener = new ServerSocket(address.getPort(), 1, LOOPBACK)) {
      assertThat(listener.isBound()).isTrue();
      assertThat(Port.isFree(address)).isFalse();
    }
    assertThat(Port.isFree(address)).isTrue();
  }

  @Test
  void noClientGetsAConnectionFromTheQuestion() throws InterruptedException {
    InetSocketAddress address = freeAddress();
    AtomicBoolean isDone = new AtomicBoolean();
    Thread asker =
        Thread.ofPlatform()
            .start(() -> {
              while (!isDone.get()) {
                var _ = Port.isFree(address);
              }
            });
    try {
      for (int i = 0; i < 2000; i++) {
        assertThatThrownBy(() -> new Socket(LOOPBACK, address.getPort()).close())
            .isInstanceOf(ConnectException.class);
      }
    } finally {
      isDone.set(true);
      asker.join();
    }
  }

  /** It is below those that the kernel gives to connections, so no client connects to itself. */
  private static InetSocketAddress freeAddress() {
    return IntStream.range(13_700, 14_000)
        .mapToObj(port -> new InetSocketAddress(LOOPBACK, port))
        .filter(Port::isFree)
        .findFirst()
        .orElseThrow();
  }
}
