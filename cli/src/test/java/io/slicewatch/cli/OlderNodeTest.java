package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node of 0.3.0 ignores the filters that came later. A proxy that drops them stands for it. */
class OlderNodeTest {
  private static final String RULES =
      """
      event ring(bell: key)
      rule rung per bell { state start { on ring fail "rung" } }
      rule any per all { state start { on ring -> heard } state heard { after 1d -> done } }
      """;

  @Test
  void anAnswerThatIgnoresItsFilterIsAnError() throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2), "--no-past")) {
      List<String> node = scratch.cluster().endpoints().subList(0, 1);
      proxy.createContext("/", exchange -> forward(exchange, node.getFirst()));
      proxy.start();
      List<String> older = List.of("127.0.0.1:" + proxy.getAddress().getPort());
      ClusterClient client = new ClusterClient(node, null);
      client.applyRules(Map.of("bells.rules", RULES), true, false);
      client.call("POST", "/v1/events?on_arrival=true", Map.of("event", "ring", "bell", "a"));
      client.call(
          "POST", "/v1/events?on_arrival=true", Map.of("event", "ring", "bell", "b", "lost", true));
      eventually(() -> Processes.verdicts(client, "inconclusive"), found -> !found.isEmpty());

      for (String command : List.of("alerts --open", "inspect any --older-than 1h")) {
        Processes.at(node, command.split(" ")).outIfOk();
        Processes.Ended refused = Processes.at(older, command.split(" "));
        assertThat(refused.err()).as(command).contains("older release");
        assertThat(refused.status()).isEqualTo(CommandFailure.UNFINISHED);
      }
    } finally {
      proxy.stop(0);
    }
  }

  private static void forward(HttpExchange exchange, String node) throws IOException {
    String path = exchange.getRequestURI().toString().replaceAll("&(open|older_than_ms)=\\w+", "");
    var call = (HttpURLConnection) URI.create("http://" + node + path).toURL().openConnection();
    call.setRequestProperty("Accept", exchange.getRequestHeaders().getFirst("Accept"));
    int status = call.getResponseCode();
    for (String name : call.getHeaderFields().keySet()) {
      if (name != null && name.matches("(?i)content-type|slicewatch-(cluster|next|end)")) {
        exchange.getResponseHeaders().add(name, call.getHeaderField(name));
      }
    }
    exchange.sendResponseHeaders(status, 0);
    try (InputStream body = status == 200 ? call.getInputStream() : call.getErrorStream()) {
      body.transferTo(exchange.getResponseBody());
    }
    exchange.close();
  }
}
