package io.slicewatch.server.delivery;

import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.Answer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Posts notifications, each signed with HMAC-SHA256 over its ID, its time and its body. */
final class Webhook implements Receiver {
  private static final String HMAC = "HmacSHA256";

  private final Destination destination;
  private final String cluster;
  private @Nullable List<String> toldTroubles;

  Webhook(Destination destination, String cluster) {
    this.destination = destination;
    this.cluster = cluster;
  }

  @Override
  public void send(Digest digest) throws IOException, InterruptedException {
    post(
        digest.from() + "-" + digest.next(),
        json -> {
          json.writeNumberProperty("from", digest.from());
          json.writeNumberProperty("next", digest.next());
          json.writeArrayPropertyStart("groups");
          for (Digest.Group group : digest.groups()) {
            json.writeStartObject();
            json.writeStringProperty("rule", group.rule().name());
            json.writeNumberProperty("count", group.count);
            json.writeArrayPropertyStart("verdicts");
            group.kept.forEach(verdict -> VerdictJson.write(json, verdict));
            json.writeEndArray();
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  /** A courier that has just taken over says so even if all is well, since it may not have been. */
  @Override
  public void send(List<Trouble> troubles) throws IOException, InterruptedException {
    List<String> ids = troubles.stream().map(Trouble::id).toList();
    if (!ids.equals(toldTroubles)) {
      post(
          "troubles-" + Instant.now().toEpochMilli(),
          json -> json.writePOJOProperty("troubles", troubles));
      toldTroubles = ids;
    }
  }

  private void post(String what, Consumer<JsonGenerator> members)
      throws IOException, InterruptedException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonGenerator json = Answer.JSON.createGenerator(body)) {
      json.writeStartObject();
      json.writeStringProperty("cluster", cluster);
      json.writeStringProperty("destination", destination.name());
      json.writePOJOProperty("topic", destination.topic());
      members.accept(json);
      json.writeEndObject();
    }
    String id = cluster + "-" + destination.name() + "-" + what;
    String seconds = Long.toString(Instant.now().getEpochSecond());
    byte[] bytes = body.toByteArray();
    Map<String, String> headers =
        Map.of(
            "Webhook-Id",
            id,
            "Webhook-Timestamp",
            seconds,
            "Webhook-Signature",
            "v1," + sign(id + "." + seconds + ".", bytes));
    Poster.post(destination, destination.urls(), headers, bytes);
  }

  private String sign(String prefix, byte[] body) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(
          new SecretKeySpec(
              Objects.requireNonNull(destination.secret()).getBytes(StandardCharsets.UTF_8), HMAC));
      mac.update(prefix.getBytes(StandardCharsets.UTF_8));
      return Base64.getEncoder().encodeToString(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
