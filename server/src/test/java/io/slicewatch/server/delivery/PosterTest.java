package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PosterTest {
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
            new Poster(List.of(url), null).post(Map.of(), new byte[] {'~'});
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
}
