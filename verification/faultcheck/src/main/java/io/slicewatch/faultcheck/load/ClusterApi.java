package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.host.Credentials;
import io.slicewatch.faultcheck.history.Timestamps;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster's HTTP interface. It learns of new nodes from the answers. */
public final class ClusterApi {
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** An answer. The status is 0 if none came. */
  public record Answer(int status, HttpHeaders headers, String body) {
    public JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    /** Reads from a status how far every rule has been judged, or 0 if it does not say. */
    long judgedNs() {
      JsonNode described = json();
      if (!described.path("ready").asBoolean(false) || !described.path("lag_ms").isNumber()) {
        return 0;
      }
      long lagMs = described.path("lag_ms").asLong();
      for (JsonNode rule : described.path("rules")) {
        lagMs = Math.max(lagMs, rule.path("lag_ms").asLong(0));
      }
      return Timestamps.parse(described.path("time").asString()) - lagMs * Timestamps.MILLISECOND;
    }

    long cursor(String header) {
      return headers.firstValueAsLong("Slicewatch-" + header).orElseThrow();
    }
  }

  /** Whether a status says that the cluster is ready, and waits for nothing but slow clients. */
  public static boolean isWell(JsonNode status) {
    return status.path("ready").asBoolean(false)
        && status
            .path("waits")
            .valueStream()
            .allMatch(wait ->
                RecordedWorkload.isSlowOnPurpose(wait.path("source").asString(""))
                    || wait.path("reason").asString().contains("waits for HTTP clients"));
  }

  private volatile String addresses;
  private volatile String avoided = "";
  private volatile boolean isOutOfReach;
  private final @Nullable Path credentialsFile;
  private final @Nullable Credentials credentials;
  private final CopyOnWriteArrayList<String> nodes;
  private final HttpClient client;

  public ClusterApi(String addresses, @Nullable Path credentialsFile) throws IOException {
    this.addresses = addresses;
    this.credentialsFile = credentialsFile;
    credentials = credentialsFile == null ? null : Credentials.read(credentialsFile);
    nodes = new CopyOnWriteArrayList<>(addresses.split(",", -1));
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(2));
    if (credentials != null) {
      builder.sslContext(credentials.sslContext());
    }
    client = builder.build();
  }

  /** Makes a process of the product, or of this module, a client of the same cluster. */
  public ProcessBuilder asClient(ProcessBuilder process) {
    process.environment().put("SLICEWATCH_CLUSTER", addresses);
    if (credentialsFile != null) {
      process.environment().put(Credentials.VARIABLE, credentialsFile.toString());
    }
    return process;
  }

  /** Gives new clients these addresses from now on, as an operator does when a node has left. */
  public void advertise(List<String> current) {
    addresses = String.join(",", current);
  }

  /**
   * Says whether clients may fail to reach a cluster that is well, and so waits for no newcomer.
   */
  public void setOutOfReach(boolean isOutOfReach) {
    this.isOutOfReach = isOutOfReach;
  }

  boolean isOutOfReach() {
    return isOutOfReach;
  }

  /** Starts to describe an emitter that is a client of the same cluster. */
  EmitterBuilder emitter(String source) {
    EmitterBuilder builder = Emitter.builder(source).cluster(addresses);
    return credentialsFile == null ? builder : builder.credentials(credentialsFile);
  }

  List<String> nodes() {
    return List.copyOf(nodes);
  }

  public String anyNode() {
    String shunned = avoided;
    List<String> others = nodes.stream().filter(node -> !node.equals(shunned)).toList();
    return others.get(ThreadLocalRandom.current().nextInt(others.size()));
  }

  /** Keeps {@link #anyNode} from one address, or with an empty one from none. */
  public void avoid(String node) {
    avoided = node;
  }

  public Answer get(String node, String path) throws InterruptedException {
    return send(node, "GET", path, "");
  }

  /** Tries any node until one neither refuses for now nor stays silent. */
  public Answer insist(String method, String path, String body, String... headers)
      throws InterruptedException {
    while (true) {
      Answer answer = send(anyNode(), method, path, body, headers);
      if (answer.status() != 0 && answer.status() != 429 && answer.status() != 503) {
        return answer;
      }
      Thread.sleep(200);
    }
  }

  /** Posts an operator's command, which must succeed. */
  void command(String path, Map<String, Object> body) throws IOException, InterruptedException {
    Answer answer = insist("POST", path, JsonMapper.shared().writeValueAsString(body));
    if (answer.status() != 200) {
      throw new IOException(path + " got " + answer.status() + " " + answer.body());
    }
  }

  /** The headers are names and values in turn. */
  Answer send(String node, String method, String path, String body, String... headers)
      throws InterruptedException {
    String scheme = credentials == null ? "http://" : "https://";
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(scheme + node + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (credentials != null) {
      request.header("Authorization", "Bearer " + credentials.token());
    }
    for (int i = 0; i < headers.length; i += 2) {
      request.setHeader(headers[i], headers[i + 1]);
    }
    // A request's own time limit does not cover a body that stops halfway.
    Future<HttpResponse<String>> pending =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      Duration patience = method.equals("PUT") ? PATIENCE.multipliedBy(5) : PATIENCE;
      HttpResponse<String> response = pending.get(patience.toMillis(), TimeUnit.MILLISECONDS);
      response
          .headers()
          .firstValue("Slicewatch-Nodes")
          .ifPresent(known -> nodes.addAllAbsent(List.of(known.split(",", -1))));
      return new Answer(response.statusCode(), response.headers(), response.body());
    } catch (ExecutionException | TimeoutException e) {
      return new Answer(0, HttpHeaders.of(Map.of(), (_, _) -> true), e.toString());
    } finally {
      pending.cancel(true);
    }
  }
}
