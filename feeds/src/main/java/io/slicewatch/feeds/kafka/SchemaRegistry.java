package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.TableColumns;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads values that start with a zero byte and the ID of their schema, as Confluent's serializers
 * write them. Any thread may use it.
 *
 * <p>A registry that is down is waited for, and one that refuses ends the command, so neither loses
 * a record. Only its word that it has no such schema makes a record a bad one.
 */
final class SchemaRegistry {
  /** The name that Confluent's clients have for the setting with USER:PASSWORD. */
  private static final String USER_INFO = "basic.auth.user.info";

  /** What starts the settings that are for the registry alone. */
  private static final String OWN = "schema.registry.";

  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /** The codes for no such subject, version and schema. */
  private static final Set<Integer> MISSING = Set.of(40401, 40402, 40403);

  /** How often the registry is asked for what it has said that it has. */
  private static final int TRIES = 12;

  private static final int MOST_AT_ONCE = 16;
  private static final String SERIALIZED = "format=serialized";
  private static final int MAX_REFERENCE_DEPTH = 50;
  private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]+:");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** A registry's replica may only have been behind, so a missing schema is asked for again. */
  private static final Executor LATER = CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

  /** Reads the values of one schema. Damaged bytes may make it throw any exception. */
  interface ValueReader {
    JsonNode read(byte[] bytes, int offset) throws IOException;

    /** A table's columns, if its values are that table's changes. */
    default TableColumns columns() {
      return new TableColumns();
    }
  }

  /** A schema, and those that it needs by name, each after the ones that it needs itself. */
  record Registered(String text, SequencedMap<String, String> references) {}

  /** The registry has not answered yet. */
  static final class Awaited extends Exception {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<?> answer;

    Awaited(CompletableFuture<?> answer) {
      this.answer = answer;
    }
  }

  /** A registry's contexts each number their schemas, and the subject says which is meant. */
  private record Name(String subject, int id) {}

  private final List<URI> addresses;
  private final @Nullable String userInfo;
  private final HttpClient http;
  private final Semaphore turns = new Semaphore(MOST_AT_ONCE, true);
  private final Map<Name, CompletableFuture<ValueReader>> readers = new ConcurrentHashMap<>();

  private final Map<String, Long> answersBySubject = new ConcurrentHashMap<>();

  /** The address that answered last. */
  private volatile int answering;

  private final RareWarning down = new RareWarning(LoggerFactory.getLogger(SchemaRegistry.class));

  SchemaRegistry(List<URI> addresses, Map<String, String> client) {
    this.addresses = addresses;
    this.userInfo = client.getOrDefault(OWN + USER_INFO, client.get(USER_INFO));
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
    Map<String, String> tls =
        client.entrySet().stream()
            .filter(each -> each.getKey().startsWith(OWN + "ssl."))
            .collect(
                Collectors.toMap(
                    each -> each.getKey().substring(OWN.length()), Map.Entry::getValue));
    if (!tls.isEmpty()) {
      try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
        factory.configure(new ConfigDef().withClientSslSupport().parse(tls));
        builder.sslContext(factory.sslContext());
      } catch (KafkaException e) {
        throw new KafkaProblem(OWN + "ssl.* is wrong: " + e.getMessage(), true);
      }
    }
    this.http = builder.build();
  }

  static int idIn(byte[] value) {
    return ByteBuffer.wrap(value).getInt(1);
  }

  /** Asks for the schema that a value names, and does not wait for it. */
  void prepare(String subject, byte[] value) {
    var _ = ask(new Name(subject, idIn(value)));
  }

  private CompletableFuture<ValueReader> ask(Name name) {
    return readers.computeIfAbsent(
        name, _ -> CompletableFuture.supplyAsync(() -> fetch(name), Thread::startVirtualThread));
  }

  static boolean namesSchema(byte[] value) {
    return value.length >= PREFIX_BYTES && value[0] == 0;
  }

  /**
   * Reads a value that {@link #namesSchema}.
   *
   * @throws IOException if the value is wrong
   */
  JsonNode read(String subject, byte[] value) throws IOException, Awaited {
    int id = idIn(value);
    CompletableFuture<ValueReader> asked = ask(new Name(subject, id));
    if (!asked.isDone()) {
      throw new Awaited(asked);
    }
    ValueReader reader = asked.join();
    try {
      return reader.read(value, PREFIX_BYTES);
    } catch (IOException | RuntimeException e) {
      String why = e instanceof EOFException ? "it is cut short" : e.getMessage();
      throw new IOException("it cannot be read with schema " + id + ": " + why, e);
    }
  }

  /** Call this for a value that has just been {@link #read}. */
  TableColumns columnsOf(String subject, byte[] value) {
    return ask(new Name(subject, idIn(value))).join().columns();
  }

  private ValueReader fetch(Name name) {
    int id = name.id;
    String path = "/schemas/ids/" + id + "?subject=" + encoded(name.subject);
    JsonNode schema = getFor(name, path);
    if (schema.isMissingNode()) {
      // Subjects need not be named after topics.
      path = "/schemas/ids/" + id;
      schema = getFor(name, path);
    }
    String type = schema.path("schemaType").asString("AVRO");
    if (type.equals("PROTOBUF")) {
      schema = get(path + (path.contains("?") ? "&" : "?") + SERIALIZED, TRIES);
    }
    if (schema.isMissingNode()) {
      // This answer is kept until it has been used, however many others a partition waits for.
      AtomicBoolean isUsed = new AtomicBoolean();
      return (_, _) -> {
        if (!isUsed.getAndSet(true)) {
          LATER.execute(() -> readers.keySet().remove(name));
        }
        throw new IOException("the registry has no such schema");
      };
    }
    try {
      return switch (type) {
        case "AVRO" -> new AvroValues(withReferences(schema, ""));
        case "PROTOBUF" -> new ProtobufValues(withReferences(schema, "&" + SERIALIZED));
        case "JSON" -> (bytes, at) -> ExactJson.MAPPER.readTree(bytes, at, bytes.length - at);
        default -> throw new IllegalArgumentException("it is not Avro, Protobuf or JSON");
      };
    } catch (IllegalArgumentException e) {
      throw new KafkaProblem(
          "cannot use the registry's schema " + id + ": " + e.getMessage(), true);
    }
  }

  private JsonNode getFor(Name name, String path) {
    JsonNode schema = get(path, 1);
    answersBySubject.merge(name.subject, 1L, Long::sum);
    return schema;
  }

  /** How many questions about a subject's schemas have been answered. */
  long answersFor(String subject) {
    return answersBySubject.getOrDefault(subject, 0L);
  }

  private Registered withReferences(JsonNode schema, String query) {
    SequencedMap<String, String> references = new LinkedHashMap<>();
    addReferences(schema, query, references, 0);
    return new Registered(schema.path("schema").asString(""), references);
  }

  private void addReferences(JsonNode schema, String query, Map<String, String> found, int depth) {
    if (depth > MAX_REFERENCE_DEPTH) {
      throw new IllegalArgumentException("its references form a cycle");
    }
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asString("");
      if (!found.containsKey(name)) {
        String subject = reference.path("subject").asString("");
        Matcher context = CONTEXT.matcher(schema.path("subject").asString(""));
        if (context.lookingAt() && !CONTEXT.matcher(subject).lookingAt()) {
          subject = context.group() + subject;
        }
        int version = reference.path("version").asInt(0);
        JsonNode needed =
            get(
                "/subjects/" + encoded(subject) + "/versions/" + version + "?deleted=true" + query,
                TRIES);
        if (needed.isMissingNode()) {
          throw new IllegalArgumentException(
              "it refers to version " + version + " of " + subject + ", which the registry lacks");
        }
        addReferences(needed, query, found, depth + 1);
        found.put(name, needed.path("schema").asString(""));
      }
    }
  }

  private static String encoded(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  /** Asks each address in turn. A schema that is not there so many times is a missing node. */
  private JsonNode get(String path, int tries) {
    for (int next = answering, left = tries; ; next = (next + 1) % addresses.size()) {
      URI uri = URI.create(addresses.get(next).toString().replaceFirst("/+$", "") + path);
      try {
        HttpResponse<String> response = send(uri);
        int status = response.statusCode();
        if (status < 500 && status != 408 && status != 429) {
          answering = next;
          JsonNode schema = schemaIn(response);
          if (!schema.isMissingNode() || --left == 0) {
            return schema;
          }
        } else {
          down.warn("waiting for the schema registry: " + uri + " answers " + status);
        }
      } catch (CompletionException e) {
        if (e.getCause() instanceof SSLHandshakeException refused
            && refused.getCause() instanceof CertificateException) {
          throw new KafkaProblem(
              "cannot trust "
                  + uri
                  + ": "
                  + refused.getMessage()
                  + ". Put "
                  + OWN
                  + "ssl.truststore.location in the --config file",
              true);
        }
        down.warn("waiting for the schema registry: " + uri + ": " + e.getCause());
      }
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }
  }

  /** A request's own timeout would end with the answer's headers. */
  private HttpResponse<String> send(URI uri) {
    turns.acquireUninterruptibly();
    CompletableFuture<HttpResponse<String>> answer =
        http.sendAsync(request(uri), HttpResponse.BodyHandlers.ofString());
    try {
      return answer.copy().orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
    } finally {
      answer.cancel(true);
      turns.release();
    }
  }

  private HttpRequest request(URI uri) {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (userInfo != null) {
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    }
    return request.build();
  }

  private static JsonNode schemaIn(HttpResponse<String> response) {
    int status = response.statusCode();
    try {
      JsonNode body = ExactJson.MAPPER.readTree(response.body());
      if (status == 200 && body.path("schema").isString()) {
        return body;
      } else if (status == 404 && MISSING.contains(body.path("error_code").asInt(0))) {
        return MissingNode.getInstance();
      }
    } catch (JacksonException _) {
      // It is reported like any other wrong answer.
    }
    String advice =
        status == 401 || status == 403
            ? "Put " + USER_INFO + "=USER:PASSWORD in the --config file"
            : "Is --schema-registry right?";
    throw new KafkaProblem(
        response.uri() + " answers " + status + ", with no schema. " + advice, true);
  }
}
