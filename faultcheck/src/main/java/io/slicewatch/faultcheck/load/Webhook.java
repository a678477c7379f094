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
 * A destination that refuses every fifth notification. It asks for one rule's violations, which are
 * few enough that notifications spell all of them out.
 */
final class Webhook implements AutoCloseable {
  private final Run run;
  private final HttpServer server;
  private final Set<String> ids = ConcurrentHashMap.newKeySet();
  private int requests;

  Webhook(Run run) throws IOException, InterruptedException {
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
      if (!refuse && body.path("topic").asString().equals("violations")) {
        List<String> got = body.path("groups").findValuesAsString("id");
        run.history.add(new Entry.Notified(got));
        ids.addAll(got);
      }
      exchange.sendResponseHeaders(refuse ? 503 : 200, -1);
    }
  }

  /** Whether it has had a violation for each audit that was sent. */
  boolean level() {
    return ids.size()
        >= History.only(Entry.Sent.class, run.history.entries()).stream()
            .filter(event -> event.type().equals("audit"))
            .count();
  }

  void remove() throws IOException, InterruptedException {
    run.api.command("/v1/destinations/remove", Map.of("name", run.id));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
