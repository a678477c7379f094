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
    takes("request.timeout.ms", "30000");
  }

  /** A command that only writes may share its file with consumers. */
  @Test
  void andSettingsThatOnlyAReaderMustRefuse() throws IOException {
    takes("auto.offset.reset", "earliest");
  }

  private static void takes(String name, String value) throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Map<String, String> client =
          Map.of("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort(), name, value);

      assertThatCode(() -> new Brokers(client).close()).doesNotThrowAnyException();
    }
  }
}
