package io.slicewatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A whole response. */
public record Answer(int status, String contentType, byte[] body, Map<String, String> headers) {
  /** Records become objects, with names in snake case and without their null components. */
  public static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              include -> include.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  public static Answer ok(String contentType, byte[] body) {
    return new Answer(200, contentType, body, Map.of());
  }

  public static Answer json(Object value) {
    return json(200, value);
  }

  public static Answer json(int status, Object value) {
    byte[] body = (JSON.writeValueAsString(value) + "\n").getBytes(UTF_8);
    return new Answer(status, "application/json", body, Map.of());
  }

  public Answer with(String header, Object value) {
    Map<String, String> more = new LinkedHashMap<>(headers);
    more.put(header, value.toString());
    return new Answer(status, contentType, body, more);
  }
}
