package io.slicewatch.traces;

import static io.slicewatch.traces.Assumption.EXACT_TIMES;
import static io.slicewatch.traces.Assumption.NO_CASCADES;
import static io.slicewatch.traces.Assumption.NO_XA;
import static io.slicewatch.traces.Assumption.NO_ZERO_DATES;
import static io.slicewatch.traces.Assumption.QUICK_COMMITS;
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
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    assertThat(change.toEvent(Set.of()).at("/row/big").asString()).isEqualTo("x");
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
  void inAFileEqualRowsOfOneCopyAreDoubtedUnlessTablesHaveKeys() {
    String rules = EVENTS + "rule r per id { expect made at most once in any 1h }";
    String row = timed("postgresql", null, "c", 0);

    assertThat(check(rules, "event", row, row)).isNotEmpty().containsOnly("inconclusive");
    assertThat(check(rules, options("event", "time", Assumption.PRIMARY_KEYS), row, row)).isEmpty();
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mysql   | g | no-xa,no-cascades,exact-times,no-zero-dates
          mysql   |   | no-xa,no-cascades,quick-commits,exact-times,no-zero-dates
          mariadb | g | no-xa,no-cascades,quick-commits,exact-times,no-zero-dates
          oracle  |   | quick-commits,exact-times
          mongodb |   | exact-times
          """)
  void whatALogCannotShowMustBeStatedWhateverTheTimesLookLike(
      String database, @Nullable String gtid, String needed) {
    for (int fraction : new int[] {0, 50}) {
      String[] file = {timed(database, gtid, "c", fraction), timed(database, gtid, "u", 2000)};
      Assumption[] stated =
          Stream.of(Assumption.values())
              .filter(each -> needed.contains(each.toString()))
              .toArray(Assumption[]::new);

      assertThatThrownBy(() -> check(DEADLINE, "event", file))
          .isInstanceOf(TraceException.class)
          .hasMessageContainingAll("line 1:", "--assume " + needed + ".");
      assertThat(check(DEADLINE, options("event", "time", stated), file))
          .containsExactly("violation");
    }
  }

  @Test
  void onlyTheDatabasesOwnTimesNeedAStatement() {
    String[] file = {timed("mariadb", "g", "c", 0), timed("mariadb", "g", "u", 2000)};

    assertThat(check(DEADLINE, options("event", "row.at", NO_XA, NO_CASCADES, NO_ZERO_DATES), file))
        .containsExactly("violation");
    assertThatThrownBy(() ->
            check(
                DEADLINE,
                options("event", "source.ts_ms", NO_XA, NO_CASCADES, NO_ZERO_DATES),
                file))
        .hasMessageContaining("--assume quick-commits,exact-times.");
  }

  @Test
  void aGtidWithWholeSecondsHasNoTimeOfCommit() {
    RowChange change = parse(timed("mysql", "g", "c", 0));

    assertThat(
            RequiredAssumptions.refusalOf(
                change, options("event", "time", NO_XA, NO_CASCADES, NO_ZERO_DATES), true))
        .hasValueSatisfying(why -> assertThat(why).contains("--assume quick-commits."));
    assertThat(
            RequiredAssumptions.refusalOf(
                change,
                options("event", "time", NO_XA, NO_CASCADES, NO_ZERO_DATES, QUICK_COMMITS),
                true))
        .isEmpty();
  }

  @Test
  void aPreciseTimeMayFallOnAWholeSecond() {
    assertThat(
            check(
                DEADLINE,
                options("event", "time", NO_XA, NO_CASCADES, NO_ZERO_DATES, EXACT_TIMES),
                timed("mysql", null, "r", 0),
                timed("mysql", "g1", "c", 1000),
                timed("mysql", "g2", "u", 3000)))
        .containsExactly("violation");
    assertThat(
            check(
                DEADLINE,
                "event",
                timed("postgresql", null, "c", 0),
                timed("postgresql", null, "u", 2000)))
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          postgresql | BPCHAR  | 'AB12  '            | 'AB12'
          postgresql | BPCHAR  | ' A\\t '            | ' A\\t'
          postgresql | VARCHAR | 'AB12  '            | 'AB12  '
          postgresql | TEXT    | 'AB12  '            | 'AB12  '
          postgresql | CODE    | 'AB12  '            | ['@unknown']
          postgresql | ``      | 'AB12  '            | ['@unknown']
          postgresql | ``      | 'AB12'              | 'AB12'
          mysql      | ``      | 'AB12  '            | 'AB12  '
          postgresql | NUMERIC | '1000.00'           | 1000
          postgresql | NUMERIC | '-12.50'            | -12.5
          postgresql | NUMERIC | 'NAN'               | ['@unknown']
          postgresql | NUMERIC | 'POSITIVE_INFINITY' | ['@unknown']
          postgresql | NUMERIC | null                | null
          postgresql | TEXT    | '1000.00'           | '1000.00'
          postgresql | VARCODE | 'AB12  '            | ['@unknown']
          postgresql | MONEY   | '1000.00'           | 1000
          mysql      | DECIMAL UNSIGNED          | '1000.00' | 1000
          mysql      | DECIMAL UNSIGNED ZEROFILL | '1000.00' | 1000
          """)
  void valuesThatTheDatabaseTakesForEqualReadAlike(
      String database, String sqlName, String sent, String read) {
    String column = "'parameters':{'" + ColumnType.SQL_NAME + "':'" + sqlName + "'}";

    assertThat(valueOf(database, column, sent)).isEqualTo(read);
  }

  /** The lengths and scales are those that Debezium 3.7 gives a domain over each type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          numeric(9,2)  | 9          | 2 | '1000.00' | 1000
          numeric(9,2)  | 9          | 2 | 'NAN'     | ['@unknown']
          numeric       | 131089     | 0 | '12.50'   | 12.5
          numeric(9)    | 9          | 0 | '1000'    | '1000'
          numeric(9)    | 9          | 0 | 'NAN'     | ['@unknown']
          text or money | 2147483647 | 0 | '1000.00' | ['@unknown']
          text          | 2147483647 | 0 | '007.10'  | '007.10'
          text          | 2147483647 | 0 | '1.5'     | '1.5'
          """)
  void aDomainsNumberHasOneSpellingOrIsUnknown(
      String base, int length, int scale, String sent, String read) {
    String column =
        "'parameters':{'%1$s.type':'BILL','%1$s.length':'%2$d','%1$s.scale':'%3$d'}"
            .formatted("__debezium.source.column", length, scale);

    assertThat(valueOf("postgresql", column, sent)).as(base).isEqualTo(read);
    assertThat(valueOf("postgresql", column + ",'name':'io.debezium.data.Enum'", sent))
        .isEqualTo(sent);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DATE      | null                   | true
          DATETIME  | 0                      | true
          TIMESTAMP | '1970-01-01T00:00:00Z' | true
          ``        | null                   | true
          ``        | 0                      | true
          DATETIME  | 1                      | false
          TIMESTAMP | '1970-01-01T00:00:01Z' | false
          INT       | 0                      | false
          VARCHAR   | null                   | false
          """)
  void whatMayStandForAZeroDateIsUnknown(String sqlName, String sent, boolean isUnknown) {
    String column = "'parameters':{'" + ColumnType.SQL_NAME + "':'" + sqlName + "'}";

    assertThat(valueOf("mysql", column, sent)).isEqualTo(isUnknown ? "['@unknown']" : sent);
    assertThat(valueOf("mysql", column, sent, Assumption.NO_ZERO_DATES)).isEqualTo(sent);
    assertThat(valueOf("postgresql", column, sent)).isEqualTo(sent);
  }

  @Test
  void soIsADatesDefaultAndAYearOfZeroIsZero() {
    String date = "'default':18262,'parameters':{'" + ColumnType.SQL_NAME + "':'DATE'}";
    String year =
        "'name':'io.debezium.time.Year','parameters':{'" + ColumnType.SQL_NAME + "':'YEAR'}";

    assertThat(valueOf("mysql", date, "18262")).isEqualTo("['@unknown']");
    assertThat(valueOf("mysql", date, "18263")).isEqualTo("18263");
    assertThat(valueOf("mysql", date, "18262", Assumption.NO_ZERO_DATES)).isEqualTo("18262");
    assertThat(valueOf("postgresql", date, "18262")).isEqualTo("18262");
    assertThat(valueOf("mysql", year, "1900")).isEqualTo("0");
    assertThat(valueOf("mysql", year, "1901")).isEqualTo("1901");
  }

  /** The escape in a name sends a line to the general reader of JSON. */
  @ParameterizedTest
  @CsvSource({"row.v,x", "after.v,x", "row.v.inner,x", "row.v,x\\t"})
  void aColumnThatWasNotSentIsNotAbsent(String path, String otherMember) {
    String rules = failsWithout(path);
    String lacking = change("c", 1, "{'id':1},'" + otherMember + "':1");

    assertThat(check(rules, "event", lacking)).isNotEmpty().containsOnly("inconclusive");
    assertThat(check(rules, options("event", "time", Assumption.ALL_COLUMNS), lacking))
        .containsExactly("violation");
    assertThat(check(rules, "event", change("c", 1, "{'id':1,'v':null}")))
        .containsExactly("violation");
  }

  @Test
  void whatARowShowsToBeAbsentStillIs() {
    assertThat(check(failsWithout("row.v.inner"), "event", change("c", 1, "{'id':1,'v':'{}'}")))
        .containsExactly("violation");
    assertThat(check(failsWithout("before.v"), "event", change("c", 1, "{'id':1},'before':null")))
        .containsExactly("violation");
    assertThat(check(failsWithout("after.v"), "event", change("d", 1, "null,'before':{'id':1}")))
        .containsExactly("violation");
  }

  @Test
  void aMigrationHarmsNoEventThatDeclaresOtherColumns() {
    String earlier = change("c", 1, "{'id':1,'v':null,'dropped':1}");
    String later = change("c", 2, "{'id':2,'v':null,'added':1}");

    assertThat(check(failsWithout("row.v"), "event", earlier, later))
        .containsExactly("violation", "violation");
  }

  @Test
  void anOldRowThatWasNotLoggedIsNotAbsent() {
    assertThat(check(failsWithout("before.v"), "event", change("u", 1, "{'id':1},'before':null")))
        .isNotEmpty()
        .containsOnly("inconclusive");
  }

  /** What Debezium writes for a column that Postgres did not log: null, a zero, or its default. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          null   | null                                   | false
          null   | 0                                      | false
          null   | ''                                     | false
          null   | false                                  | false
          null   | '0.00'                                 | false
          null   | '1970-01-01T00:00:00.000000Z'          | false
          null   | '00000000-0000-0000-0000-000000000000' | false
          null   | []                                     | false
          'open' | 'open'                                 | false
          null   | 'open'                                 | true
          null   | true                                   | true
          0      | 10                                     | true
          """)
  void whatMayStandInForADeletedRowsValueIsUnknown(String byDefault, String sent, boolean isReal) {
    String delete =
        """
        {'schema':{'fields':[{'field':'after','fields':[{'field':'v','default':%s,\
        'parameters':{'__debezium.source.column.type':'TEXT'}}]}]},\
        'payload':{'op':'d','before':{'v':%s},'source':{'connector':'postgresql','ts_ms':1}}}\
        """
            .formatted(byDefault, sent);

    assertThat(rowValue(delete)).isEqualTo(isReal ? sent : "['@unknown']");
    assertThat(rowValue(delete, Assumption.FULL_IDENTITY)).isEqualTo(sent);
    assertThat(rowValue(delete.replace("postgresql", "mysql"))).isEqualTo(sent);

    // An update of a column of an identity index has such an old row too.
    RowChange update = parse(delete.replace("'op':'d'", "'op':'u','after':{'v':" + sent + "}"));
    String value = sent.replace('\'', '"');
    assertThat(update.toEvent(Set.of()).at("/before/v"))
        .hasToString(isReal ? value : "[\"@unknown\"]");
    assertThat(update.toEvent(Set.of()).at("/after/v")).hasToString(value);
    assertThat(update.toEvent(Set.of(Assumption.FULL_IDENTITY)).at("/before/v")).hasToString(value);
  }

  @Test
  void aFileWithNeitherSchemasNorKeysCannotShowWhatADeleteHeld() {
    String rules = failsWithout("row.v");
    String delete = timed("postgresql", null, "d", 0).replace("'after':{", "'before':{'v':null,");

    assertThatThrownBy(() -> check(rules, "event", delete))
        .hasMessageContainingAll("line 1:", "--assume full-identity");
    assertThat(check(rules, options("event", "time", Assumption.FULL_IDENTITY), delete))
        .containsExactly("violation");
  }

  /** A zero date comes as its column's default, and only a type shows which columns are dates. */
  @Test
  void withoutTypesMySqlNeedsTheWordThatNoDateIsZero() {
    String bare = timed("mysql", "a:1", "c", 0);
    String typed =
        """
        {'schema':{'fields':[{'field':'after','fields':[{'field':'id',\
        'parameters':{'__debezium.source.column.type':'INT'}}]}]},'payload':%s}\
        """
            .formatted(bare);
    TraceOptions options = options("event", "at", Assumption.NO_XA, Assumption.NO_CASCADES);

    assertThat(RequiredAssumptions.refusalOf(parse(typed), options, false)).isEmpty();
    for (String change : List.of(bare, typed.replace("__debezium", "other"))) {
      assertThat(RequiredAssumptions.refusalOf(parse(change), options, false))
          .hasValueSatisfying(why -> assertThat(why).contains("--assume no-zero-dates"));
    }
  }

  @Test
  void withoutTypesANumberWithTwoSpellingsIsNoKey() {
    String insert = timed("postgresql", null, "c", 0).replace("'id':1", "'id':1,'v':'7.0'");
    String asKey =
        "event e from \"t\"(v: key from \"row.v\") rule r per v { state s { on e fail \"x\" } }";
    String asNumber =
        """
        event e from "t"(id: key from "row.id", v: decimal from "row.v")
        rule r per id { state s { on e if v == 7 fail "x" } }\
        """;

    assertThatThrownBy(() -> check(asKey, "event", insert))
        .hasMessageContaining("--assume no-numeric-text");
    assertThat(check(asKey, options("event", "time", Assumption.NO_NUMERIC_TEXT), insert))
        .containsExactly("violation");
    assertThat(check(asNumber, "event", insert)).containsExactly("violation");
  }

  private static String failsWithout(String path) {
    return """
    event e from "t"(id: key from "row.id", v: optional text from "%s")
    rule r per id { state s { on e if not has(v) fail "no value" } }\
    """
        .formatted(path);
  }

  @Test
  void spacesAreTextIfNoColumnIsPadded() {
    assertThat(valueOf("postgresql", "'type':'string'", "'a '", Assumption.NO_PADDING))
        .isEqualTo("'a '");
  }

  @Test
  void aNullThatMayStandForNanIsNotAbsent() {
    String binary = "'name':'org.apache.kafka.connect.data.Decimal'";

    assertThat(valueOf("postgresql", binary, "null")).isEqualTo("['@unknown']");
    assertThat(valueOf("mysql", binary, "null")).isEqualTo("null");
  }

  @Test
  void aDecimalLosesItsPadding() {
    assertThat(RowChange.exactly(BigInteger.valueOf(12).multiply(BigInteger.TEN.pow(2048)), 2046))
        .hasToString("1200");
  }

  private static String valueOf(
      String database, String columnSchema, String value, Assumption... assumed) {
    String change =
        """
        {'schema':{'fields':[{'field':'after','fields':[{'field':'v',%s}]}]},\
        'payload':{'op':'c','after':{'v':%s},'source':{'connector':'%s','ts_ms':1}}}\
        """
            .formatted(columnSchema, value, database);
    return rowValue(change, assumed);
  }

  private static String rowValue(String change, Assumption... assumed) {
    return parse(change).toEvent(Set.of(assumed)).at("/row/v").toString().replace('"', '\'');
  }

  private static RowChange parse(String json) {
    return new RowChange(ExactJson.MAPPER.readTree(json.replace('\'', '"')));
  }

  private static String change(String op, int second, String after) {
    return "{'op':'%s','after':%s,'source':{'table':'t','ts_ms':%d}}"
        .formatted(op, after, 1_799_056_800_000L + second * 1000L);
  }

  private static String timed(String connector, @Nullable String gtid, String op, long ms) {
    return """
    {'op':'%1$s','after':{'id':1,'at':%3$d},\
    'source':{'connector':'%2$s','name':'%2$s','table':'t','ts_ms':%3$d,'gtid':%4$s}}\
    """
        .formatted(
            op, connector, 1_799_056_800_000L + ms, gtid == null ? "null" : "'" + gtid + "'");
  }

  private static TraceOptions options(
      String eventColumn, String timeColumn, Assumption... assumed) {
    return new TraceOptions(
        eventColumn,
        timeColumn,
        null,
        null,
        null,
        null,
        null,
        false,
        null,
        null,
        true,
        Set.of(assumed));
  }

  private List<String> check(String rules, String eventColumn, String... changes) {
    return check(rules, options(eventColumn, "time"), changes);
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
