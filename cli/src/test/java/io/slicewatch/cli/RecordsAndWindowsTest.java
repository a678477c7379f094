package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;

/**
 * Optional fields, records that are several events, windows and {@code show}, as clients meet them.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RecordsAndWindowsTest {
  private static final String RULES =
      """
      event pay(id: key, country: optional text)
      rule countries per id {
        state s { on pay if has(country) fail f"in {country}"  on pay fail "nowhere" }
      }

      event credit from "entry"(amount: int) if amount > 0
      event large from "entry"(amount: int) if abs(amount) > 100
      rule credits per all {
        window total = sum(credit.amount) in any 1h
        state s { on credit if amount == 1 fail f"{total}" }
      }
      rule larges per all { expect large at most 5 times }

      event order(id: key, shop: text) event ship(id: key)
      rule ships per id { show shop expect order followed by ship within 200ms }
      """;

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final ClusterClient client = new ClusterClient(List.of(endpoint), null);
  private final Described api = new Described(endpoint);

  RecordsAndWindowsTest() throws IOException {
    client.applyRules(Map.of("all.rules", RULES), true, false);
  }

  @AfterAll
  void stop() {
    scratch.close();
  }

  @Test
  void anOptionalFieldMayBeSetUnsetAlwaysSentOrNeverDeclared() {
    EventType without = EventType.named("pay").key("id");
    EventType always = without.text("country");
    EventType optional = always.optional("country");
    try (Emitter old = connect("old", without);
        Emitter strict = connect("strict", always);
        Emitter lax = connect("lax", optional)) {
      assertThat(
              List.of(
                  old.event(without).set("id", "a").emit(),
                  strict.event(always).set("id", "b").set("country", "FR").emit(),
                  lax.event(optional).set("id", "c").set("country", "").emit(),
                  lax.event(optional).set("id", "d").emit()))
          .containsOnly(EmitStatus.BUFFERED);
    }

    assertThat(eventually(() -> verdicts(client, "countries"), all -> all.size() >= 4))
        .extracting(one -> one.at("/binding/id").asString() + " " + one.path("message").asString())
        .containsExactlyInAnyOrder("a nowhere", "b in FR", "c in ", "d nowhere");
  }

  @Test
  void aNumberedPostCountsRecordsHoweverManyEventsTheyAre() {
    String first = entry(200) + entry(-5) + entry(-300);

    assertThat(post(0, first).path("next_sequence").asLong()).isEqualTo(3);
    JsonNode longer = post(0, first + entry(400));
    assertThat(longer.path("next_sequence").asLong()).isEqualTo(4);
    assertThat(longer.path("repeated").asLong()).isEqualTo(3);
    assertThat(post(3, entry(400) + entry(1)).path("next_sequence").asLong()).isEqualTo(5);

    assertThat(eventually(() -> verdicts(client, "credits"), all -> !all.isEmpty()))
        .extracting(one -> one.path("verdict").asString() + " " + one.path("message").asString())
        .containsExactly("violation 601");
    eventually(
        () -> api.get("/v1/instances?rule=larges").json().at("/instances/0/variables/_count"),
        count -> count.asString("").equals("3"));
  }

  @Test
  void aStoredTimeoutHasTheShownFields() {
    EventType order = EventType.named("order").key("id").text("shop");
    try (Emitter emitter = connect("shop", order)) {
      emitter.event(order).set("id", "o1").set("shop", "Corner").emit();
      emitter.event(order).set("id", "o2").set("shop", "Mall").emit();
    }

    assertThat(eventually(() -> verdicts(client, "ships"), all -> all.size() >= 2))
        .extracting(one -> one.at("/evidence/1/variables/shop").asString())
        .containsExactlyInAnyOrder("Corner", "Mall");
  }

  private Emitter connect(String source, EventType type) {
    return Emitter.builder(source).cluster(endpoint).declare(type).connect();
  }

  private static String entry(int amount) {
    return "{\"event\":\"entry\",\"amount\":" + amount + "}\n";
  }

  private JsonNode post(int sequence, String lines) {
    Described.Reply reply =
        api.post(
            "/v1/events?source=books&on_arrival=true&incarnation=1&sequence=" + sequence, lines);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.json();
  }
}
