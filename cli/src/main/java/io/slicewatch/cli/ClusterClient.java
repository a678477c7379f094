package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls a cluster's HTTP interface. Every call is safe to repeat, so each goes from node to node
 * until one answers or its patience ends, and then throws {@link CommandFailure}.
 */
final class ClusterClient {
  /** The cursor that stands for the end of the stored verdicts. */
  static final long END = -1;

  private static final int CONNECT_TIMEOUT_MS = 700;
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PATIENCE_WITH_NO_NODE = Duration.ofSeconds(3);

  /**
   * Some verdicts, one a line.
   *
   * @param next the cursor of the next page
   * @param end the cursor after the newest verdict stored so far
   */
  record VerdictPage(byte[] lines, long next, long end) {}

  private record Answer(int status, byte[] body, HttpURLConnection headers) {}

  private final CopyOnWriteArrayList<String> endpoints;
  private final @Nullable Path credentials;
  private volatile int current;
  private volatile boolean everAnswered;

  ClusterClient(List<String> endpoints, @Nullable Path credentials) {
    this.endpoints = new CopyOnWriteArrayList<>(endpoints);
    this.credentials = credentials;
  }

  /** Makes these files, by name, the cluster's rules, and returns once they are in force. */
  JsonNode applyRules(Map<String, String> files, boolean fresh, boolean dryRun) {
    return call("PUT", "/v1/rules", Map.of("files", files, "fresh", fresh, "dry_run", dryRun));
  }

  JsonNode status() {
    return call("GET", "/v1/status", null);
  }

  /** The verdicts from a cursor on. With none stored yet, waits up to {@code waitMs} for one. */
  VerdictPage verdicts(long from, int waitMs) {
    String path = "/v1/verdicts?from=" + (from == END ? "end" : from) + "&wait_ms=" + waitMs;
    Answer answer = exchange("GET", path, null, waitMs + 1000);
    return new VerdictPage(
        answer.body(),
        Long.parseLong(answer.headers().getHeaderField("Slicewatch-Next")),
        Long.parseLong(answer.headers().getHeaderField("Slicewatch-End")));
  }

  JsonNode call(String method, String path, @Nullable Object body) {
    byte[] bytes = body == null ? null : JsonMapper.shared().writeValueAsBytes(body);
    return JsonMapper.shared().readTree(exchange(method, path, bytes, 3000).body());
  }

  private Answer exchange(String method, String path, byte @Nullable [] body, int timeoutMs) {
    long startNs = System.nanoTime();
    Map<String, String> problems = new LinkedHashMap<>();
    boolean anyListening = everAnswered;
    for (int round = 0; ; round++) {
      for (int tries = endpoints.size(); tries > 0; tries--) {
        String endpoint = endpoints.get(current % endpoints.size());
        try {
          Answer answer = once(endpoint, method, path, body, timeoutMs << Math.min(round, 3));
          if (answer.status() != 503 && answer.status() != 429) {
            return accept(answer);
          }
          anyListening = true;
          problems.put(endpoint, errorIn(answer));
        } catch (IOException e) {
          anyListening |= e instanceof java.net.SocketTimeoutException;
          problems.put(endpoint, String.valueOf(e.getMessage()));
        }
        current = (current + 1) % endpoints.size();
      }
      if (System.nanoTime() - startNs
          > (anyListening ? PATIENCE : PATIENCE_WITH_NO_NODE).toNanos()) {
        StringBuilder message = new StringBuilder("no node could answer");
        problems.forEach((node, problem) -> message.append("\n  " + node + ": " + problem));
        throw CommandFailure.unfinished(message.toString());
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  private Answer accept(Answer answer) {
    if (answer.status() >= 500) {
      throw CommandFailure.unfinished(errorIn(answer));
    } else if (answer.status() >= 300) {
      throw CommandFailure.badInput(errorIn(answer));
    }
    everAnswered = true;
    String nodes = answer.headers().getHeaderField("Slicewatch-Nodes");
    if (nodes != null && !nodes.isEmpty()) {
      endpoints.addAllAbsent(List.of(nodes.split(",", -1)));
    }
    return answer;
  }

  private Answer once(
      String endpoint, String method, String path, byte @Nullable [] body, int timeoutMs)
      throws IOException {
    String scheme = credentials == null ? "http://" : "https://";
    var connection =
        (HttpURLConnection)
            URI.create(scheme + endpoint + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
    connection.setReadTimeout(timeoutMs);
    connection.setRequestMethod(method);
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(body);
      }
    }
    int status = connection.getResponseCode();
    try (InputStream in =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      byte[] bytes = in == null ? new byte[0] : in.readAllBytes();
      if (bytes.length < connection.getContentLengthLong()) {
        throw new IOException("the answer was cut short");
      }
      return new Answer(status, bytes, connection);
    }
  }

  private static String errorIn(Answer answer) {
    try {
      return JsonMapper.shared().readTree(answer.body()).required("error").asString();
    } catch (JacksonException notOurs) {
      return "HTTP "
          + answer.status()
          + " "
          + new String(answer.body(), UTF_8).lines().findFirst().orElse("");
    }
  }
}
