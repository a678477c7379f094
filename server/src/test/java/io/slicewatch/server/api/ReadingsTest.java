package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How JSON is read while a change of its declarations is pending. */
class ReadingsTest {
  private static final long NOW_NS = 1_000_000_000_000L;
  private static final String BEFORE = "event paid from \"Old\"(id: key)";
  private static final String RESPELT = "event paid from \"New\"(id: key)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        RESPELT,
        "event paid from \"Old\"(id: key from \"order\")",
        "event settled from \"Old\"(id: key)"
      })
  void nothingIsReadUntilNewSpellingsHaveTakenEffect(String after) {
    assertThat(pending(after, Change.UNDECIDED).areAboutToChange(2 * NOW_NS)).isTrue();
    assertThat(pending(after, NOW_NS + 5).areAboutToChange(NOW_NS + 4)).isTrue();
    assertThat(pending(after, NOW_NS + 5).areAboutToChange(NOW_NS + 5)).isFalse();
  }

  @Test
  void otherChangesDelayNothing() {
    String after = "event paid from \"Old\"(n: int, id: key) event shipped from \"S\"(id: key)";

    assertThat(pending(after, Change.UNDECIDED).areAboutToChange(NOW_NS - 1)).isFalse();
  }

  @Test
  void aLineWithoutATimeIsReadByTheSpellingsOfItsArrival() {
    Readings rules = pending(RESPELT, NOW_NS);

    assertThat(reads(rules, "Old", NOW_NS - 1)).isTrue();
    assertThat(reads(rules, "New", NOW_NS - 1)).isFalse();
    assertThat(reads(rules, "Old", NOW_NS)).isFalse();
    assertThat(reads(rules, "New", NOW_NS)).isTrue();
  }

  @Test
  void aBacklogIsReadByItsOwnSpellingsHoweverManyChangesFollow() {
    List<AppliedRules> history =
        new ArrayList<>(List.of(AppliedRules.always(RuleSet.compile(BEFORE))));
    for (int i = 0; i < 100; i++) {
      history.add(
          new AppliedRules(
              RuleSet.compile(RESPELT + " event other(n" + i + ": int)"), NOW_NS + i, Set.of()));
    }
    Readings rules =
        new Readings(
            Program.of(history, 0),
            new Change(100, Map.of(), false, NOW_NS + 99, Set.of(), true),
            2 * NOW_NS);

    assertThat(reads(rules, "Old", NOW_NS - 1)).isTrue();
    assertThat(reads(rules, "Old", NOW_NS)).isFalse();
    assertThat(reads(rules, "New", NOW_NS)).isTrue();
  }

  @Test
  void aBacklogNeedsOnlyTheFieldsThatWereNeededAtItsTime() {
    String wider = "event pay(id: key, fee: int)";
    Program program = after("event pay(id: key)", wider, wider + reader("a", "fee > 0"));

    assertThat(read(program, "", 1).name()).isEqualTo("pay");
    assertThatThrownBy(() -> read(program, "", 2)).hasMessageContaining("fee");
  }

  @Test
  void aRenamedEventNeedsNoMoreFieldsThanBefore() {
    Program program =
        after(
            "event pay(id: key)",
            "event pay(id: key, fee: int)",
            "event paid from \"pay\"(id: key, fee: int, tip: int)");

    assertThat(program.latestType("paid").dispensableFields()).containsOnly("fee", "tip");
    assertThat(read(program, "", 2).name()).isEqualTo("paid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",\"tip\":\"much\""})
  void aFieldThatOneTextLacksCostsNoOtherTextItsOwn(String tip) {
    String old =
        "event pay(id: key, fee: int, tax: int, tip: int, duty: int)"
            + reader("a", "fee > 0")
            + reader("b", "tax > 0")
            + reader("c", "tip > 0")
            + reader("d", "duty > 0");
    Program program = after(old, old.replaceAll(", \\w+: int", "").replaceAll("\\w+ > 0", "false"));

    assertThat(read(program, ",\"fee\":1,\"tax\":1" + tip, 1).fields())
        .filteredOn(field -> !field.isPresence())
        .extracting(EventSchema.Field::declaredName)
        .contains("fee", "tax");
  }

  @Test
  void anOptionalFieldThatAnOldTextCannotReadIsNotTakenForAbsent() {
    Program program =
        after(
            "event pay(id: key, fee: optional int)" + reader("a", "not has(fee)"),
            "event pay(id: key, exact: decimal from \"fee\")" + reader("a", "exact < 0"));

    assertThat(read(program, ",\"fee\":1.5", 1).fields())
        .contains(EventSchema.Field.presenceOf("fee"));
  }

  @Test
  void aValueThatOnlyAnUnusedCaseCannotTestGetsNoLineRefused() {
    String first = "event pay(id: key) if id == \"a\"";
    Program program = after(first, first + " event vast from \"pay\"(id: key, n: int) if n > 9");

    assertThat(read(program, ",\"n\":12.5", 1).name()).isEqualTo("pay");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PAY fee: optional int) | PAY fee: int)",
        "PAY fee: optional int) | PAY fee: optional int) VAST fee: int)",
        "PAY fee: int) VAST fee: int) | PAY n: int) | PAY fee: int) VAST fee: int)"
      })
  void anUnreadFieldThatSendersCouldLeaveOutNeverBecomesRequired(String edits) {
    assertThat(read(afterCases(edits), "", 9).name()).isEqualTo("pay");
  }

  @Test
  void norMustItFitTheTypeOfANewCase() {
    Program program = afterCases("PAY fee: int) | PAY fee: int) VAST fee: bool)");

    assertThat(read(program, ",\"fee\":5", 9).name()).isEqualTo("pay");
  }

  private static Program afterCases(String edits) {
    return after(
        edits
            .replace(")", ") if id == \"a\"")
            .replace("PAY", "event pay(id: key,")
            .replace("VAST", "event vast from \"pay\"(id: key,")
            .split("\\|", -1));
  }

  private static String reader(String name, String test) {
    return " rule %s per id { state start { on pay -> open } state open { on pay if %s fail \"x\" } }"
        .formatted(name, test);
  }

  /** Applies each text at the time of its index. */
  private static Program after(String... texts) {
    return Program.of(
        IntStream.range(0, texts.length)
            .mapToObj(i -> new AppliedRules(RuleSet.compile(texts[i]), i, Set.of()))
            .toList(),
        0);
  }

  /** The fields with which a line that has these further members is logged. */
  private static EventSchema read(Program program, String members, long timeNs) {
    int last = program.history().size() - 1;
    Readings rules =
        new Readings(program, new Change(last, Map.of(), false, last, Set.of(), true), NOW_NS);
    byte[] line = "{\"event\":\"pay\",\"id\":\"a\"%s}".formatted(members).getBytes(UTF_8);
    var declared = rules.posted.untimedAt(timeNs);
    return declared.schemas().get(typeOf(line, declared));
  }

  private static boolean reads(Readings rules, String spelling, long arrivalNs) {
    byte[] line = "{\"event\":\"%s\",\"id\":\"a\"}".formatted(spelling).getBytes(UTF_8);
    var declared = rules.posted.untimedAt(rules.untimedNs(arrivalNs));
    return typeOf(line, declared) != Events.UNDECLARED;
  }

  private static int typeOf(byte[] line, Declarations declared) {
    RecordDecoder decoder = new RecordDecoder(declared, new Sources());
    decoder.decode(line);
    return decoder.events().type(0);
  }

  private static Readings pending(String after, long effectiveNs) {
    Program program =
        Program.of(
            List.of(
                AppliedRules.always(RuleSet.compile(BEFORE)),
                new AppliedRules(RuleSet.compile(after), AppliedRules.PENDING, Set.of())),
            0);
    return new Readings(
        program, new Change(1, Map.of(), false, effectiveNs, Set.of(), false), NOW_NS);
  }
}
