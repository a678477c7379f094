package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** JSON events are posted before, during and after a change of their declarations. */
@Timeout(180)
class JsonAcrossChangesTest {
  private static final String END =
      " event end(id: key) rule ended per id { state s { on end fail \"end\" } } ";

  private static final String PAID_FIRST =
      """
      event paid from "%s"(id: key)
      event shipped(id: key)
      rule paid_first per id { expect shipped only after paid within 1h }
      """;

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final ClusterClient client = new ClusterClient(List.of(endpoint), null);
  private final Described api = new Described(endpoint);

  JsonAcrossChangesTest() throws IOException {}

  @AfterEach
  void stopCluster() {
    scratch.close();
  }

  @Test
  void noPostAfterTheEffectiveTimeIsReadByTheRulesBefore() {
    CompletableFuture<JsonNode> applied =
        CompletableFuture.supplyAsync(() -> apply(PAID_FIRST.formatted("order.paid"), true));
    Map<String, Instant> timeByOrder = new LinkedHashMap<>();
    for (boolean isLast = false; !isLast; ) {
      isLast = applied.isDone();
      String order = "o" + timeByOrder.size();
      JsonNode answer = post(line("order.paid", order));
      timeByOrder.put(order, Instant.parse(answer.path("time").asString()));
    }
    Instant effective = Instant.parse(applied.join().path("effective").asString());
    timeByOrder.values().removeIf(time -> time.isBefore(effective));

    timeByOrder.keySet().forEach(order -> post(line("shipped", order)));
    post(line("shipped", "unpaid"));

    assertThat(judged("paid_first", "unpaid")).containsExactly("violation unpaid");
  }

  /** Each post has the old spelling once and the new one twice, so its answer tells which held. */
  @Test
  void anEditOfASpellingTakesEffectAtItsStatedTime() {
    apply(PAID_FIRST.formatted("v0"), true);
    for (int edit = 1; edit <= 4; edit++) {
      String path = edit % 2 == 0 ? "/v1/events" : "/v1/events?on_arrival=true";
      String lines = line("v" + (edit - 1), "a") + line("v" + edit, "b") + line("v" + edit, "c");
      String rules = PAID_FIRST.formatted("v" + edit);
      api.post(path, lines);
      CompletableFuture<JsonNode> applied = CompletableFuture.supplyAsync(() -> apply(rules, true));
      List<JsonNode> answers = new ArrayList<>();
      while (!applied.isDone()) {
        answers.add(api.post(path, lines).json());
      }
      Instant effective = Instant.parse(applied.join().path("effective").asString());

      assertThat(answers)
          .filteredOn(answer -> answer.has("time"))
          .filteredOn(answer -> Instant.parse(answer.path("time").asString()).isBefore(effective))
          .allMatch(answer -> answer.path("ignored").asInt() == 2);
      assertThat(api.post(path, lines).json().path("ignored").asInt()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"order.paid", "OrderPaid", "paid"})
  void aNewRuleHasAPastHoweverItsEventsAreSpeltAndHoweverManyOthersCame(String spelling) {
    int others = spelling.equals("paid") ? 70 : 0;
    post(
        IntStream.range(0, others).mapToObj(i -> line("job" + i, "j")).collect(Collectors.joining())
            + line(spelling, "early"));

    apply(PAID_FIRST.formatted(spelling), false);
    post(line("shipped", "early"));

    assertThat(judged("paid_first", "early")).containsExactly("inconclusive early");
  }

  @Test
  void aNewRuleHasNoPastIfOnlyOtherSpellingsCame() {
    post(line("order.placed", "early"));

    apply(PAID_FIRST.formatted("order.paid"), false);
    post(line("shipped", "early"));

    assertThat(judged("paid_first", "early")).containsExactly("violation early");
  }

  @Test
  void oldInstancesStillGetTheEventsAndFieldsThatTheNewFilesLack() {
    apply(
        """
        event hold(id: key) event release(id: key) event audit(id: key, n: int, fee: int, unread: text)
        rule r per id {
          state start { on hold -> open }
          state open { on release -> done
                       on audit if n + fee > 2 fail "open" -> done }
        }
        """,
        true);
    post(line("hold", "released") + line("hold", "kept"));

    apply(
        """
        event hold(id: key) event audit(id: key, fee: decimal)
        rule r per id { state start { on hold -> open } state open { on audit if fee > 9 -> done } }
        """,
        true);
    String audit = "{\"event\":\"audit\",\"id\":\"%s\",\"n\":2,\"fee\":1}\n";
    post(line("release", "released") + audit.formatted("released") + audit.formatted("kept"));

    assertThat(judged("r", "kept")).containsExactly("violation kept");
  }

  @Test
  void anEventThatIsRenamedUnderItsSpellingIsNoViolationOfTheOldText() {
    String rules =
        """
        event hold(id: key) event NAME from "release"(id: key) event audit(id: key)
        rule r per id {
          state start { on hold -> open }
          state open { on NAME -> done
                       on audit fail "open" -> done }
        }
        """;
    apply(rules.replace("NAME", "release"), true);
    post(line("hold", "released") + line("hold", "refused") + line("hold", "kept"));
    apply(rules.replace("NAME", "let_go"), true);
    post(line("hold", "under-the-second-name"));

    apply(rules.replace("NAME", "set_free"), true);
    post(line("release", "released"));
    String wrong = line("release", "refused") + "{\"event\":\"other\"";
    assertThat(api.post("/v1/events?on_arrival=true", wrong).status()).isEqualTo(400);
    post(line("audit", "released") + line("audit", "refused") + line("audit", "kept"));

    assertThat(judged("r", "kept"))
        .filteredOn(verdict -> verdict.startsWith("violation"))
        .containsExactly("violation kept");
  }

  @Test
  void aLineThatCannotBeReadCountsOnceHoweverOftenItsTypeHasChanged() {
    String rules = "event hold(id: key%s) rule r per id { expect hold at most once in any 1h }";
    apply(rules.formatted(""), true);
    apply(rules.formatted(", note: text"), true);

    api.post("/v1/events?on_arrival=true", "{\"event\":\"hold\",\"id\":null}\n".repeat(1200));

    assertThat(eventually(() -> verdicts(client, "lost_events"), found -> !found.isEmpty()))
        .allMatch(verdict -> verdict.path("lost_events").asInt() == 1200);
  }

  @Test
  void aSourceThatNamesARemovedTypeGoesOn() {
    apply(PAID_FIRST.formatted("paid"), true);
    apply("", true);

    String path = "/v1/events?source=s&incarnation=a&sequence=0&close=true&types=end,";

    assertThat(api.post(path + "paid", "").status()).isEqualTo(200);
    assertThat(api.post(path + "piad", "").status()).isEqualTo(400);
  }

  private JsonNode apply(String rules, boolean fresh) {
    return client.applyRules(Map.of("all.rules", rules + END), fresh, false);
  }

  private JsonNode post(String lines) {
    Described.Reply reply = api.post("/v1/events?on_arrival=true", lines);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.json();
  }

  /** The rule's verdicts that have a key, once this key has one and later events are judged. */
  private List<String> judged(String rule, String key) {
    eventually(() -> verdicts(client, "\"id\":\"" + key + "\""), found -> !found.isEmpty());
    post(IntStream.range(0, 50).mapToObj(i -> line("end", "e" + i)).collect(Collectors.joining()));
    eventually(() -> verdicts(client, "\"rule\":\"ended\""), found -> found.size() >= 50);
    return verdicts(client, "\"rule\":\"" + rule + "\"").stream()
        .filter(verdict -> verdict.path("binding").has("id"))
        .map(Processes::kindAndKey)
        .distinct()
        .toList();
  }

  private static String line(String event, String id) {
    return "{\"event\":\"%s\",\"id\":\"%s\"}\n".formatted(event, id);
  }
}
