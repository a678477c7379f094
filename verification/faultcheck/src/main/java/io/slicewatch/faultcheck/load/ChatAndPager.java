package io.slicewatch.faultcheck.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.slicewatch.faultcheck.history.Entry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Mocks of Slack and PagerDuty, which hear of the warehouse, and refuse every seventh call. */
final class ChatAndPager implements AutoCloseable {
  private static final List<String> KINDS = List.of("slack", "pagerduty");
  private static final Pattern ITEM = Pattern.compile("item=([\\w-]+):");
  private static final Pattern VIOLATIONS = Pattern.compile("(\\d+) violations? of scans");

  private final RunContext run;
  private final HttpServer server;
  private final AtomicInteger calls = new AtomicInteger();

  ChatAndPager(RunContext run) throws IOException, InterruptedException {
    this.run = run;
    InetSocketAddress host = run.workload.webhook();
    server = HttpServer.create(new InetSocketAddress(host.getAddress(), 0), 0, "/", this::receive);
    server.start();
    String url = "http://" + host.getHostString() + ":" + server.getAddress().getPort() + "/";
    for (String kind : KINDS) {
      run.api.command(
          "/v1/destinations/add",
          Map.of(
              "name", run.name(kind),
              "kind", kind,
              "urls", List.of(url),
              "owners", List.of("warehouse"),
              "secret", "k".repeat(32)));
    }
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody());
      boolean refuses = calls.incrementAndGet() % 7 == 0;
      List<String> items =
          ITEM.matcher(body.toString()).results().map(item -> item.group(1)).toList();
      Matcher chat = VIOLATIONS.matcher(body.path("text").asString(""));
      if (!refuses && chat.matches()) {
        run.history.add(new Entry.Chatted(Long.parseLong(chat.group(1)), items));
      } else if (!refuses && body.has("event_action")) {
        run.history.add(
            new Entry.Paged(
                body.path("event_action").asString(),
                body.path("dedup_key").asString().replaceFirst("^\\w+-", ""),
                body.at("/payload/custom_details/count").asLong(1),
                items));
      }
      exchange.sendResponseHeaders(refuses ? 429 : 200, -1);
    }
  }

  /** Waits until the calls have stopped, and removes both destinations. */
  void finish(long limitNs) throws IOException, InterruptedException {
    for (long heard = -1; heard != calls.get() && System.nanoTime() - limitNs < 0; ) {
      heard = calls.get();
      // No pause between two calls is longer.
      Thread.sleep(16_000);
    }
    for (String kind : KINDS) {
      run.api.command("/v1/destinations/remove", Map.of("name", run.name(kind)));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
