package io.slicewatch.simulator.shard;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits after which some events could not be judged rightly, and the ways round them. */
class RefusedEditsTest {
  private static final String APPLIED = "applied";
  private static final String PAY = "event pay(id: key, n: int) ";

  private final SimulatedWorld world = new SimulatedWorld(1);

  @AfterEach
  void stop() {
    world.shutDown();
  }

  @ParameterizedTest
  @CsvSource({
    "2 times in any 5s, 5 times in any 1m, true",
    "2 times in any 5s, 5 times, true",
    "300 times in any 5s, 900 times in any 1m, true",
    "2 times in any 5s, 5 times in any 5s, false",
    "2 times in any 5s, 2 times in any 1m, false",
    "5 times in any 5s, 2 times in any 1m, false",
    "2 times in any 1m, 5 times in any 5s, false",
    "300 times in any 5s, 300 times in any 1m, false"
  })
  void aHigherLimitInALongerWindow(String before, String after, boolean isRefused) {
    String rule = PAY + "rule r per id { expect pay at most %s }";
    Operator operator = found(Release.highestLevel(), rule.formatted(before));

    assertThat(apply(operator, rule.formatted(after), false))
        .contains(isRefused ? "the old text has forgotten" : APPLIED);
    assertThat(apply(operator, rule.formatted(after), true)).isEqualTo(APPLIED);
  }

  @ParameterizedTest
  @CsvSource({
    "within 1h, within 2h, false",
    "size > 0, size > 0 and size < 9, false",
    "size > 0, size > most, true",
    "most > 0, most > 1, true",
    "by session, by other, true"
  })
  void aLookUpThatNeedsWhatTheOldTextHasNotKept(String part, String edited, boolean isRefused) {
    String rules =
        """
        event open(session: key, other: key, user: key, most: int) if most > 0
        event use(session: key, other: key, size: int) with user, most from last open by session within 1h
        rule r per user { state s { on use if size > 0 -> t } state t { after 1s fail "x" -> done } }
        """;
    Operator operator = found(Release.highestLevel(), rules);

    assertThat(apply(operator, rules.replace(part, edited), false))
        .contains(isRefused ? "the old text has not kept" : APPLIED);
    assertThat(apply(operator, rules.replace(part, edited), true)).isEqualTo(APPLIED);
  }

  @Test
  void alsoIfItGivesTheRuleAnotherKey() {
    String rules =
        """
        event open(session: key, user: key, most: int)
        event use(session: key) with %s from last open by session within 1h
        rule r per %s { state s { on use if most > 0 fail "x" } }
        """;
    Operator operator = found(Release.highestLevel(), rules.formatted("most", "session"));

    assertThat(apply(operator, rules.formatted("user, most", "user, session"), false))
        .contains("the old text has not kept");
  }

  @Test
  void butNotOneThatOnlyAStillOlderTextLacks() {
    String rules =
        """
        event open(session: key, most: int)
        event use(session: key, size: int) %s
        rule r per session { state s { on use if size > %s -> t } state t { after 7d fail "x" -> done } }
        """;
    String lookup = "with most from last open by session within 1h";
    Operator operator = found(Release.highestLevel(), rules.formatted("", "0"));
    assertThat(apply(operator, rules.formatted(lookup, "most"), true)).isEqualTo(APPLIED);

    assertThat(apply(operator, rules.formatted(lookup, "most and size > 1"), false))
        .isEqualTo(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        var n2: int = 0
        state start { on pay set n2 = 1 -> counting }
        state counting { on pay if n2 >= %d fail "x" -> quiet  on pay set n2 = n2 + 1  after %s -> done }
        state quiet { after 1h -> done }
        """,
        """
        window hour = count(pay) in any 1h
        window burst = count(pay) in any %2$s
        state start { on pay if burst > %1$d or hour > 100 fail "x" }
        """
      })
  void alsoBesideATimerOrAWindowThatIsLongerStill(String body) {
    String rule = PAY + "rule r per id { " + body + " }";
    Operator operator = found(Release.highestLevel(), rule.formatted(2, "2s"));

    assertThat(apply(operator, rule.formatted(4, "1m"), false))
        .contains("the old text has forgotten");
  }

  @Test
  void aRenameBelowLevelTwoThatWouldRequireAnAddedField() {
    Operator operator = found(1, "event pay(id: key)");
    assertThat(apply(operator, PAY, false)).isEqualTo(APPLIED);

    assertThat(apply(operator, "event paid from \"pay\"(id: key, n: int)", true))
        .contains("refuse those that lack n");
    assertThat(apply(operator, "event paid from \"pay\"(id: key, n: optional int)", false))
        .isEqualTo(APPLIED);
  }

  @Test
  void undoingARenameThatDroppedAField() {
    Operator operator = found(Release.highestLevel(), PAY);
    assertThat(apply(operator, "event paid from \"pay\"(id: key)", false)).isEqualTo(APPLIED);

    assertThat(apply(operator, PAY, true)).contains("refuse those that lack n");
    assertThat(apply(operator, "event pay(id: key, n: optional int)", false)).isEqualTo(APPLIED);
  }

  @Test
  void butNotOneThatDroppedNone() {
    Operator operator = found(Release.highestLevel(), PAY);

    assertThat(apply(operator, "event paid from \"pay\"(id: key, n: int)", false))
        .isEqualTo(APPLIED);
    assertThat(apply(operator, PAY, false)).isEqualTo(APPLIED);
  }

  @ParameterizedTest
  @CsvSource({"/ship/, /v2/ship/, true", "\"by\", \"user\", true", "/pay/, /v2/pay/, false"})
  void movingWhatTheFormerNameOfAnEventStillReads(String before, String after, boolean isRefused) {
    String rules =
        """
        event paid from "POST"(id: key from "path" like "/pay/{}")
        event shipped from "POST"(id: key from "path" like "/ship/{}", who: optional text from "by")
        rule r per id { expect paid followed by shipped within 1m }
        """;
    Operator operator = found(Release.highestLevel(), rules);
    String renamed = rules.replace("shipped", "dispatched");
    if (isRefused) {
      assertThat(apply(operator, renamed.replace(before, after), false))
          .contains("a renamed event another");
    }
    assertThat(apply(operator, renamed, false)).isEqualTo(APPLIED);

    assertThat(apply(operator, renamed.replace(before, after), false))
        .contains(isRefused ? "a renamed event another" : APPLIED);
  }

  @Test
  void moreOldAndNewFieldsThanOneEventCanHave() {
    String rule = " rule r per id { expect pay at most once in any 1s }";
    Operator operator = found(Release.highestLevel(), wide("old") + rule);

    assertThat(apply(operator, wide("new") + rule, true)).contains("would have 401 fields");
    assertThat(apply(operator, "event pay(id: key)" + rule, false)).isEqualTo(APPLIED);
    assertThat(apply(operator, wide("new") + rule, false)).isEqualTo(APPLIED);
  }

  @Test
  void addingOrRemovingEach() {
    String items = "event pay each \"items\"(id: key, n: int) ";
    String rule = "rule r per id { expect pay at most once in any 1s } ";
    String other = "event line each \"items\"(id: key) rule s per id { expect line at most once }";
    Operator operator = found(Release.highestLevel(), PAY + rule + other);

    assertThat(apply(operator, items + rule + other, true)).contains("how many pay a record is");
    assertThat(apply(operator, PAY + rule + other.replace(" each \"items\"", ""), true))
        .contains("how many line a record is");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event refund(id: key from \"path\" like \"/refund/{}\")",
        "event debit(id: key from \"legs[0].account\")",
        "event ship(id: key) rule r per id { expect pay followed by ship within 1s, open until ship for 1d }"
      })
  void aFormThatNodesOfLevelTwoCannotCompile(String form) {
    assertThat(apply(found(2, PAY), PAY + form, false)).contains(Release.NEEDS_THIRD_LEVEL);
  }

  @Test
  void aFormThatNodesOfLevelThreeCannotCompile() {
    String form = "event line each \"items\"(id: key)";

    assertThat(apply(found(3, PAY), PAY + form, false)).contains(Release.NEEDS_FOURTH_LEVEL);
  }

  @Test
  void aNameWithABracketThatIsInForceAtLevelTwoBlocksNoOtherEdit() {
    String sold = "event sold(sku: key from \"items[0].sku\") ";
    Operator operator = found(2, sold);

    assertThat(apply(operator, sold + PAY, true)).isEqualTo(APPLIED);
    assertThat(apply(operator, sold.replace("[0]", "[1]") + PAY, true))
        .contains(Release.NEEDS_THIRD_LEVEL);
  }

  private static String wide(String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(i -> prefix + i + ": optional int")
        .collect(joining(", ", "event pay(id: key, ", ")"));
  }

  private Operator found(int level, String rules) {
    var cluster = new SimulatedCluster(world, Shape.PLAIN, Map.of("all", rules), 0, level);
    assertThat(world.runUntil(cluster::isReady, Duration.ofMinutes(1))).isTrue();
    return new Operator(cluster);
  }

  private String apply(Operator operator, String rules, boolean fresh) {
    world.runFor(Duration.ofSeconds(1));
    var request = new OperatorRequest.ApplyRules(Map.of("all", rules), fresh, false);
    return switch (operator.await(request).orElseThrow()) {
      case OperatorReply.Applied _ -> APPLIED;
      case OperatorReply.Refused refused -> refused.message();
      default -> "no answer";
    };
  }
}
