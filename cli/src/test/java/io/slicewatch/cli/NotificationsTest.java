package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Notifications from a cluster of real processes. */
@Timeout(400)
class NotificationsTest {
  private static final String SECRET = "a secret of some length";
  private static final EventType REFUND = EventType.named("refund").key("order");
  private static final EventType LOGIN = EventType.named("login").key("order");
  private static final String RULES =
      """
      event refund(order: key)
      event login(order: key)
      rule no_refund per order { owner "payments" state start { on refund fail "refunded" } }
      rule no_login per order { owner "identity" state start { on login fail "signed in" } }
      rule trial per order { owner "payments" shadow state start { on refund fail "on trial" } }
      """;

  private final ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3));
  private final ClusterClient client = new ClusterClient(scratch.cluster().endpoints(), null);
  private final WebhookInbox inbox = new WebhookInbox();

  NotificationsTest() throws IOException {
    client.applyRules(Map.of("test.rules", RULES), false, false);
  }

  @AfterEach
  void stop() {
    inbox.close();
    scratch.close();
  }

  @Test
  void webhooksAreRoutedSignedGroupedAndSurviveFailover() throws Exception {
    try (WebhookInbox broken = new WebhookInbox();
        WebhookInbox troubles = new WebhookInbox()) {
      broken.refusing = true;
      addWebhook("payments", inbox, Map.of("owners", List.of("payments")));
      addWebhook("broken", broken, Map.of());
      addWebhook("operators", troubles, Map.of("topic", "troubles"));
      emit(LOGIN, "user", 1);
      emit(REFUND, "storm", 20_000);
      await(() -> countIn(inbox, "no_refund") >= 20_000 && broken.refusals.get() > 0);
      assertThat(countIn(inbox, "no_refund")).isEqualTo(20_000);
      assertThat(inbox.letters).hasSizeLessThan(200).allSatisfy(NotificationsTest::assertSigned);
      assertThat(inbox.got("signed in") || inbox.got("on trial")).isFalse();
      await(() -> listed().contains("answered 500"));
      assertThat(listed() + client.status()).doesNotContain("secret");

      int primary = client.status().path("verdict_log").path("nodes").get(0).asInt();
      scratch.cluster().processes().get(primary).destroyForcibly();
      emit(REFUND, "after-failover", 1);
      broken.refusing = false;
      // Behind a storm that is repeated, the last verdict is only counted.
      eventually(() -> countIn(inbox, "no_refund"), count -> count == 20_001);
      eventually(() -> broken.count("violations"), count -> count >= 20_002);
      await(() -> troubles.got("slicewatch node drain " + primary));
    }
  }

  @Test
  void alertmanagerNotifiesThoughItWasDownAndThenRestarts() throws Exception {
    assumeTrue(RealAlertmanager.isInstalled(), "needs Debian's prometheus-alertmanager");
    int port = LocalCluster.freePorts(1);
    Map<String, Object> destination =
        Map.of(
            "name", "pager", "kind", "alertmanager", "urls", List.of("http://127.0.0.1:" + port));
    client.call("POST", "/v1/destinations/add", destination);
    emit(REFUND, "order", 1);
    await(() -> listed().contains("ConnectException"));

    Process forgetful = RealAlertmanager.start(scratch.folder(), port, "1h", inbox);
    try {

      await(() -> holdsAnAlert(port));
    } finally {
      forgetful.destroyForcibly().waitFor();
    }
    inbox.letters.clear();

    Process restarted = RealAlertmanager.start(scratch.folder(), port, "1s", inbox);
    try {
      await(() -> !inbox.letters.isEmpty());
    } finally {
      restarted.destroyForcibly().waitFor();
    }
    JsonNode alert = inbox.letters.getFirst().json().path("alerts").get(0);
    String id = alert.path("labels").path("id").asString();
    URI link = URI.create(alert.path("generatorURL").asString());
    assertThat(link.getFragment()).matches("/alert\\?from=\\d+&id=" + id);
    assertThat(
            new Described(link.getAuthority())
                .get(link.getFragment().replace("/alert", "/v1/verdicts").replace("&id=" + id, ""))
                .body())
        .contains(id);
    assertThat(alert.path("status").asString()).isEqualTo("firing");
    assertThat(alert.path("labels").path("alertname").asString()).isEqualTo("no_refund");
    assertThat(alert.path("annotations").path("binding").asString())
        .isEqualTo("{\"order\":\"order-0\"}");
    assertThat(new String(client.verdicts(0, 0).lines(), StandardCharsets.UTF_8))
        .contains(alert.path("labels").path("id").asString());
  }

  private static boolean holdsAnAlert(int port) {
    try (InputStream in =
        URI.create("http://127.0.0.1:" + port + "/api/v2/alerts").toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8).contains("no_refund");
    } catch (IOException notUpYet) {
      return false;
    }
  }

  private void addWebhook(String name, WebhookInbox to, Map<String, Object> route) {
    Map<String, Object> body = new HashMap<>(route);
    body.putAll(
        Map.of("name", name, "kind", "webhook", "urls", List.of(to.url()), "secret", SECRET));
    client.call("POST", "/v1/destinations/add", body);
  }

  private void emit(EventType type, String prefix, int count) {
    String endpoints = String.join(",", scratch.cluster().endpoints());
    try (Emitter emitter =
        Emitter.builder("shop")
            .cluster(endpoints)
            .spoolDirectory(scratch.folder().resolve("spools"))
            .declare(type)
            .start()) {
      emitter.connected().join();
      for (int i = 0; i < count; i++) {
        emitter.event(type).set("order", prefix + "-" + i).emit();
      }
      assertThat(emitter.close(Duration.ofMinutes(1))).isEqualTo(Delivery.ACCEPTED);
    }
  }

  private String listed() {
    return client.call("GET", "/v1/destinations", null).toString();
  }

  /**
   * A failover may repeat verdicts, grouped differently. So this gives the most that the letters
   * count in stretches of the log that do not overlap.
   */
  private static long countIn(WebhookInbox inbox, String rule) {
    TreeMap<Long, Long> mostUpTo = new TreeMap<>(Map.of(0L, 0L));
    inbox.letters.stream()
        .map(WebhookInbox.Letter::json)
        .filter(letter -> letter.has("next"))
        .sorted(Comparator.comparingLong(letter -> letter.path("next").asLong()))
        .forEach(letter -> {
          long count =
              letter
                  .path("groups")
                  .valueStream()
                  .filter(group -> group.path("rule").asString().equals(rule))
                  .mapToLong(group -> group.path("count").asLong())
                  .sum();
          long before = mostUpTo.floorEntry(letter.path("from").asLong()).getValue();
          mostUpTo.put(
              letter.path("next").asLong(),
              Math.max(before + count, mostUpTo.lastEntry().getValue()));
        });
    return mostUpTo.lastEntry().getValue();
  }

  private static void assertSigned(WebhookInbox.Letter letter) throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(SECRET.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
    String signed =
        letter.headers().getFirst("Webhook-Id")
            + "."
            + letter.headers().getFirst("Webhook-Timestamp")
            + "."
            + letter.body();
    assertThat(letter.headers().getFirst("Webhook-Signature"))
        .isEqualTo(
            "v1,"
                + Base64.getEncoder()
                    .encodeToString(mac.doFinal(signed.getBytes(StandardCharsets.UTF_8))));
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(100);
    }
  }
}
