package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.server.api.Trouble;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A voter that is cut off tells a webhook of its troubles after the leader, and stops for good. */
class WebhookTest {
  private static final String DESTINATION =
      """
      {"name":"ops","kind":"webhook","topic":"troubles","urls":["http://127.0.0.1:PORT/"],
       "owners":[],"severities":[],"secret":"c2VjcmV0","from":0}
      """;

  private long nowNs;

  @Test
  void theLeaderRepeatsItsOwnTroubles() throws IOException, PostFailure, InterruptedException {
    assertThat(lastPostOfAnHour(List.of(Trouble.of("a source is silent", ""))))
        .contains("silent")
        .doesNotContain("no leader");
  }

  @Test
  void orThatItHasNone() throws IOException, PostFailure, InterruptedException {
    assertThat(lastPostOfAnHour(List.of())).doesNotContain("no leader");
  }

  private String lastPostOfAnHour(List<Trouble> ofLeader)
      throws IOException, PostFailure, InterruptedException {
    List<String> posts = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          posts.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try {
      Destination destination =
          Destination.parse(DESTINATION.replace("PORT", "" + server.getAddress().getPort()));
      Webhook leader = new Webhook(destination, "cluster", () -> nowNs);
      leader.send(ofLeader);
      new Webhook(destination, "cluster", () -> nowNs).send(List.of(Trouble.of("no leader", "")));
      for (int minute = 0; minute < 60; minute++) {
        nowNs += Duration.ofMinutes(1).toNanos();
        leader.send(ofLeader);
      }
      return posts.getLast();
    } finally {
      server.stop(0);
    }
  }
}
