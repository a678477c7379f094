package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.slicewatch.server.api.CompactPage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VerdictFeedTest {
  private volatile String cluster = "old";
  private volatile long end = 500;

  @Test
  void aReaderStartsAgainWhenAnotherClusterRefusesItsCursor() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    try {
      ClusterClient client =
          new ClusterClient(List.of("127.0.0.1:" + server.getAddress().getPort()), null);
      VerdictFeed feed = new VerdictFeed(client, 0, null);
      List<String> pages = new ArrayList<>();
      feed.readStored(page -> pages.add(page.cluster() + " " + page.next()));
      cluster = "new";
      end = 3;
      feed.readStored(page -> pages.add(page.cluster() + " " + page.next()));

      assertThat(pages).containsExactly("old 500", "new 3");
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    boolean isPastTheEnd = end < 500 && exchange.getRequestURI().getQuery().startsWith("from=500");
    Map.of(
            "Content-Type",
            CompactPage.MEDIA_TYPE,
            "Slicewatch-Cluster",
            cluster,
            "Slicewatch-Next",
            "" + end,
            "Slicewatch-End",
            "" + end)
        .forEach(exchange.getResponseHeaders()::add);
    byte[] body =
        isPastTheEnd
            ? "{\"error\":\"from is past the end\"}".getBytes(StandardCharsets.UTF_8)
            : new byte[0];
    exchange.sendResponseHeaders(isPastTheEnd ? 400 : 200, 0);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
