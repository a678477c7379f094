package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.traces.ExactJson;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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

  private static final int PREFIX_BYTES = 1 + Integer.BYTES;
  private static final int NO_SUCH_SCHEMA = 40403;
  private static final int MAX_REFERENCE_DEPTH = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** A registry's replica may only have been behind, so a missing schema is asked for again. */
  private static final Executor LATER = CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS);

  /** Reads the values of one schema. Damaged bytes may make it throw any exception. */
  interface ValueReader {
    JsonNode read(byte[] bytes, int offset) throws IOException;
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

  private final List<URI> addresses;
  private final @Nullable String userInfo;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private final Map<Integer, CompletableFuture<ValueReader>> readers = new ConcurrentHashMap<>();
  private final RareWarning down = new RareWarning(LoggerFactory.getLogger(SchemaRegistry.class));

  SchemaRegistry(List<URI> addresses, Map<String, String> client) {
    this.addresses = addresses;
    this.userInfo = client.get(USER_INFO);
  }

  static boolean namesSchema(byte[] value) {
    return value.length >= PREFIX_BYTES && value[0] == 0;
  }

  /**
   * Reads a value that {@link #namesSchema}.
   *
   * @throws IOException if the value is wrong
   */
  JsonNode read(byte[] value) throws IOException, Awaited {
    int id = ByteBuffer.wrap(value).getInt(1);
    CompletableFuture<ValueReader> asked =
        readers.computeIfAbsent(
            id, _ -> CompletableFuture.supplyAsync(() -> fetch(id), Thread::startVirtualThread));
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

  private ValueReader fetch(int id) {
    String path = "/schemas/ids/" + id;
    JsonNode plain = get(path);
    if (plain.isMissingNode()) {
      LATER.execute(() -> readers.keySet().remove(id));
      return (_, _) -> {
        throw new IOException("the registry has no such schema");
      };
    }
    try {
      return switch (plain.path("schemaType").asString("AVRO")) {
        case "AVRO" -> new AvroValues(withReferences(plain, ""));
        case "PROTOBUF" -> {
          String query = "?format=serialized";
          yield new ProtobufValues(withReferences(get(path + query), query));
        }
        case "JSON" -> (bytes, at) -> ExactJson.MAPPER.readTree(bytes, at, bytes.length - at);
        default -> throw new IllegalArgumentException("it is not Avro, Protobuf or JSON");
      };
    } catch (IllegalArgumentException e) {
      throw new KafkaProblem(
          "cannot use the registry's schema " + id + ": " + e.getMessage(), true);
    }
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
        String subject =
            URLEncoder.encode(reference.path("subject").asString(""), UTF_8).replace("+", "%20");
        int version = reference.path("version").asInt(0);
        JsonNode needed = get("/subjects/" + subject + "/versions/" + version + query);
        addReferences(needed, query, found, depth + 1);
        found.put(name, needed.path("schema").asString(""));
      }
    }
  }

  /** Asks each address in turn until one answers. A schema that is not there is a missing node. */
  private JsonNode get(String path) {
    for (int next = 0; ; next = (next + 1) % addresses.size()) {
      URI uri = URI.create(addresses.get(next).toString().replaceFirst("/+$", "") + path);
      try {
        HttpResponse<String> response =
            http.send(request(uri), HttpResponse.BodyHandlers.ofString());
        int status = response.statusCode();
        if (status < 500 && status != 408 && status != 429) {
          return schemaIn(response);
        }
        down.warn("waiting for the schema registry: " + uri + " answers " + status);
      } catch (IOException e) {
        down.warn("waiting for the schema registry: " + uri + ": " + e);
      } catch (InterruptedException e) {
        throw new KafkaProblem("stopped while waiting for the schema registry", false);
      }
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }
  }

  private HttpRequest request(URI uri) {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(TIMEOUT);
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
      } else if (status == 404 && body.path("error_code").asInt(0) == NO_SUCH_SCHEMA) {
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
