package io.slicewatch.traces;

import static io.slicewatch.traces.Repeats.Seen.NO;
import static io.slicewatch.traces.Repeats.Seen.PERHAPS;
import static io.slicewatch.traces.Repeats.Seen.YES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.check.TraceCheck;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debezium's changes, as both {@code kafka} and {@code check} read them. */
class RowChangeTest {
  private static final String EVENTS =
      """
      event made from "t"(id: key from "row.id", op: text) if op == "c"
      event changed from "t"(id: key from "row.id", op: text) if op == "u"
      """;

  private static final String DEADLINE =
      EVENTS + "rule r per id { expect made followed by changed within 1500ms }";

  private final Repeats repeats = new Repeats(10);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'__debezium_unavailable_value'",
        "['__debezium_unavailable_value']",
        "'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=='",
        "{'__debezium_unavailable_value':'__debezium_unavailable_value'}"
      })
  void aValueThatWasLeftOutIsNeverJudged(String placeholder) {
    for (String path : List.of("row.big", "row.big.inner")) {
      String rules =
          "event e from \"t\"(id: key from \"row.id\", big: optional text from \""
              + path
              + "\") rule r per id { state s { on e if not has(big) or big != \"x\" fail \"other\" } }";
      assertThat(check(rules, "event", change("u", 1, "{'id':1,'big':" + placeholder + "}")))
          .isNotEmpty()
          .allMatch(verdict -> verdict.startsWith("inconclusive"));
    }
    assertThat(
            check(
                EVENTS + "rule r per id { state s { on changed fail \"seen\" } }",
                "event",
                change("u", 1, "{'id':1,'big':" + placeholder + "}")))
        .containsExactly("violation");
  }

  @Test
  void itIsTheOldRowsIfThatHasIt() {
    RowChange change =
        parse(change("u", 1, "{'big':'__debezium_unavailable_value'},'before':{'big':'x'}"));

    assertThat(change.toEvent().at("/row/big").asString()).isEqualTo("x");
  }

  @Test
  void aFileCountsARepeatOnce() {
    String rules = EVENTS + "rule r per id { expect made at most once in any 1h }";

    assertThat(check(rules, "event", change("c", 1, "{'id':1}"), change("c", 1, "{'id':1}")))
        .isEmpty();
    assertThat(check(rules, "event", change("c", 1, "{'id':1}"), change("c", 2, "{'id':1}")))
        .containsExactly("violation");
  }

  @Test
  void inAFileASnapshotAfterChangesIsAGap() {
    String rules = EVENTS + "rule r per id { expect made followed by changed within 2s }";
    String last = change("u", 20, "{'id':9}");

    assertThat(check(rules, "event", change("c", 1, "{'id':1}"), change("r", 9, "{'id':2}"), last))
        .containsExactly("inconclusive", "inconclusive");
    assertThat(check(rules, "event", change("r", 0, "{'id':2}"), change("c", 1, "{'id':1}"), last))
        .containsExactly("violation");
  }

  @Test
  void aFileInWholeSecondsIsRefused() {
    String made = timed("mariadb", "c", 0);
    String changed = timed("mariadb", "u", 2000);
    for (List<String> file :
        List.of(
            List.of(made, changed),
            List.of(made, timed("postgresql", "u", 2050)),
            List.of(made, changed, timed("mariadb", "u", 3050)))) {
      assertThatThrownBy(() -> check(DEADLINE, "event", file.toArray(String[]::new)))
          .isInstanceOf(TraceException.class)
          .hasMessageContainingAll("line 1:", "whole seconds", "--time-unit s");
    }
  }

  @Test
  void wholeSecondsAreExactIfAnOptionSaysSo() {
    String[] file = {timed("mariadb", "c", 0), timed("mariadb", "u", 2000)};

    assertThat(check(DEADLINE, options("event", "time", TimeParser.Unit.S), file))
        .containsExactly("violation");
    assertThat(check(DEADLINE, options("event", "row.at", null), file))
        .containsExactly("violation");
    assertThatThrownBy(() -> check(DEADLINE, options("event", "source.ts_ms", null), file))
        .hasMessageContaining("whole seconds");
  }

  @Test
  void aPreciseTimeMayFallOnAWholeSecond() {
    assertThat(
            check(
                DEADLINE,
                "event",
                timed("mysql", "r", 0),
                timed("mysql", "c", 1000),
                timed("mysql", "d", 1000),
                timed("mysql", "u", 3050),
                timed("mysql", "u", 4000)))
        .containsExactly("violation");
    assertThat(
            check(DEADLINE, "event", timed("postgresql", "c", 0), timed("postgresql", "u", 2000)))
        .containsExactly("violation");
  }

  @Test
  void anExportIsNeverReadBackwards() {
    assertThat(
            check(
                EVENTS + "rule r per id { expect changed only after made within 1h }",
                "event",
                change("c", 2, "{'id':2}"),
                change("u", 2, "{'id':2}"),
                change("c", 1, "{'id':1}"),
                change("u", 1, "{'id':1}")))
        .isEmpty();
  }

  @Test
  void aSnapshotsRowIsNoEventWhicheverMemberHasTheType() {
    String rules =
        "event made(id: key from \"row.id\") rule r per id { state s { on made fail \"seen\" } }";

    assertThat(
            check(
                rules,
                "row.type",
                change("r", 1, "{'id':1,'type':'made'}"),
                change("c", 2, "{'id':2,'type':'made'}")))
        .containsExactly("violation");
  }

  @Test
  void changesAtOnePlaceAreToldApartByTheirKeys() {
    assertThat(
            List.of(
                seen("1", "'connector':'mongodb'", "null"),
                seen("2", "'connector':'mongodb'", "null"),
                seen("1", "'connector':'mongodb'", "null")))
        .containsExactly(NO, NO, YES);
  }

  @Test
  void aChangeOfPostgresThatReadsOtherwiseMayBeARepeat() {
    assertThat(
            List.of(
                seen("1", "'connector':'postgresql'", "{'a':null}"),
                seen("1", "'connector':'postgresql'", "{'a':1}")))
        .containsExactly(NO, PERHAPS);
  }

  @Test
  void aChangeIsKnownByItsGtidAfterAFailover() {
    assertThat(
            List.of(
                seen("1", "'gtid':'g','file':'a','pos':1", "{}"),
                seen("1", "'gtid':'g','file':'b','pos':2", "{}"),
                seen("1", "'gtid':'g','file':'b','pos':3", "{}")))
        .containsExactly(NO, YES, PERHAPS);
  }

  @Test
  void aDecimalLosesItsPadding() {
    assertThat(RowChange.exactly(BigInteger.valueOf(12).multiply(BigInteger.TEN.pow(2048)), 2046))
        .hasToString("1200");
  }

  private Repeats.Seen seen(String key, String source, String after) {
    return repeats.add(
        parse("{'op':'u','after':" + after + ",'source':{'ts_ms':1," + source + "}}")
            .identity(key.getBytes(UTF_8)),
        0);
  }

  private static RowChange parse(String json) {
    return new RowChange(ExactJson.MAPPER.readTree(json.replace('\'', '"')));
  }

  private static String change(String op, int second, String after) {
    return "{'op':'%s','after':%s,'source':{'table':'t','ts_ms':%d}}"
        .formatted(op, after, 1_799_056_800_000L + second * 1000L);
  }

  private static String timed(String connector, String op, long ms) {
    return """
    {'op':'%1$s','after':{'id':1,'at':%3$d},\
    'source':{'connector':'%2$s','name':'%2$s','table':'t','ts_ms':%3$d}}\
    """
        .formatted(op, connector, 1_799_056_800_000L + ms);
  }

  private static TraceOptions options(
      String eventColumn, String timeColumn, TimeParser.@Nullable Unit unit) {
    return new TraceOptions(
        eventColumn, timeColumn, null, null, null, unit, null, false, null, null, true);
  }

  private List<String> check(String rules, String eventColumn, String... changes) {
    return check(rules, options(eventColumn, "time", null), changes);
  }

  private List<String> check(String rules, TraceOptions options, String... changes) {
    byte[] file = String.join("\n", changes).replace('\'', '"').getBytes(UTF_8);
    List<String> verdicts = new CopyOnWriteArrayList<>();
    new TraceCheck(
            RuleSet.compile(rules),
            options,
            OptionalLong.empty(),
            new Resources(1, 1 << 20, folder))
        .run(
            new TraceInput(new ByteArrayInputStream(file)),
            verdict -> verdicts.add(verdict.isViolation() ? "violation" : "inconclusive"));
    return verdicts;
  }
}
