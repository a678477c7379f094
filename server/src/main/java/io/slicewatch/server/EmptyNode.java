package io.slicewatch.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.slicewatch.server.security.ClusterKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Holds the port of a node that has no cluster yet, and says so in answer to every request. */
public final class EmptyNode implements AutoCloseable {
  public static final String ANSWER = "this node is empty, and waits to found or join a cluster";

  private final HttpServer server;

  public EmptyNode(NodeSettings settings, @Nullable ClusterKey key) throws IOException {
    InetSocketAddress address = Node.listenAddress(settings, key);
    if (key == null) {
      server = HttpServer.create(address, 0);
    } else {
      HttpsServer secure = HttpsServer.create(address, 0);
      secure.setHttpsConfigurator(new HttpsConfigurator(key.serverContext()));
      server = secure;
    }
    byte[] body = ("{\"error\":\"" + ANSWER + "\"}").getBytes(US_ASCII);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(503, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
