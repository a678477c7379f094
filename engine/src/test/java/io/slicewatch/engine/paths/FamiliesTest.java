package io.slicewatch.engine.paths;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Interest;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FamiliesTest {
  private static final String EVENTS =
      """
      event open(account: key, id: key, amount: int)
      event shut(account: key, id: key, amount: int)
      event close(account: key)
      event move(from: key, to: key)
      """;

  private static final String WITHIN =
      """
      rule within_%1$d per id {
        var held: int = 0
        state start { on open set held = amount -> open }
        state open  { on shut if amount > held + %1$d fail "too much" -> done
                      on shut -> done  after 1m -> done }
      }
      """;

  private static final String CHILD =
      """
      rule child per account, id {
        state start { on open -> open }
        state open  { on shut -> done  on close fail "still open" -> done }
      }
      """;

  private final Moves moves = new Moves();
  private final RowImage row = new RowImage();
  private Families families = compile("");

  private static Families compile(String rules) {
    return new Families(Program.of(RuleSet.compile(EVENTS + rules)));
  }

  private static String copies(String rule, int count) {
    return IntStream.range(0, count).mapToObj(rule::formatted).collect(Collectors.joining());
  }

  private static String onBit(int bit) {
    return """
    rule bit_%d per id {
      state start { on open if floor(amount / %d) != 2 * floor(amount / %d) -> odd }
      state odd { after 1m -> done }
    }
    """
        .formatted(bit, 1 << bit, 2 << bit);
  }

  private RuleFamily start(String rules) {
    families = compile(rules);
    RuleFamily family = requireNonNull(families.of(0));
    row.shape = family.empty;
    return family;
  }

  private byte[] fields(String name, long amount) {
    Map<String, Object> fields = Map.of("account", "a", "id", "i", "amount", amount);
    RoutedType type = families.program().latestType(name);
    return TraceEvent.of(name, "app", 5, fields).encode(type.schema(), false);
  }

  private Entrance entrance(String name) {
    return families.entrances(families.program().latestType(name).index())[0];
  }

  private long step(String name, long amount, long members) {
    byte[] bytes = fields(name, amount);
    Entrance entrance = entrance(name);
    return moves.step(
        row, entrance, members, bytes, 0, 5, RowImage.origin(0, 0, entrance.slot), true);
  }

  @Test
  void fiftyRulesShareOneStampAndOneNumber() {
    RuleFamily family = start(copies(WITHIN, 50));

    assertThat(step("open", 100, -1L)).isZero();

    assertThat(family.size()).isEqualTo(50);
    assertThat(List.of(row.shape.parts.length, row.shape.stamps, row.shape.numbers))
        .containsExactly(50, 1, 1);
    assertThat(step("shut", 103, -1L)).as("those that fail").isEqualTo(0b111);
    assertThat(step("shut", 103, ~0b111L)).isZero();
    assertThat(row.shape.members).isEqualTo(0b111);
  }

  @Test
  void aFullFamilyIsFollowedByAnother() {
    families = compile(copies(WITHIN, 130));

    assertThat(IntStream.range(0, families.familyCount()).map(id -> families.family(id).size()))
        .containsExactly(64, 64, 2);
  }

  @Test
  void aChildSharesTheRowOfItsOwnKeyOnlyIfItsChangeSaysSo() {
    RuleSet rules = RuleSet.compile(EVENTS + CHILD + copies(WITHIN, 1));
    AppliedRules first = AppliedRules.always(rules);
    AppliedRules later = new AppliedRules(rules, 9, Set.of()).placingByOwnKey(true);

    families = new Families(Program.of(List.of(first, later), 0));
    assertThat(families.of(0)).as("a running version").isNotSameAs(families.of(1));
    assertThat(entrance("close").anyRoute().kind()).isEqualTo(Route.Kind.RANGE);

    families = new Families(Program.of(List.of(first.placingByOwnKey(true)), 0));
    RuleFamily family = requireNonNull(families.of(0));
    assertThat(family).isSameAs(families.of(1));
    assertThat(List.of(family.fullMask(), family.wideMask(), family.ownParameter()))
        .containsExactly(1, 0b11, 1);
    assertThat(entrance("close").anyRoute().kind()).isEqualTo(Route.Kind.EVERYWHERE);
    assertThat(entrance("close").isWhole()).isFalse();
    row.shape = family.empty;
    step("open", 1, -1L);
    assertThat(List.of(row.shape.isWide, row.shape.stamps)).isEqualTo(List.of(true, 1));
  }

  @Test
  void aChildIsNotPlacedByAKeyThatATotalTakesAgainAndAgain() {
    String total = "rule sum per account { var n: int = 0  state start { on open set n = n + 1 } }";
    for (String more : List.of("", copies(WITHIN, 1))) {
      RuleSet rules = RuleSet.compile(EVENTS + CHILD + total + more);
      Program program = Program.of(List.of(AppliedRules.always(rules).placingByOwnKey(true)), 0);

      assertThat(program.rule(0).layout().ownParameter()).isEqualTo(more.isEmpty() ? -1 : 1);
    }
  }

  @Test
  void aSumStaysInOneShape() {
    start("rule sum per account { var n: int = 0  state start { on open set n = n + amount } }");
    step("open", 1, 1);
    step("open", 2, 1);
    RowShape second = row.shape;

    step("open", 4, 1);

    assertThat(row.shape).isSameAs(second);
    assertThat(row.words[2 * second.stamps]).isEqualTo(7);
    assertThat(step("open", Long.MAX_VALUE / 4, 1)).as("a number near overflow").isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "155, true", "154, false"})
  void sumsAreAddedUpUnlessSomeOrderReachesTheLimit(int limit, boolean isSure) {
    start(
        """
        rule sum per account {
          var n: int = 0
          state start { on open if n + amount > %d fail "over"
                        on open set n = n + amount
                        on shut set n = n - amount }
        }
        """
            .formatted(limit));
    step("open", 100, 1);
    RowColumns rows = new RowColumns();
    rows.start(row.shape, 1);
    IntStream.range(0, rows.wordCount()).forEach(word -> rows.words[word][0] = row.words[word]);
    MatchColumns matches = new MatchColumns();
    int[] marks = new int[1];
    Sums sums = new Sums(matches, marks);
    Addends addends = new Addends();
    sums.start(rows);
    for (String name : List.of("open", "shut")) {
      int tally = addends.start(1);
      for (long amount : name.equals("open") ? List.of(5L, 20L, 10L) : List.of(3L, 1L, 8L)) {
        byte[] fields = fields(name, amount);
        matches.reserve(1, 0);
        matches.fieldsAt[matches.size] = matches.addBytes(fields, 0, fields.length);
        matches.timesNs[matches.size] = 6L + matches.size;
        addends.add(tally, amount, matches.timesNs[matches.size], matches.size++);
      }
      sums.add(entrance(name), 1, sums.field(entrance(name), 1), addends, new int[] {tally}, 0);
    }

    RowColumns after = sums.addUp(5);

    assertThat(after != null).isEqualTo(isSure);
    assertThat(marks).containsExactly(0);
    RowColumns result = after == null ? rows : after;
    assertThat(result.words[2 * result.shape.stamps][0]).isEqualTo(isSure ? 100 + 35 - 12 : 100);
  }

  @Test
  void aStepThatTheGapHooksWantHasNoMove() {
    RuleFamily family = start(copies(WITHIN, 2));
    step("open", 100, 0b11);
    boolean[][] shutInOpen = {new boolean[3], {false, false, true}};

    family.watch(1, new Interest(new boolean[2], shutInOpen, new boolean[2], false));
    assertThat(step("shut", 1, 0b11)).isEqualTo(0b10);

    family.watch(1, Interest.IDLE);
    assertThat(step("shut", 1, 0b11)).isZero();
    assertThat(row.shape).isSameAs(family.empty);
  }

  @Test
  void rulesThatPartWaysFreelyRunOutOfShapes() {
    RuleFamily family =
        start(IntStream.range(0, 12).mapToObj(FamiliesTest::onBit).collect(Collectors.joining()));

    int refusals = 0;
    for (int amount = 0; amount < 1 << 12; amount++) {
      row.shape = family.empty;
      refusals += step("open", amount, -1L) == 0 ? 0 : 1;
    }

    assertThat(families.shapeCount()).isEqualTo(RuleFamily.MANY_SHAPES);
    assertThat(refusals).isEqualTo((1 << 12) - RuleFamily.MANY_SHAPES);
  }

  @Test
  void aNewDeclarationIsANewEntranceToTheSameSlot() {
    String rule = copies(WITHIN, 1);
    start(rule);
    step("open", 100, 1);
    Entrance old = families.entrances(families.program().latestType("shut").index())[0];
    RuleSet wider = RuleSet.compile(EVENTS.replace("event shut(", "event shut(by: text, ") + rule);

    families.setProgram(
        Program.of(
            List.of(families.program().history().getFirst(), new AppliedRules(wider, 9, Set.of())),
            0));

    Entrance added = families.entrances(families.program().latestType("shut").index())[0];
    assertThat(added.slot).isEqualTo(old.slot);
    assertThat(List.of(old.membersAt(8), old.membersAt(9), added.membersAt(8), added.membersAt(9)))
        .containsExactly(1L, 0L, 0L, 1L);
  }

  @Test
  void theStepsThatAreLeftToTheEngineAreListedWithReasons() {
    RuleFamily family =
        start(
            """
            rule r per account, id {
              state start { on open -> a }
              state a { on shut if time > 5 -> done  on close -> b  after 1s -> b }
              state b { after 1s fail "late" -> done }
            }
            """);

    assertThat(SieveObstacles.ofSteps(family, 0))
        .containsExactly(
            "close, since it names no id",
            "shut in a, since it reads the time, which is only known within a bound",
            "the deadline of a, since it does more than end");
    assertThat(step("open", 1, 1)).isZero();
    assertThat(step("shut", 1, 1)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          per account, id { state start { on close -> a } state a { on open fail "x" } } | it also keeps instances for account alone
          per id { var t: int = 0 state start { on open set t = time } }                 | it keeps the time of an event
          per id { var by: key = "" state start { on open set by = account } }           | its variable by is not a number or a bool
          per k { state start { on move(k = from) or move(k = to) fail "x" } }           | it takes the keys of move in two ways
          """)
  void aRuleWithNoFamilySaysWhy(String body, String reason) {
    families = compile("rule r " + body);

    assertThat(families.of(0)).isNull();
    assertThat(families.whyNot(0)).isEqualTo(reason);
  }
}
