package io.slicewatch.traces.ruletest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.syntax.RuleFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

class ScriptTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event hold(hold: key, note: text) event capture(hold: key)
          rule settled per hold { expect hold followed by capture within 30s }
          """);

  private static Script script(String steps) {
    return parse("test \"t\" {\n" + steps + "}", RULES).getFirst();
  }

  private static List<Script> parse(String text, RuleSet rules) {
    return ScriptParser.parse(new RuleFile("t", text), rules);
  }

  static List<Path> examples() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../examples"))) {
      return files.filter(file -> file.toString().endsWith(".tests")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("examples")
  void examplesPassAndReachEveryLine(Path tests) throws IOException {
    RuleSet rules =
        RuleSet.compile(Files.readString(Path.of(tests.toString().replace(".tests", ".rules"))));
    Coverage coverage = new Coverage(rules);
    for (Script script : parse(Files.readString(tests), rules)) {
      assertThat(ScriptRunner.differences(script, rules)).as(script.name()).isEmpty();
      coverage.add(script);
    }
    assertThat(coverage.unreached()).isEmpty();
  }

  @Test
  void aVerdictAtTheWrongTimeIsBothMissingAndUnexpected() {
    Script script =
        script(
            """
            hold(hold = "h1")
            wait 29s
            expect violation settled(hold = "h1")
            wait 1m
            """);
    assertThat(ScriptRunner.differences(script, RULES))
        .containsExactly(
            "- expect violation settled(hold = \"h1\")  # 0s to 29s: line 4 expects this, and it did"
                + " not come",
            "+ expect violation settled(hold = \"h1\") \"no capture within 30s of hold\"  # at 30s:"
                + " this came, and nothing expects it");
  }

  @Test
  void anExpectationLeavesTheVerdictOnItsEdgeToTheOneThatNeedsIt() {
    RuleSet rules = RuleSet.compile("event a(k: key) rule r per k { state s { on a fail \"m\" } }");
    String test =
        """
        test "t" {
          wait 1s  a(k = "1")  expect violation r(k = "1")
          wait 1s  a(k = "1")  expect violation r(k = "1") "m"
        }
        """;

    assertThat(ScriptRunner.differences(parse(test, rules).getFirst(), rules)).isEmpty();
  }

  @Test
  void coverageNamesTheLinesThatNoTestTook() {
    Coverage coverage = new Coverage(RULES);
    coverage.add(script("hold(hold = 1) capture(hold = 1) wait 1h"));
    assertThat(coverage.unreached())
        .singleElement()
        .asString()
        .contains("settled, state waiting: after 30s");
  }

  @Test
  void mistakesInEveryTestAreShownAtOnce() {
    String text =
        """
        test "a" { hodl(hold = "h") }
        test "b" { hold(note = "n") }
        test "c" { hold(hold = "h", note = 5) }
        test "d" { expect violation settled(account = "a") }
        """;
    assertThatThrownBy(() -> parse(text, RULES))
        .hasMessageContainingAll(
            "did you mean 'hold'?", "uses field 'hold'", "'note' is text", "not a parameter");
  }

  @Test
  void anExportedAlertIsATestThatPasses() {
    Script script = script("hold(hold = \"a \\\"b\\\"\", note = \"n\") wait 1m");
    List<Verdict> verdicts = new ArrayList<>();
    ScriptRunner.run(script, RULES, script.events(), verdicts::add);

    String test = AlertExport.toTest(JsonMapper.shared().readTree(verdicts.get(0).toJson()), RULES);

    assertThat(test).contains("wait 30s", "expect violation settled(hold = \"a \\\"b\\\"\")");
    assertThat(ScriptRunner.differences(parse(test, RULES).getFirst(), RULES)).isEmpty();
  }
}
