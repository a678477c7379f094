package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static io.slicewatch.cli.Processes.verdicts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Teams apply, edit and remove rule files on one cluster of processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class ChangingRulesTest {
  private static final String PAYMENTS =
      "event charge(order: key) rule once per order { expect charge at most once in any 1d }";

  /** Uses an event that only the other file declares. */
  private static final String SHOP =
      "event ship(order: key) rule paid per order { expect ship only after charge within 1d }";

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final ClusterClient client = new ClusterClient(List.of(endpoint), null);
  private final Described api = new Described(endpoint);

  ChangingRulesTest() throws IOException {}

  @BeforeEach
  void removeEveryFile() {
    assertThat(api.call("PUT", "/v1/rules", "{\"files\":{},\"prune\":true}").status())
        .isEqualTo(200);
  }

  @AfterAll
  void stopCluster() {
    scratch.close();
  }

  @Test
  void eachTeamsFileStaysUntilItIsRemovedOrPruned() throws IOException {
    rules("apply", write("payments/payments.rules", PAYMENTS)).outIfOk();
    String added = rules("apply", write("shop/shop.rules", SHOP)).outIfOk();
    String again = rules("apply", write("elsewhere/shop.rules", "# moved\n" + SHOP)).outIfOk();

    assertThat(added).containsPattern("unchanged +once").containsPattern("added +paid");
    assertThat(again).containsPattern("unchanged +paid").doesNotContain("removed");
    assertThat(fileNames()).containsExactly("payments.rules", "shop.rules");

    Processes.Ended needed = rules("remove", "payments.rules");
    Processes.Ended renamed = rules("apply", write("store.rules", SHOP));
    Processes.Ended unknown = rules("remove", "nothing.rules");
    Processes.Ended blank = rules("apply", write("shop.rules", "# nothing"), "--prune");

    assertThat(List.of(needed, renamed, unknown, blank)).allMatch(ended -> ended.status() == 2);
    assertThat(needed.err()).contains("unknown event 'charge'");
    assertThat(renamed.err()).contains("already defined", "also has shop.rules", "--prune");
    assertThat(unknown.err()).contains("no rule file 'nothing.rules'");
    assertThat(blank.err()).contains("has no rules and no events", "rules remove shop.rules");
    assertThat(fileNames()).containsExactly("payments.rules", "shop.rules");

    assertThat(rules("remove", "shop.rules").outIfOk())
        .containsPattern("removed +paid")
        .contains("The file shop.rules is removed.");
    assertThat(rules("apply", write("pay.rules", PAYMENTS), "--prune").outIfOk())
        .containsPattern("unchanged +once")
        .contains("The file payments.rules is removed.");
    assertThat(fileNames()).containsExactly("pay.rules");
  }

  @Test
  void runningSourcesGoOnWhenFieldsThatNoRuleReadsComeAndGo() {
    String rule = " rule big per k { state s { on pay if n > 9 fail f\"paid {n}\" } }";
    apply("event pay(k: key, n: int, old: text)" + rule);
    EventType pay = EventType.named("pay").key("k").integer("n").text("old");

    try (Emitter emitter = Emitter.builder("till").cluster(endpoint).declare(pay).connect()) {
      emitter.connected().join();
      JsonNode widened =
          apply("event pay(j: key, note: text, n: int, ok: bool, fee: decimal, k: key)" + rule);
      emitter.event(pay).set("k", "emitted").set("n", 10).set("old", "x").emit();
      Described.Reply posted =
          api.post("/v1/events?on_arrival=true", "{\"event\":\"pay\",\"k\":\"posted\",\"n\":11}");

      assertThat(widened.path("source_notes")).isEmpty();
      assertThat(posted.status()).as(posted.body()).isEqualTo(200);
      assertThat(eventually(() -> verdicts(client, "\"big\""), found -> found.size() > 1))
          .extracting(verdict -> verdict.path("message").asString() + verdict.findValue("fields"))
          .containsExactlyInAnyOrder(
              "paid 10{\"n\":\"10\",\"k\":\"emitted\"}", "paid 11{\"n\":\"11\",\"k\":\"posted\"}");

      JsonNode read =
          apply("event pay(k: key, n: int, fee: decimal)" + rule.replace("{n}", "{fee}"));
      emitter.event(pay).set("k", "lacking").set("n", 12).set("old", "x").emit();

      assertThat(read.path("source_notes").toString())
          .contains("Every pay must now have the decimal field fee");
      assertThat(eventually(() -> verdicts(client, "inconclusive"), found -> !found.isEmpty()))
          .allMatch(verdict -> verdict.path("rule").asString().equals("big"));
    }
  }

  @Test
  void filesWithNoRuleCannotBeCheckedTestedOrExplained() throws IOException {
    String trace = write("empty.jsonl", "");
    String tests = write("some.tests", "test \"nothing happens\" { wait 1s }");

    for (String text : List.of("# to do", "event charge(order: key)")) {
      String file = write("none.rules", text);
      assertThat(
              List.of(
                  slicewatch("check", file, "--events", trace),
                  slicewatch("rules", "test", file, tests),
                  slicewatch("rules", "explain", file)))
          .allMatch(ended -> ended.status() == 2 && ended.err().contains("no rules in " + file));
    }
  }

  private JsonNode apply(String text) {
    return client.applyRules(Map.of("pay.rules", text), false, false);
  }

  private Collection<String> fileNames() {
    return api.get("/v1/rules").json().path("files").propertyNames();
  }

  private Processes.Ended rules(String... words) {
    return slicewatch(
        Stream.of(Stream.of("rules"), Stream.of(words), Stream.of("--cluster", endpoint))
            .flatMap(part -> part)
            .toArray(String[]::new));
  }

  private String write(String name, String text) throws IOException {
    Path file = scratch.folder().resolve(name);
    Files.createDirectories(requireNonNull(file.getParent()));
    return Files.writeString(file, text).toString();
  }
}
