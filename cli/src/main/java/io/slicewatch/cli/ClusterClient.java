package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.Credentials;
import io.slicewatch.emitter.host.CredentialsFile;
import io.slicewatch.emitter.host.NodesUser;
import io.slicewatch.server.EmptyNode;
import io.slicewatch.server.api.CompactPage;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URL;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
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

  private static final String VERDICTS = "/v1/verdicts";
  private static final int CONNECT_TIMEOUT_MS = 700;
  private static final int PROMPT_MS = 1000;
  private static final int SLOW_CALL_MS = 25_000;
  private static final long RETRY_NS = 100_000_000;
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PATIENCE_WITH_NO_NODE = Duration.ofSeconds(3);

  /**
   * Some verdicts.
   *
   * @param next the cursor of the next page
   * @param ahead what to give with that cursor, if other alerts may pass a storm
   * @param end the cursor after the newest verdict stored so far
   * @param cluster the ID of the cluster that these cursors belong to
   * @param hasSkipped whether verdicts after the cursor that was asked for had left the log
   * @param completeFrom the cursor from which none has
   */
  record VerdictPage(
      CompactPage verdicts,
      long next,
      long ahead,
      long end,
      String cluster,
      boolean hasSkipped,
      long completeFrom) {
    /** The verdicts in JSON, one a line. */
    byte[] lines() {
      return verdicts.toLines();
    }
  }

  private record Answer(int status, byte[] body, HttpURLConnection headers) {}

  /** Connections are used again only with the same factory, so one is kept for each token. */
  private static final class Login {
    private final Supplier<Credentials> source;
    private Credentials credentials;
    private SSLSocketFactory sockets;

    Login(Supplier<Credentials> source) {
      this.source = source;
      this.credentials = source.get();
      this.sockets = credentials.sslContext().getSocketFactory();
    }

    static Login following(Path file) {
      var _ = readCredentials(file);
      return new Login(new CredentialsFile(file)::current);
    }

    synchronized void sign(HttpsURLConnection connection) {
      Credentials now = source.get();
      if (!now.equals(credentials)) {
        credentials = now;
        sockets = now.sslContext().getSocketFactory();
      }
      connection.setSSLSocketFactory(sockets);
      // Only the cluster's own certificate is trusted, and that proves more than a name does.
      connection.setHostnameVerifier((_, _) -> true);
      connection.setRequestProperty("Authorization", "Bearer " + now.token());
    }
  }

  private static final ExecutorService CALLERS = Executors.newVirtualThreadPerTaskExecutor();

  private final CopyOnWriteArrayList<String> endpoints;
  private final @Nullable Login login;
  private final NodesUser nodesUser;
  private final Duration leastPatience;

  /** Chooses among the addresses of a name. It is drawn again when one does not answer. */
  private volatile int addressChoice;

  private volatile int current;
  private volatile boolean everAnswered;

  ClusterClient(List<String> endpoints, @Nullable Path credentials) {
    this(
        endpoints,
        credentials == null ? null : Login.following(credentials),
        PATIENCE_WITH_NO_NODE);
  }

  private ClusterClient(List<String> endpoints, @Nullable Login login, Duration leastPatience) {
    this.endpoints = new CopyOnWriteArrayList<>(endpoints);
    this.login = login;
    this.nodesUser = new NodesUser(this.endpoints);
    this.leastPatience = leastPatience;
  }

  private ClusterClient(ClusterClient first) {
    this.endpoints = first.endpoints;
    this.login = first.login;
    this.nodesUser = first.nodesUser;
    this.leastPatience = first.leastPatience;
  }

  /** A client for a joining node, which signs its own token, and waits for the others to start. */
  static ClusterClient ofNode(List<String> endpoints, @Nullable ClusterKey key) throws IOException {
    Credentials own =
        key == null
            ? null
            : Credentials.parse(
                key.clientFile(
                    new AccessToken(Role.ADMIN, AccessToken.KEYS_ID, "", "", List.of())));
    Login login = own == null ? null : new Login(() -> own);
    return new ClusterClient(endpoints, login, NodeCommand.LONGEST_REHEARSAL.plusMinutes(1));
  }

  /**
   * A client that knows the same nodes and chooses among them by itself. It starts so many nodes on
   * from this one's.
   */
  ClusterClient forAnotherCaller(int nodesOn) {
    ClusterClient other = new ClusterClient(this);
    other.current = (current + nodesOn) % endpoints.size();
    return other;
  }

  /** Which of the nodes it will try first. */
  int node() {
    return current;
  }

  void turnTo(int node) {
    current = node % endpoints.size();
  }

  static Credentials readCredentials(Path file) {
    try {
      return Credentials.read(file);
    } catch (NoSuchFileException | AccessDeniedException e) {
      throw new UncheckedIOException(e);
    } catch (IOException | IllegalArgumentException e) {
      throw CommandFailure.badInput(file + " is not an emit, read or admin credentials file");
    }
  }

  /** Adds or replaces these rule files, by name, and returns once they are in force. */
  JsonNode applyRules(Map<String, String> files, boolean fresh, boolean dryRun) {
    return call("PUT", "/v1/rules", Map.of("files", files, "fresh", fresh, "dry_run", dryRun));
  }

  JsonNode status() {
    return call("GET", "/v1/status", null);
  }

  /** Whether one node says now that events can be accepted. */
  boolean isReady(String endpoint) {
    return saysOfItself(endpoint, answer -> answer.status() == 200);
  }

  /** The same, or that it is no longer a member. */
  boolean isReadyOrDrained(String endpoint) {
    return saysOfItself(
        endpoint,
        answer ->
            answer.status() == 200 || errorIn(answer).endsWith(OperatorReply.NodeView.DRAINED));
  }

  /** Whether one node answers 404. It never fails, and asks no other. */
  boolean saysNotFound(String path) {
    try {
      return once(endpoints.getFirst(), "GET", path, null, 5 * PROMPT_MS).status() == 404;
    } catch (IOException noAnswer) {
      return false;
    }
  }

  /** What a node says of itself to one that is about to found or join a cluster. */
  Bootstrap.Peer probe(String endpoint) {
    try {
      Answer answer = once(endpoint, "GET", "/healthz", null, PROMPT_MS);
      if (answer.status() == 200) {
        return Bootstrap.Peer.MEMBER;
      }
      return errorIn(answer).equals(EmptyNode.ANSWER)
          ? Bootstrap.Peer.EMPTY
          : Bootstrap.Peer.UNKNOWN;
    } catch (IOException noAnswer) {
      return Bootstrap.Peer.UNKNOWN;
    }
  }

  private boolean saysOfItself(String endpoint, Predicate<Answer> wanted) {
    try {
      return wanted.test(once(endpoint, "GET", "/readyz", null, 5 * PROMPT_MS));
    } catch (IOException notYet) {
      return false;
    }
  }

  /** The verdicts from a cursor on. With none stored yet, waits up to {@code waitMs} for one. */
  VerdictPage verdicts(long from, int waitMs) {
    return verdicts(from, waitMs, Map.of(), null);
  }

  /** The same, with parameters that filter. With {@code ahead}, other alerts may pass a storm. */
  VerdictPage verdicts(long from, int waitMs, Map<String, String> filter, @Nullable Long ahead) {
    String path = VERDICTS + "?from=" + (from == END ? "end" : from) + "&wait_ms=" + waitMs;
    path +=
        filter.entrySet().stream()
            .map(each -> "&" + each.getKey() + "=" + URLEncoder.encode(each.getValue(), UTF_8))
            .collect(Collectors.joining());
    path += ahead == null ? "" : "&ahead=" + ahead;
    Answer answer = exchange("GET", path, null, waitMs + PROMPT_MS);
    String cluster = answer.headers().getHeaderField("Slicewatch-Cluster");
    if (cluster == null) {
      throw CommandFailure.unfinished("what answers at --cluster is not a Slicewatch node");
    } else if (!CompactPage.MEDIA_TYPE.equals(answer.headers().getContentType())) {
      throw CommandFailure.olderRelease();
    }
    return new VerdictPage(
        CompactPage.of(answer.body()),
        answer.headers().getHeaderFieldLong("Slicewatch-Next", 0),
        answer.headers().getHeaderFieldLong("Slicewatch-Ahead", ahead == null ? 0 : ahead),
        answer.headers().getHeaderFieldLong("Slicewatch-End", 0),
        cluster,
        Boolean.parseBoolean(answer.headers().getHeaderField("Slicewatch-Skipped")),
        answer.headers().getHeaderFieldLong("Slicewatch-Complete", 0));
  }

  /** Posts an operator's request, and prints the cluster's word on it. */
  void order(String path, Object body) {
    Terminal.println(Terminal.text(call("POST", path, body).path("message")));
  }

  /** Posts a body, or gets a path if there is none, and gives the answer's body. */
  byte[] bytes(String path, byte @Nullable [] body, int timeoutMs) {
    return exchange(body == null ? "GET" : "POST", path, body, timeoutMs).body();
  }

  /**
   * Does the same with a request that is safe to repeat. If its node takes longer than a moment,
   * another is asked too, and then a third, and whichever answers first is kept to.
   */
  byte[] bytesSoon(String path, byte @Nullable [] body, int timeoutMs, Duration moment) {
    if (endpoints.size() == 1) {
      return bytes(path, body, timeoutMs);
    }
    List<Callable<Map.Entry<ClusterClient, byte[]>>> tries = new ArrayList<>();
    // Neighbours in the list may be two names of one node, or share a machine.
    for (int nodesOn :
        IntStream.of(0, endpoints.size() / 2, endpoints.size() - 1).distinct().toArray()) {
      ClusterClient caller = forAnotherCaller(nodesOn);
      caller.everAnswered = everAnswered;
      Duration headStart = moment.multipliedBy(tries.size());
      tries.add(() -> {
        Thread.sleep(headStart);
        return Map.entry(caller, caller.bytes(path, body, timeoutMs));
      });
    }
    try {
      Map.Entry<ClusterClient, byte[]> first = CALLERS.invokeAny(tries);
      current = first.getKey().current;
      everAnswered = true;
      return first.getValue();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw CommandFailure.unfinished("the call was interrupted");
    }
  }

  /** The cluster's ID, which any credentials may ask for. */
  String clusterId() {
    String id =
        exchange("GET", "/v1/time", null, PROMPT_MS).headers().getHeaderField("Slicewatch-Cluster");
    if (id == null) {
      throw CommandFailure.unfinished("what answers at --cluster is not a Slicewatch node");
    }
    return id;
  }

  /**
   * How long the cluster waits for a silent source. A node of 0.3.0 is taken to have the default.
   */
  Duration sourceWait() {
    return Duration.ofMillis(
        exchange("GET", "/v1/time", null, PROMPT_MS)
            .headers()
            .getHeaderFieldLong("Slicewatch-Source-Wait-Ms", 30_000));
  }

  JsonNode call(String method, String path, @Nullable Object body) {
    byte[] bytes = body == null ? null : JsonMapper.shared().writeValueAsBytes(body);
    try {
      return JsonMapper.shared().readTree(exchange(method, path, bytes, SLOW_CALL_MS).body());
    } catch (JacksonException e) {
      throw CommandFailure.unfinished("what answers at --cluster is not a Slicewatch node");
    }
  }

  private Answer exchange(String method, String path, byte @Nullable [] body, int timeoutMs) {
    long startNs = System.nanoTime();
    Map<String, String> problems = new LinkedHashMap<>();
    boolean anyListening = everAnswered;
    for (int round = 0; ; round++) {
      int stretch = 1 << Math.min(round, 3);
      for (int tries = endpoints.size(); tries > 0; tries--) {
        if (Thread.currentThread().isInterrupted()) {
          throw CommandFailure.unfinished("the call was interrupted");
        }
        String endpoint = endpoints.get(current % endpoints.size());
        try {
          if (timeoutMs == SLOW_CALL_MS && endpoints.size() > 1) {
            // A paused node accepts connections, and would use up the whole timeout.
            var _ = once(endpoint, "GET", "/healthz", null, PROMPT_MS * stretch);
          }
          Answer answer =
              once(
                  endpoint,
                  method,
                  path,
                  body,
                  Math.min(timeoutMs * stretch, Math.max(timeoutMs, SLOW_CALL_MS)));
          learnNodes(answer);
          if (answer.status() != 503 && answer.status() != 429) {
            return accept(answer);
          }
          anyListening = true;
          problems.put(endpoint, errorIn(answer));
        } catch (SSLException e) {
          problems.put(
              endpoint,
              "TLS failed. The node is not secured, or these credentials are another cluster's");
        } catch (IOException e) {
          anyListening |= e instanceof SocketTimeoutException;
          addressChoice = ThreadLocalRandom.current().nextInt();
          problems.put(
              endpoint,
              e instanceof UnknownHostException ? "unknown host" : String.valueOf(e.getMessage()));
        }
        current = (current + 1) % endpoints.size();
      }
      long waitedNs = System.nanoTime() - startNs;
      if (waitedNs > leastPatience.toNanos() && (!anyListening || waitedNs > PATIENCE.toNanos())) {
        StringBuilder message = new StringBuilder("no node could answer");
        problems.forEach((node, problem) -> message.append("\n  " + node + ": " + problem));
        throw CommandFailure.unfinished(message.toString());
      }
      LockSupport.parkNanos(RETRY_NS);
    }
  }

  private void learnNodes(Answer answer) {
    String nodes = answer.headers().getHeaderField("Slicewatch-Nodes");
    if (nodes != null && !nodes.isEmpty()) {
      endpoints.addAllAbsent(List.of(nodes.split(",", -1)));
    }
  }

  private Answer accept(Answer answer) {
    if (answer.status() >= 500) {
      throw CommandFailure.unfinished(errorIn(answer));
    } else if (answer.status() >= 300) {
      throw CommandFailure.refused(answer.status(), errorIn(answer));
    }
    everAnswered = true;
    return answer;
  }

  private Answer once(
      String endpoint, String method, String path, byte @Nullable [] body, int timeoutMs)
      throws IOException {
    InetSocketAddress address =
        ClusterEndpoint.resolve(ClusterEndpoint.parse(endpoint), addressChoice);
    if (address.isUnresolved()) {
      throw new UnknownHostException(endpoint);
    }
    HttpURLConnection connection = open(address, path);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
    connection.setReadTimeout(timeoutMs);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestMethod(method);
    if (path.startsWith(VERDICTS)) {
      connection.setRequestProperty("Accept", CompactPage.MEDIA_TYPE);
    }
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      if (login == null) {
        // Otherwise the JDK sends it again if the connection breaks, to whoever listens by then.
        connection.setFixedLengthStreamingMode(body.length);
      }
    }
    connection.connect();
    Runnable onSuccess;
    try {
      onSuccess = admit(address, path);
    } catch (IOException stranger) {
      connection.disconnect();
      throw stranger;
    }
    if (body != null) {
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
      if (status == 200) {
        onSuccess.run();
      }
      return new Answer(status, bytes, connection);
    }
  }

  private Runnable admit(InetSocketAddress address, String path) throws IOException {
    if (login != null) {
      return () -> {};
    }
    return path.startsWith(DestinationsCommand.ADD) || path.equals(BackupCommands.PATH)
        ? nodesUser.admitForSecrets(address)
        : nodesUser.admit(address);
  }

  private HttpURLConnection open(InetSocketAddress address, String path) throws IOException {
    String endpoint =
        NetUtil.toSocketAddressString(address.getAddress().getHostAddress(), address.getPort());
    URL url = URI.create((login == null ? "http://" : "https://") + endpoint + path).toURL();
    HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    if (login != null && connection instanceof HttpsURLConnection secure) {
      login.sign(secure);
    }
    return connection;
  }

  private static String errorIn(Answer answer) {
    try {
      return JsonMapper.shared().readTree(answer.body()).required("error").asString();
    } catch (JacksonException notOurs) {
      return "HTTP " + answer.status() + ", which is not a Slicewatch node's answer";
    }
  }
}
