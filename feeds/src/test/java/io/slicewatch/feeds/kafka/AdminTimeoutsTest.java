package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdminTimeoutsTest {
  @Test
  void aClientFileMayHaveKafkasOwnDefaultTimeout() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Map<String, String> client =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + silent.getLocalPort(),
              "request.timeout.ms",
              "30000");

      assertThatCode(() -> new Brokers(client).close()).doesNotThrowAnyException();
    }
  }
}
