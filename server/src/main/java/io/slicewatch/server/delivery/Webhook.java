package io.slicewatch.server.delivery;

import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.Answer;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Posts notifications, each signed as Standard Webhooks specifies. */
final class Webhook implements Receiver {
  /** Verifiers allow five minutes. Below this, the node's own clock is the finer one. */
  private static final Duration CLOCKS_DISAGREE = Duration.ofSeconds(30);

  /** A node that was cut off may have had the last word, with a list that lacks these. */
  private static final Duration REPEAT_TROUBLES = Duration.ofMinutes(5);

  private static final Set<Integer> ANSWERS_TO_A_BAD_SIGNATURE = Set.of(400, 401, 403);

  private final Destination destination;
  private final String cluster;
  private final JsonPoster poster;
  private final LongSupplier nanoTime;
  private SigningKeys keys;

  /** What to try if the receiver refuses, until it has accepted one or the other. */
  private @Nullable SigningKeys otherKeys;

  private @Nullable List<String> toldTroubles;
  private long toldNanos;

  Webhook(Destination destination, String cluster, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.destination = destination;
    this.cluster = cluster;
    this.poster = new JsonPoster(destination, destination.urls());
    String secret = Objects.requireNonNull(destination.secret());
    this.keys = SigningKeys.of(secret);
    this.otherKeys = SigningKeys.bothReadingsOf(secret).orElse(null);
  }

  @Override
  public void send(Notification notification) throws PostFailure, InterruptedException {
    byte[] body = body(notification.subject().word(), json -> write(notification, json));
    post(UUID.nameUUIDFromBytes(body).toString(), body);
  }

  /** A courier that has just taken over says so even if all is well, since it may not have been. */
  @Override
  public void send(List<Trouble> troubles) throws PostFailure, InterruptedException {
    List<String> ids = troubles.stream().map(Trouble::id).toList();
    boolean isOld = nanoTime.getAsLong() - toldNanos > REPEAT_TROUBLES.toNanos();
    if (!ids.equals(toldTroubles) || isOld) {
      post(
          "troubles-" + UUID.randomUUID(),
          body("troubles", json -> json.writePOJOProperty("troubles", troubles)));
      toldTroubles = ids;
      toldNanos = nanoTime.getAsLong();
    }
  }

  @Override
  public void othersTellTroubles(List<Trouble> present) {
    toldTroubles = null;
  }

  @Override
  public void test() throws PostFailure, InterruptedException {
    post(
        "test-" + UUID.randomUUID(),
        body("test", json -> json.writePOJOProperty("groups", List.of())));
  }

  private static void write(Notification notification, JsonGenerator json) {
    json.writeNumberProperty("from", notification.from());
    json.writeNumberProperty("next", notification.next());
    json.writeArrayPropertyStart("groups");
    for (Notification.Group group : notification.groups()) {
      json.writeStartObject();
      json.writeStringProperty("rule", group.rule().name());
      json.writeNumberProperty("count", group.count());
      json.writeArrayPropertyStart("verdicts");
      group.verdicts().forEach(verdict -> VerdictJson.write(json, verdict));
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    if (!notification.losses().isEmpty()) {
      json.writePOJOProperty("undelivered", notification.losses());
    }
  }

  private byte[] body(String topic, Consumer<JsonGenerator> members) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonGenerator json = Answer.JSON.createGenerator(body)) {
      json.writeStartObject();
      json.writeStringProperty("cluster", cluster);
      json.writeStringProperty("destination", destination.name());
      json.writeStringProperty("topic", topic);
      members.accept(json);
      json.writeEndObject();
    }
    return body.toByteArray();
  }

  private void post(String what, byte[] body) throws PostFailure, InterruptedException {
    String id = cluster + "-" + destination.name() + "-" + what;
    try {
      post(id, body, keys);
    } catch (PostFailure failure) {
      if (otherKeys == null || !ANSWERS_TO_A_BAD_SIGNATURE.contains(failure.status)) {
        throw failure;
      }
      post(id, body, otherKeys);
      keys = otherKeys;
    }
    otherKeys = null;
  }

  private void post(String id, byte[] body, SigningKeys signer)
      throws PostFailure, InterruptedException {
    Instant ours = Instant.now();
    Instant theirs = poster.receiversTime();
    boolean disagree = Duration.between(ours, theirs).abs().compareTo(CLOCKS_DISAGREE) > 0;
    long seconds = (disagree ? theirs : ours).getEpochSecond();
    poster.post(
        Map.of(
            "Webhook-Id",
            id,
            "Webhook-Timestamp",
            Long.toString(seconds),
            "Webhook-Signature",
            signer.sign(id, seconds, body)),
        body);
  }
}
