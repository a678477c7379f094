package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.check.TraceCheck;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that were not written for Slicewatch, whose names and order mean something else. */
class ForeignFeedsTest {
  private static final long START = 1_799_056_800;
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event placed(order: key) event paid(order: key)
          rule placed_first per order { expect paid only after placed within 1h }
          """);

  /** One order is delivered out of order, and one was truly paid before it was placed. */
  private static final List<String> DELIVERED =
      List.of(
          line("placed", 5, "bad"),
          line("paid", 4, "bad"),
          line("paid", 9, "good"),
          line("placed", 8, "good"));

  private final Path temp;
  private List<String> notes = List.of();

  ForeignFeedsTest(@TempDir Path temp) {
    this.temp = temp;
  }

  @Test
  void aCloudEventsSourceOrdersNothingUnlessAnOptionSaysSo() {
    List<String> events = with("'specversion':'1.0','source':'urn:shop','after':'x','lost':true");

    assertThat(violations(events, byType(null, null))).containsExactly("bad");
    assertThat(notes).hasSize(3).anyMatch(note -> note.endsWith("--source-column source"));
    assertThat(violations(events, byType("source", null))).containsExactly("good");
  }

  @Test
  void aTombstoneIsSkippedInAFile() {
    List<String> events = new ArrayList<>(DELIVERED);
    events.add(1, "null");
    events.add("null");
    assertThat(violations(events, byType(null, null))).containsExactly("bad");
  }

  @Test
  void aFileMayStartWithTombstones() {
    for (String start : List.of("null", "null\r", "\n null\nnull")) {
      List<String> events = new ArrayList<>(DELIVERED);
      events.addFirst(start);
      assertThat(violations(events, byType(null, null))).containsExactly("bad");
    }
  }

  @Test
  void eventsInsideOneMemberGetAdvice() {
    List<String> wrapped = List.of("{'Records':[" + String.join(",", DELIVERED) + "]}");

    assertThatThrownBy(() -> violations(wrapped, byType(null, null)))
        .hasMessageContaining("If 'Records' holds the events");
  }

  @Test
  void aSourceOrATagThatIsAnObjectIsData() {
    // An escape in a name takes the line to the general parser.
    for (String name : List.of("'n'", "'\\u006e'")) {
      List<String> rows = with(name + ":1,'source':{'table':'orders'},'after':{'id':1}");

      assertThat(violations(rows, byType(null, null))).containsExactly("bad");
    }
    String own = "{'event':'ping','time':1799056800,'id':1,'after':%s}".replace('\'', '"');
    assertThat(Reading.of(own.formatted("{}")).events()).hasSize(1);
    assertThatThrownBy(() -> Reading.of(own.formatted("[1]"))).hasMessageContaining("'after'");
  }

  @Test
  void otherJsonWithSuchAMemberNeedsAnOptionThatTakesOrDeclinesIt() {
    for (String name : List.of("source", "after", "lost")) {
      assertThatThrownBy(() -> violations(with("'" + name + "':'web'"), byType(null, null)))
          .hasMessageStartingWith("line 1: field '" + name + "'")
          .hasMessageContaining("--%s-column %1$s, and otherwise --%1$s-column none", name);
    }
    assertThat(violations(with("'source':'web','after':'x'"), byType("none", "none")))
        .containsExactly("bad");
    assertThat(violations(with("'source':'web','after':null"), byType("source", null)))
        .containsExactly("good");
  }

  @Test
  void aTableTakesTheSameWordForNoColumn() {
    List<String> table = List.of("type,time,order,source", "paid," + START + ",bad,web");

    assertThat(violations(table, byType("none", null))).containsExactly("bad");
    assertThat(notes).isEmpty();
  }

  @Test
  void aFileThatIsNewestFirstIsReadFromItsEnd() {
    List<String> lines =
        List.of(
            line("placed", 2, "bad"),
            line("paid", 2, "bad"),
            line("paid", 1, "good"),
            line("placed", 1, "good"));
    TraceOptions keepsOrder =
        new TraceOptions("type", "time", null, null, null, null, null, false, true);

    assertThat(violations(lines, byType(null, null))).containsExactly("bad");
    assertThat(notes).singleElement().asString().endsWith("--keep-order");
    assertThat(violations(lines, keepsOrder)).containsExactly("good");
    assertThat(violations(lines.subList(2, 4), byType(null, null)))
        .as("times that never fall")
        .containsExactly("good");
    assertThat(notes).isEmpty();
  }

  @Test
  void soIsOneOfManyPiecesUnlessItsLastLineRisesOrHasASource() {
    String ping = "{\"event\":\"ping\",\"time\":%d,\"id\":%d%s}";
    List<String> rising =
        IntStream.range(0, 3000).mapToObj(n -> ping.formatted(START + n / 70, n, "")).toList();
    List<String> expected = inPieces(rising);

    assertThat(inPieces(rising.reversed())).isEqualTo(expected);
    for (String last :
        List.of(ping.formatted(START + 1, 0, ""), ping.formatted(START, 0, ",\"source\":\"z\""))) {
      List<String> lines = new ArrayList<>(rising.reversed());
      lines.add(last);
      assertThat(inPieces(lines).subList(0, 3000)).isEqualTo(expected.reversed());
    }
  }

  private static List<String> inPieces(List<String> lines) {
    return Reading.of(String.join("\n", lines).getBytes(UTF_8), TraceOptions.DEFAULT, 999, 3)
        .events();
  }

  private static String line(String type, int second, String order) {
    return "{'type':'%s','time':%d,'order':'%s'}".formatted(type, START + second, order);
  }

  private static List<String> with(String members) {
    return DELIVERED.stream().map(line -> "{" + members + "," + line.substring(1)).toList();
  }

  private static TraceOptions byType(@Nullable String source, @Nullable String after) {
    return new TraceOptions("type", "time", source, after, null, null, null, false, null);
  }

  private List<String> violations(List<String> lines, TraceOptions options) {
    byte[] file = String.join("\n", lines).replace('\'', '"').getBytes(UTF_8);
    List<Verdict> verdicts = new CopyOnWriteArrayList<>();
    notes =
        new TraceCheck(RULES, options, OptionalLong.empty(), new Resources(1, 1 << 20, temp))
            .run(new TraceInput(new ByteArrayInputStream(file)), verdicts::add)
            .trace()
            .notes();
    assertThat(verdicts).allMatch(Verdict::isViolation);
    return verdicts.stream().flatMap(verdict -> verdict.binding().values().stream()).toList();
  }
}
