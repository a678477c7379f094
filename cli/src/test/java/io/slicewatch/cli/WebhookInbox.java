package io.slicewatch.cli;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A webhook receiver on loopback that keeps what it accepts. */
final class WebhookInbox implements AutoCloseable {
  record Letter(Headers headers, String body) {
    JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }
  }

  final List<Letter> letters = new CopyOnWriteArrayList<>();
  final AtomicInteger refusals = new AtomicInteger();
  volatile boolean refusing;

  /** Gives the status to answer with. */
  volatile ToIntFunction<Letter> judge = _ -> 204;

  private final HttpServer server;

  WebhookInbox() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          Letter letter = new Letter(exchange.getRequestHeaders(), body);
          int status = refusing ? 500 : judge.applyAsInt(letter);
          if (status >= 300) {
            refusals.incrementAndGet();
          } else {
            letters.add(letter);
          }
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/secret-path";
  }

  boolean got(String text) {
    return letters.stream().anyMatch(letter -> letter.body.contains(text));
  }

  /** How many verdicts it has been told of under a topic. */
  long count(String topic) {
    return letters.stream()
        .map(Letter::json)
        .filter(json -> json.path("topic").asString("").equals(topic))
        .flatMap(json -> json.path("groups").valueStream())
        .mapToLong(group -> group.path("count").asLong())
        .sum();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
