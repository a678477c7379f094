package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Files whose events are inside a member, or in Debezium's envelope. */
class WrappedEventsTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event ping(id: key)
          event held from "holds"(id: key from "row.id", op: text, sum: decimal from "row.sum") if op == "c"
          event gone from "holds"(id: key from "row.id", op: text) if op == "d"
          """);
  private static final String PING =
      "{'event':'ping','time':1799056800.000000001,'id':123456789012345678901234}";
  private static final String PINGED =
      " 2027-01-04T10:00:00.000000001Z ping(123456789012345678901234)";
  private static final String SOURCE =
      "'source':{'table':'holds','ts_ms':1799056800000,'ts_us':'1799056800000007'}";
  private static final String DELETE = "{'before':{'id':1},'after':null,'op':'d'," + SOURCE + "}";
  private static final String INSERT =
      "{'schema':{'fields':[{'field':'after','fields':[{'field':'sum','parameters':{'scale':'2'},"
          + "'name':'org.apache.kafka.connect.data.Decimal'}]}]},"
          + "'payload':{'after':{'id':1,'sum':'BOI='},'op':'c',"
          + SOURCE
          + "}}";

  @Test
  void aFloatIsNoKeyEvenIfItsExponentMakesItWhole() {
    String change = INSERT.replace("'id':1", "'id':1.2345678901234568E16");

    assertThatThrownBy(() -> read(change, null, true))
        .isInstanceOf(TraceException.class)
        .hasMessageContaining("key");
  }

  @Test
  void aChangeIsAnEventOfItsTableAndASnapshotOrATombstoneIsNone() {
    String file = String.join("\n", "null", INSERT.replace("'c'", "'r'"), INSERT, DELETE, "null");

    assertThat(read(file, null, true))
        .containsExactly(
            " 2027-01-04T10:00:00.000007Z ?",
            " 2027-01-04T10:00:00.000007Z held(1|c|12.5)",
            " 2027-01-04T10:00:00.000007Z gone(1|d)");
  }

  @Test
  void anEnvelopeWithoutItsOptionGetsAdvice() {
    for (String change : List.of(INSERT, DELETE)) {
      assertThatThrownBy(() -> read(change, null, false)).hasMessageEndingWith("pass --debezium");
    }
    assertThatThrownBy(() -> read("{'Records':[" + PING + "]}", null, false))
        .hasMessageEndingWith("pass --events-in Records");
  }

  @Test
  void aMemberMayHoldOneEventOrMoreThanFitInARecord() {
    String many = String.join(",", Collections.nCopies(120_000, PING));
    String file =
        "{'a':{'Records':1},'Records':["
            + many
            + "],'b':[2]}{'Records':[]}\n{'Records':"
            + PING
            + "}";

    assertThatThrownBy(() -> read(file, null, false))
        .hasMessageContainingAll("8 MiB", "--events-in");
    assertThat(read(file, "Records", false)).hasSize(120_001).allMatch(PINGED::equals);
  }

  @Test
  void anErrorNamesItsLineInTheFile() {
    String good = ("{'Records':[\n" + PING + "\n]}\n").repeat(1000);
    for (String bad :
        List.of(
            "{'records':[]}",
            "{'Records':[7]}",
            "{'Records':null}",
            "{'Records':[{",
            "{'Records':[",
            "{'Records':[{'event':'ping'}]}")) {
      assertThatThrownBy(() -> read(good + bad, "Records", false))
          .isInstanceOf(TraceException.class)
          .hasMessageStartingWith("line 3001: ");
    }
    assertThatThrownBy(() -> read(DELETE + "\n\n{'ts_ms':1}", null, true))
        .hasMessageStartingWith("line 3: this is not a change");
  }

  private static List<String> read(String file, @Nullable String member, boolean isDebezium) {
    TraceOptions options =
        new TraceOptions(
            "event",
            "time",
            null,
            null,
            null,
            null,
            null,
            false,
            null,
            member,
            isDebezium,
            Set.of());
    return Reading.of(RULES, file.replace('\'', '"').getBytes(UTF_8), options, 4096, 2).events();
  }
}
