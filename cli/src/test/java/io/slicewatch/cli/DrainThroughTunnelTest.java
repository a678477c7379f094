package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.slicewatch.cluster.control.OperatorReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain through one forwarded port, from where the members' own addresses do not answer. */
class DrainThroughTunnelTest {
  private volatile boolean isDrained;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void endsWhetherThePortLeadsToTheDrainedNodeOrAnother(int behindPort) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = HttpServer.create(anyPort, 0);
    try (Socket deaf = new Socket()) {
      deaf.bind(anyPort);
      server.createContext("/", exchange -> answer(exchange, behindPort, deaf.getLocalPort()));
      server.start();
      String tunnel = "127.0.0.1:" + server.getAddress().getPort();

      assertThat(Processes.slicewatch("node", "drain", "1", "--cluster", tunnel).outIfOk())
          .contains("Node 1 has left");
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange exchange, int node, int deafPort) throws IOException {
    isDrained |= exchange.getRequestURI().getPath().endsWith("drain");
    String members =
        isDrained ? member(0, deafPort) : member(0, deafPort) + "," + member(1, deafPort);
    String more =
        isDrained && node == 1
            ? ",\"waits\":[{\"reason\":\"%s\"}]".formatted(OperatorReply.NodeView.DRAINED)
            : ",\"leader\":0";
    String status =
        "{\"cluster\":\"c\",\"node\":%d,\"time\":\"t\",\"nodes\":[%s]%s}"
            .formatted(node, members, more);
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(status.getBytes(UTF_8));
    exchange.close();
  }

  private static String member(int id, int port) {
    return "{\"id\":%d,\"up\":true,\"endpoint\":\"127.0.0.1:%d\"}".formatted(id, port);
  }
}
