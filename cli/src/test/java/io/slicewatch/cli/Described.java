package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Calls a node over HTTP, and checks every answer against the node's own OpenAPI description. */
final class Described {
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** An answer. {@code json} is its first line, or missing. */
  record Reply(int status, String body, JsonNode json, HttpResponse<String> response) {}

  private final String endpoint;
  private final JsonNode description;

  Described(String endpoint) {
    this.endpoint = endpoint;
    this.description = JsonMapper.shared().readTree(send("GET", "/v1/openapi.json", "").body());
  }

  JsonNode description() {
    return description;
  }

  Reply get(String path) {
    return call("GET", path, "");
  }

  /**
   * Headers are names and values in turn. Events are sent again after a 429 or a 503, as the manual
   * tells clients to, since any stall may cause one. {@link #call} gives the first answer.
   */
  Reply post(String path, String body, String... headers) {
    long giveUpNs = System.nanoTime() + Processes.PATIENCE.toNanos();
    while (true) {
      Reply reply = call("POST", path, body, headers);
      boolean mustWait =
          path.startsWith("/v1/events") && List.of(429, 503).contains(reply.status());
      if (!mustWait || System.nanoTime() - giveUpNs > 0) {
        return reply;
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  Reply call(String method, String path, String body, String... headers) {
    HttpResponse<String> response = send(method, path, body, headers);
    JsonNode responses =
        description
            .path("paths")
            .path(path.replaceFirst("\\?.*", ""))
            .path(method.toLowerCase(Locale.ROOT))
            .required("responses");
    JsonNode described =
        resolve(
            responses.has("" + response.statusCode())
                ? responses.get("" + response.statusCode())
                : responses.get("default"));
    described
        .path("headers")
        .propertyNames()
        .forEach(name -> assertThat(response.headers().firstValue(name)).as(name).isPresent());
    String type =
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
    JsonNode schema = described.path("content").required(type).path("schema");
    List<JsonNode> values =
        type.equals("text/plain")
            ? List.of()
            : response.body().lines().map(JsonMapper.shared()::readTree).toList();
    values.forEach(value -> check(value, schema, path));
    return new Reply(
        response.statusCode(),
        response.body(),
        values.isEmpty() ? MissingNode.getInstance() : values.getFirst(),
        response);
  }

  private void check(JsonNode value, JsonNode reference, String where) {
    JsonNode schema = resolve(reference);
    boolean fits =
        switch (schema.path("type").asString()) {
          case "object" -> value.isObject();
          case "array" -> value.isArray();
          case "string" -> value.isString();
          case "integer" -> value.isIntegralNumber();
          case "number" -> value.isNumber();
          default -> value.isBoolean();
        };
    assertThat(fits).as("%s is %s, and is described as %s", where, value, schema).isTrue();
    if (schema.has("enum")) {
      assertThat(schema.get("enum").values()).as(where).contains(value);
    }
    schema
        .path("required")
        .forEach(
            name -> assertThat(value.has(name.asString())).as("%s has %s", where, name).isTrue());
    if (value.isArray()) {
      value.forEach(item -> check(item, schema.path("items"), where + "[]"));
    }
    value.forEachEntry((name, member) -> {
      JsonNode memberSchema =
          schema.path("properties").has(name)
              ? schema.get("properties").get(name)
              : schema.path("additionalProperties");
      assertThat(memberSchema.isMissingNode()).as("%s.%s is not described", where, name).isFalse();
      if (memberSchema.isObject()) {
        check(member, memberSchema, where + "." + name);
      }
    });
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref")
        ? description.requiredAt(node.get("$ref").asString().substring(1))
        : node;
  }

  private HttpResponse<String> send(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + endpoint + path))
            .timeout(Processes.PATIENCE)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }
}
