package io.slicewatch.faultcheck.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A destination that refuses every fifth notification. It asks for two rules' verdicts, which are
 * few enough that notifications spell all of them out.
 */
final class FlakyWebhook implements AutoCloseable {
  private final RunContext run;
  private final HttpServer server;
  private final Set<String> ids = ConcurrentHashMap.newKeySet();
  private int requests;

  FlakyWebhook(RunContext run) throws IOException, InterruptedException {
    this.run = run;
    InetSocketAddress address = run.workload.webhook();
    server = HttpServer.create(address, 0, "/", this::receive);
    server.start();
    String url = "http://" + address.getHostString() + ":" + server.getAddress().getPort() + "/";
    run.api.command(
        "/v1/destinations/add",
        Map.of(
            "name",
            run.id,
            "kind",
            "webhook",
            "urls",
            List.of(url),
            "owners",
            List.of("restarts"),
            "secret",
            "the secret of run " + run.id));
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody());
      boolean refuse = ++requests % 5 == 0;
      String topic = body.path("topic").asString();
      if (!refuse && (topic.equals("violations") || topic.equals("suspects"))) {
        List<String> got =
            body.path("groups").findValues("verdicts").stream()
                .flatMap(JsonNode::valueStream)
                .map(verdict -> verdict.path("id").asString())
                .toList();
        run.history.add(
            topic.equals("suspects") ? new Entry.NotifiedOfSuspects(got) : new Entry.Notified(got));
        ids.addAll(got);
      }
      exchange.sendResponseHeaders(refuse ? 503 : 200, -1);
    }
  }

  /** Whether it has had every violation and suspect of its rules that any reader has. */
  boolean level() {
    return History.only(Entry.Line.class, run.history.entries()).stream()
        .filter(line -> Entry.Notified.RULES.stream().anyMatch(line.json()::contains))
        .map(line -> JsonMapper.shared().readTree(line.json()))
        .filter(v -> v.has("suspect") || v.path("verdict").asString().equals("violation"))
        .allMatch(verdict -> ids.contains(verdict.path("id").asString()));
  }

  void remove() throws IOException, InterruptedException {
    run.api.command("/v1/destinations/remove", Map.of("name", run.id));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
