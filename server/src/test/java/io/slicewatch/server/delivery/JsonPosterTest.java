package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonPosterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "204 No Content\r\nContent-Length: 2\r\n\r\nok",
        "204 No Content\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "200 OK\r\nContent-Length: 100\r\n\r\ncut short"
      })
  void anySuccessCountsWhateverFollowsIt(String answer) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
      FutureTask<Boolean> posting =
          new FutureTask<>(() -> {
            new JsonPoster(List.of(url), null, false).post(Map.of(), new byte[] {'~'});
            return true;
          });
      Thread.startVirtualThread(posting);
      try (Socket socket = server.accept()) {
        for (int last = 0; last != '~' && last >= 0; ) {
          last = socket.getInputStream().read();
        }
        socket.getOutputStream().write(("HTTP/1.1 " + answer).getBytes(US_ASCII));
      }

      assertThatNoException().isThrownBy(posting::get);
    }
  }

  @Test
  void onlyTheHostOfAUrlLosesItsUnderscores() {
    URI url = URI.create("http://stack_hook:8080/a_b?c=d_e");

    assertThat(UnderscoredHosts.withHyphens(url)).hasToString("http://stack-hook:8080/a_b?c=d_e");
  }

  @Test
  void aReceiverThatAsksForAPauseGetsOne() throws IOException, InterruptedException {
    List<Long> callsNs = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          callsNs.add(System.nanoTime());
          exchange.getResponseHeaders().set("Retry-After", "1");
          exchange.sendResponseHeaders(callsNs.size() == 1 ? 429 : 200, -1);
          exchange.close();
        });
    server.start();
    try {
      JsonPoster poster =
          new JsonPoster(
              List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
              null,
              false);
      assertThatThrownBy(() -> poster.post(Map.of(), new byte[0])).hasMessageContaining("429");
      poster.post(Map.of(), new byte[0]);
    } finally {
      server.stop(0);
    }

    assertThat(callsNs.get(1) - callsNs.get(0)).isGreaterThanOrEqualTo(1_000_000_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "localhost"})
  void oneThatIsConfinedDoesNotCallItsOwnMachine(String host) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      JsonPoster poster =
          new JsonPoster(
              List.of(URI.create("http://" + host + ":" + server.getLocalPort())), null, true);

      assertThatThrownBy(() -> poster.post(Map.of(), new byte[0]))
          .hasMessageContaining("Only an operator");
      server.setSoTimeout(100);
      assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }
}
