package io.slicewatch.server.delivery;

import com.sun.net.httpserver.HttpServer;
import io.slicewatch.server.http.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntFunction;
import tools.jackson.databind.JsonNode;

/** A service on loopback, which keeps the JSON bodies that it accepts. */
final class ServiceMock implements AutoCloseable {
  final List<JsonNode> accepted = new CopyOnWriteArrayList<>();
  final HttpServer server;

  /** Gives the status to answer with. */
  volatile ToIntFunction<JsonNode> judge;

  ServiceMock(ToIntFunction<JsonNode> firstJudge) throws IOException {
    judge = firstJudge;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          JsonNode body = Answer.JSON.readTree(exchange.getRequestBody().readAllBytes());
          int status = judge.applyAsInt(body);
          if (status < 300) {
            accepted.add(body);
          }
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
