package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.FileHistory;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.teams.Quota;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one team's changes and load can do to another's rules. */
class TeamRulesTest {
  private static final String EVENTS = "event hold(id: key) event capture(id: key)";
  private static final String PAY = "event pay from \"row\"(id: key, amount: int) if amount > 0";
  private static final String SETTLED =
      "rule settled per id { expect hold followed by capture within %s }\n";

  private final ShardRig rig =
      new ShardRig(
          EVENTS + SETTLED.formatted("1h"),
          new Shape(3, 3, 2, 2, 256 << 20, Duration.ofSeconds(30)));

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void anEventHasOneOwnerWhoCannotChangeOthersRules() {
    applied("ledger", PAY);
    applied("cards", "rule large per id { state s { on pay if amount > 9 fail \"large\" } }");

    assertThat(refusal("cards", PAY)).contains("belongs to team ledger");
    assertThat(refusal("cards", EVENTS)).contains("belongs to the operators");
    assertThat(refusal("cards", PAY.replace("pay", "mine"))).contains("spelt alike");
    assertThat(refusal("ledger", PAY.replace("> 0", "> 5")))
        .contains("would change rules of others: cards.large");
    assertThat(refusal("ledger", "event other(id: key)"))
        .contains("do not compile")
        .doesNotContain("--prune");
    assertThat(refusal("ledger", PAY + " rule cards.fake per id { state s { on pay fail \"x\" } }"))
        .contains("write 'rule fake'");
    applied("ledger", PAY.replace("int)", "int, note: optional text)"));
  }

  @Test
  void aTeamIsToldOfThePastOfAnEventThatItsRuleOnlyLooksUp() {
    applied("ledger", "event opened(user: key, login: key)");
    rig.run(2);
    EventSchema opened = RuleSet.compile("event opened(user: key, login: key)").event("opened");
    new Application(rig.cluster, "desk", List.of(opened), 1 << 16, 0)
        .emit("opened", Map.of("user", "ann", "login", "s"));
    rig.run(3);
    String text =
        """
        event used(login: key) with user from last opened by login within 1h
        rule once per user { expect used at most once in any 1h }
        """;

    Message reply = apply("cards", text, false);

    assertThat(((OperatorReply.Applied) reply).rules())
        .filteredOn(OperatorReply.RuleOutcome::pastIsGap)
        .extracting(OperatorReply.RuleOutcome::rule)
        .containsExactly("cards.once");
  }

  @Test
  void oldFilesCanBeHadAndRulesKeepTheirInstancesOnceOnlyEditsAreStored() {
    Application shop = rig.source("shop", "hold", "capture");
    String comment = "#" + "x".repeat(100_000) + "\n";
    Map<Integer, String> texts = new TreeMap<>();
    for (int edit = 0; edit < 6; edit++) {
      String text = comment + SETTLED.formatted("40s") + "# " + Character.toString(0x1F600 + edit);
      texts.put(applied("cards", text).change(), text);
      shop.emit("hold", Map.of("id", "h" + edit));
    }
    assertThat(rig.cluster.map().changes().get(texts.keySet().iterator().next()).ruleFiles())
        .isEmpty();
    rig.cluster.hosts().forEach(Host::kill);
    rig.cluster.hosts().forEach(rig.cluster::boot);
    rig.run(90);

    assertThat(rig.violated("cards.settled", "id")).hasSize(6);
    texts.forEach((change, text) ->
        assertThat(FileHistory.filesAt(rig.cluster.map(), "cards", change))
            .isEqualTo(Map.of("@cards/main.rules", text)));
  }

  @Test
  void aTeamThatHasJustBeenRemovedGetsNoFiles() {
    assertThat(((OperatorReply.Refused) applyAsIs("gone", PAY, true)).message())
        .contains("no team gone");
  }

  @Test
  void ofTwoChangesThatWereDecidedOnTheSameSettingsOneIsOvertaken() {
    applied("ledger", PAY);
    rig.run(1);
    OperatorRequest first = OperatorRequest.SetValue.of("one", "1").basedOn(rig.cluster.map());
    OperatorRequest second = OperatorRequest.SetValue.of("two", "2").basedOn(rig.cluster.map());

    assertThat(rig.operator.await(first)).containsInstanceOf(OperatorReply.Done.class);
    assertThat(rig.operator.await(second)).containsInstanceOf(OperatorReply.Overtaken.class);
    assertThat(rig.operator.await(first))
        .as("sent again")
        .containsInstanceOf(OperatorReply.Done.class);
  }

  @Test
  void aTeamsHistoryMayUseTheRoomThatOthersDoNot() {
    for (int team = 0; team < 30; team++) {
      applied("t" + team, "event e" + team + "(id: key)");
    }
    int large = applied("cards", "event own(id: key) #" + "a".repeat(400_000)).change();
    for (int edit = 0; edit < 4; edit++) {
      applied("cards", "event own(id: key) #" + "b".repeat(100_000) + edit);
    }
    rig.run(2);

    assertThat(FileHistory.filesAt(rig.cluster.map(), "cards", large)).hasSize(1);
  }

  @Test
  void oneTeamsEditsPushOutOnlyItsOwnHistory() {
    int small = applied("ledger", PAY).change();
    applied("ledger", PAY + " # edited");
    List<Integer> large =
        Stream.of("a", "b", "c", "d", "e")
            .map(letter ->
                applied("cards", "event own(id: key) #" + letter.repeat(400_000)).change())
            .toList();
    rig.run(2);

    assertThat(FileHistory.filesAt(rig.cluster.map(), "cards", large.getFirst())).isNull();
    assertThat(FileHistory.filesAt(rig.cluster.map(), "cards", large.get(2))).hasSize(1);
    assertThat(FileHistory.filesAt(rig.cluster.map(), "ledger", small)).containsValue(PAY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"instances=150", "steps=15"})
  void aTeamThatStaysOverItsQuotaLosesOnlyItsDearestRule(String quota) {
    rig.operator.await(OperatorRequest.SetValue.of(TeamSettings.key("cards"), quota));
    rig.operator.await(
        OperatorRequest.SetValue.of(TeamSettings.key("ledger"), "instances=2000 steps=60"));
    applied(
        "cards",
        SETTLED.formatted("1h") + "rule once per id { expect capture at most once in any 1h }");
    applied("ledger", SETTLED.formatted("1h"));
    Application shop = rig.source("shop", "hold", "capture");
    shop.emit("capture", Map.of("id", "twice"));

    rig.play(1000, 50, i -> shop.emit("hold", Map.of("id", "a" + i)));
    assertThat(rig.cluster.map().inForce().suspended()).isEmpty();
    rig.play(800, 40, i -> shop.emit("hold", Map.of("id", "b" + i)));
    shop.emit("capture", Map.of("id", "twice"));
    rig.run(70);

    assertThat(rig.cluster.map().inForce().suspended()).containsOnlyKeys("cards.settled");
    assertThat(rig.inconclusive())
        .extracting(gap -> gap.rule().name())
        .containsOnly("cards.settled");
    assertThat(rig.violated("cards.once", "id")).containsExactly("twice");

    List<String> rule = List.of("cards.settled");
    assertThat(
            rig.operator.await(
                new OperatorRequest.SuspendRules(rule, true, new Author("cards", ""))))
        .containsInstanceOf(OperatorReply.Refused.class);
    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(rule, true)))
        .containsInstanceOf(OperatorReply.Done.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event pay from \"paid\"(id: key, n: int, note: optional text)",
        "event pay(id: key, n: int from \"cents\", note: optional text)",
        "event pay(id: new key, n: int, note: optional text)",
        "event pay(id: key, n: int, note: text)"
      })
  void norCanItChangeWhatAnEventMeansToThem(String edited) {
    applied("ledger", "event pay(id: key, n: int, note: optional text)");
    applied("cards", "rule large per id { state s { on pay if n > 9 fail \"large\" } }");

    assertThat(refusal("ledger", edited)).contains("cards.large uses the event 'pay'");
    applied("cards", "event own(id: key)");
    applied("ledger", edited);
  }

  @Test
  void anEventThatLacksANewFieldIsAGapOnlyForTheTeamThatReadsIt() {
    String ledger =
        "event pay(id: key, n: int%s) rule large per id { state s { on pay if n > 9 fail \"x\" } }";
    applied("ledger", ledger.formatted(""));
    applied("ledger", ledger.formatted(", way: text"));
    assertThat(
            applied("cards", "rule web per id { state s { on pay if way != \"web\" fail \"x\" } }")
                .sourceNotes())
        .singleElement()
        .asString()
        .contains("way", "team cards");
    rig.run(2);

    rig.source("till", List.of(RuleSet.compile(ledger.formatted("")).event("pay")))
        .emit("pay", Map.of("id", "p", "n", 10L));
    rig.run(15);

    assertThat(rig.violated("ledger.large", "id")).containsExactly("p");
    assertThat(rig.violated("cards.web", "id")).isEmpty();
    assertThat(rig.inconclusive()).extracting(gap -> gap.rule().name()).containsOnly("cards.web");
  }

  @Test
  void aTeamCannotTakeAllTheMemoryForRulesOrAllTheEventTypes() {
    String event = "event pay(id: key, shop: key)\n";
    String rule = "rule r%d per id { expect pay at most 100 distinct shop in any 1h }\n";

    assertThat(refusal("cards", event + repeated(rule, 400))).contains("--memory");
    assertThat(refusal("cards", event + repeated(rule, 2)))
        .contains("half of what the others leave");
    applied("cards", event + repeated(rule, 1));
    assertThat(refusal("ledger", repeated("event e%d(id: key)\n", 2100))).contains("event types");
  }

  @Test
  void aTeamCannotUndoAnOperatorsSuspension() {
    List<String> rule = List.of("cards.settled");
    Author cards = new Author("cards", "");
    applied("cards", SETTLED.formatted("1h"));
    rig.operator.await(new OperatorRequest.SuspendRules(rule, false, cards));
    rig.operator.await(new OperatorRequest.SuspendRules(rule, false));

    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(rule, true, cards)))
        .containsInstanceOf(OperatorReply.Refused.class);
    assertThat(applied("cards", SETTLED.formatted("1m")).warnings())
        .contains("warning: cards.settled: it stays suspended");
    assertThat(rig.cluster.map().inForce().suspended()).containsOnlyKeys(rule);
    assertThat(rig.operator.await(new OperatorRequest.SuspendRules(rule, true)))
        .containsInstanceOf(OperatorReply.Done.class);
  }

  @Test
  void aSuspendedRuleThatAnAdjustmentResumesHasAPast() {
    applied("cards", SETTLED.formatted("1h"));
    rig.source("shop", "hold").emit("hold", Map.of("id", "h"));
    rig.run(2);
    rig.operator.await(
        new OperatorRequest.SuspendRules(List.of("cards.settled"), false, new Author("cards", "")));

    assertThat(refusal("cards", SETTLED.formatted("2h"))).contains("leave out --fresh");
    assertThat(((OperatorReply.Applied) apply("cards", SETTLED.formatted("2h"), false)).rules())
        .contains(
            new OperatorReply.RuleOutcome(
                "cards.settled", OperatorReply.RuleOutcome.Kind.CHANGED, true));
  }

  private static String repeated(String pattern, int count) {
    return IntStream.range(0, count).mapToObj(pattern::formatted).collect(Collectors.joining());
  }

  @Test
  void onlyAnOperatorDeclaresWhatIsAlreadySentButATeamMayBringBackItsOwn() {
    applied("cards", "event swipe(id: key)");
    Application service = rig.source("service", "hold", "capture");
    applied("", "event other(id: key)");
    service.emit("hold", Map.of("id", "h"));
    rig.run(2);

    assertThat(refusal("cards", "event hold(card: key)")).contains("already sent 'hold'");

    applied("cards", "event capture(id: key)");
    service.emit("capture", Map.of("id", "h"));
    rig.run(2);
    applied("cards", "event swipe(id: key)");
    assertThat(refusal("ledger", "event capture(id: key)")).contains("already sent 'capture'");
    applied("cards", "event capture(id: key)");
    Map<String, String> byOperator = Map.of("@cards/more.rules", "event hold(id: key)");
    assertThat(rig.operator.await(new OperatorRequest.ApplyRules(byOperator, false, false)))
        .containsInstanceOf(OperatorReply.Applied.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rule wide per id { expect hold at most 257 times in any 1d }",
        "event tick(id: key) with id as who from last hold by id within 1d rule wide per who { expect tick at most once in any 1s }"
      })
  void theKeysOfWindowsAndLookUpsCountAsInstances(String text) {
    rig.operator.await(
        OperatorRequest.SetValue.of(
            TeamSettings.key("cards"),
            new TeamSettings("cards", Map.of(Quota.INSTANCES, 10L)).value()));
    applied("cards", text);
    Application bank = rig.source("bank", "hold");
    for (int key = 0; key < 50; key++) {
      bank.emit("hold", Map.of("id", "h" + key));
    }
    rig.run(80);

    assertThat(rig.cluster.map().inForce().suspended()).containsOnlyKeys("cards.wide");
  }

  @Test
  void anOptionalFieldIsRenamedOnlyInTwoSteps() {
    String renamed = "reason: optional text from \"note\"";
    applied("cards", "event pay(id: key, note: optional text)");

    assertThat(refusal("cards", "event pay(id: key, " + renamed + ")"))
        .contains("would read as absent");
    applied("cards", "event pay(id: key, note: optional text, reason: optional text)");
    applied("cards", "event pay(id: key, " + renamed + ")");
  }

  @Test
  void aNameThatAnOldTextUsesIsNotGivenToSomethingElse() {
    String rule =
        " rule r per id { state start { on %1$s -> open } state open { on %1$s if %2$s < 1 fail \"x\" -> done after 1h -> done } }";
    applied("cards", "event pay(id: key, n: int from \"gross\")" + rule.formatted("pay", "n"));
    String fields = "event pay(id: key, gross: int, %s: int from \"net\")";
    String events = "event card from \"pay\"(id: key, gross: int) event pay from \"bank\"(id: key)";

    assertThat(refusal("cards", events + rule.formatted("card", "gross")))
        .contains("goes by names");
    assertThat(refusal("cards", fields.formatted("n") + rule.formatted("pay", "gross")))
        .contains("goes by names");
    applied("cards", fields.formatted("net") + rule.formatted("pay", "gross"));
  }

  @Test
  void norDoesASecondEditTakeItsRecordsOrGiveItAnotherField() {
    String rule = " rule r per id { expect %1$s followed by %1$s if %2$s within 1h }";
    applied("cards", "event pay(id: key, n: int)" + rule.formatted("pay", "n > 1"));
    String back = "event pay(id: key, n: int from \"net\")" + rule.formatted("pay", "true");
    applied("cards", "event pay(id: key)" + rule.formatted("pay", "true"));
    assertThat(refusal("cards", back)).contains("goes by names");

    String renamed = "event paid from \"pay\"(id: key)" + rule.formatted("paid", "true");
    applied("cards", renamed);
    assertThat(refusal("cards", renamed.replace("pay", "v2"))).contains("goes by names");
  }

  @Test
  void rulesThatWouldTakeLongToAnalyseAreRefused() {
    assertThat(refusal("", EVENTS + chain("huge", 6))).contains("analysing huge");
    assertThat(refusal("cards", chain("a", 1) + chain("b", 2)))
        .contains("analysing team cards's rules");
    applied("cards", chain("a", 1));
  }

  private static String chain(String name, int linesOfAState) {
    return IntStream.range(0, 1000)
        .mapToObj(n ->
            "state s%d { %s }\n"
                .formatted(
                    n,
                    IntStream.range(0, linesOfAState)
                        .mapToObj(line ->
                            "on hold if id == \"%d\" fail \"x\" -> s%d "
                                .formatted(line, (n + 1) % 1000))
                        .collect(Collectors.joining())))
        .collect(Collectors.joining("", " rule " + name + " per id {", "}"));
  }

  private OperatorReply.Applied applied(String team, String text) {
    Message reply = apply(team, text);
    assertThat(reply).isInstanceOf(OperatorReply.Applied.class);
    return (OperatorReply.Applied) reply;
  }

  private String refusal(String team, String text) {
    return ((OperatorReply.Refused) apply(team, text)).message();
  }

  private Message apply(String team, String text) {
    return apply(team, text, true);
  }

  private Message apply(String team, String text, boolean isFresh) {
    if (!team.isEmpty() && TeamSettings.find(rig.cluster.map().settings(), team) == null) {
      rig.operator.await(
          OperatorRequest.SetValue.of(
              TeamSettings.key(team), new TeamSettings(team, Map.of()).value()));
    }
    return applyAsIs(team, text, isFresh);
  }

  private Message applyAsIs(String team, String text, boolean isFresh) {
    Map<String, String> files = Map.of(TeamNames.fileOf(team, "main.rules"), text);
    return rig.operator
        .await(
            new OperatorRequest.ApplyRules(
                files, List.of(), true, isFresh, false, null, new Author(team, "")))
        .orElseThrow();
  }
}
