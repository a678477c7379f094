package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A destination that is still owed a violation, for an old data folder to hold. */
final class StoredDeliveries {
  static final String RULES =
      """
      event chime(clock: key)
      rule chimes per clock { owner "belfry" state start { on chime fail "chimed" } }
      """;

  private final ClusterClient client;

  StoredDeliveries(ClusterClient client) {
    this.client = client;
  }

  void write() throws IOException {
    chime("before the destination");
    try (WebhookInbox inbox = new WebhookInbox()) {
      inbox.refusing = true;
      sendTo(inbox);
      chime("undelivered");
      eventually(inbox.refusals::get, count -> count > 0);
    }
  }

  /** A destination that is added again keeps its place, and a new one would start at the end. */
  void check() throws IOException {
    try (WebhookInbox inbox = new WebhookInbox()) {
      sendTo(inbox);

      eventually(() -> inbox.got("\"clock\":\"undelivered\""), got -> got);
      assertThat(inbox.got("before the destination")).isFalse();
    }
  }

  private void sendTo(WebhookInbox inbox) {
    client.call(
        "POST",
        "/v1/destinations/add",
        Map.of(
            "name",
            "pager",
            "kind",
            "webhook",
            "urls",
            List.of(inbox.url()),
            "owners",
            List.of("belfry"),
            "secret",
            "only for this test"));
  }

  private void chime(String clock) {
    client.call("POST", "/v1/events?on_arrival=true", Map.of("event", "chime", "clock", clock));
    eventually(() -> Processes.verdicts(client, clock), found -> !found.isEmpty());
  }
}
