package io.slicewatch.rules.program;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Route.Kind;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProgramTest {
  private static final String EVENTS =
      """
      event hold(account: key, hold: key, amount: int)
      event close(account: key) event release(hold: key) event audit(account: key, hold: key)
      """;

  private static RuleVersion compile(String rule) {
    return Program.of(RuleSet.compile(EVENTS + "rule r per " + rule)).rule(0);
  }

  private static AppliedRules applied(String text, long fromNs, String... acceptedTypes) {
    return new AppliedRules(RuleSet.compile(text), fromNs, Set.of(acceptedTypes));
  }

  @Test
  void eachEventGetsTheNarrowestRoute() {
    RuleVersion rule =
        compile(
            """
            hold, account { state s { on close -> t on hold -> u } state t { }
                            state u { on release -> done } }
            """);
    assertThat(rule.layout().order()).containsExactly(1, 0);
    assertThat(rule.routes())
        .extracting(Route::kind)
        .containsExactly(Kind.RANGE, Kind.POINT, Kind.EVERYWHERE);
    assertThat(rule.routes()).extracting(Route::level).containsExactly(0, 1, -1);
  }

  @Test
  void anEventThatCouldOverflowIsNoReader() {
    String rule = "account { state s { on close -> t } state t { on hold if %s fail \"x\" } }";
    assertThat(compile(rule.formatted("amount > -1")).route(1).kind()).isEqualTo(Kind.READER);
    assertThat(compile(rule.formatted("amount > -1")).route(0).kind()).isEqualTo(Kind.RANGE);
    assertThat(compile(rule.formatted("amount + 1 > 0")).route(1).kind()).isEqualTo(Kind.POINT);
    assertThat(compile(rule.formatted("-amount > 0")).route(1).kind()).isEqualTo(Kind.POINT);
  }

  @Test
  void aReaderLiesInsideItsBindingWhichLiesInsideItsParent() {
    RuleVersion rule = compile("account, hold { state s { on close -> s on hold -> s on audit } }");
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      long[] hashes = {random.nextLong(), random.nextLong()};
      long parent = rule.route(0).firstPosition(hashes, 0);
      long child = rule.route(1).firstPosition(hashes, 0);
      long reader = rule.route(2).firstPosition(hashes, random.nextLong());
      assertThat(
              List.of(
                  parent,
                  child,
                  reader,
                  rule.route(1).lastPosition(child),
                  rule.route(0).lastPosition(parent)))
          .isSortedAccordingTo(Long::compareUnsigned);
      assertThat(rule.layout().firstPosition(rule.fullMask(), hashes)).isEqualTo(child);
    }
  }

  @Test
  void aHistoryKeepsIndexesAndGivesEachVersionItsTimes() {
    String first = "event a(k: key) rule same per k { expect a every 1s } ";
    String wider = "event a(n: int, k: key) rule same per k { shadow expect a every 1s } ";
    Program program =
        Program.of(
            List.of(
                applied(first + "rule edited per k { expect a every 1s }", 100),
                applied(wider + "rule edited per k { expect a every 2s }", 200, "a"),
                applied(wider, 300, "a")),
            7);

    assertThat(program.rules())
        .extracting(r -> List.of(r.name(), r.fromNs(), r.drainFromNs(), r.untilNs(), r.pastIsGap()))
        .containsExactly(
            List.of("same", 100L, Long.MAX_VALUE, Long.MAX_VALUE, false),
            List.of("edited", 100L, 200L, 300L, false),
            List.of("edited", 200L, Long.MAX_VALUE, 300L, true));
    assertThat(program.rule(0).routes())
        .extracting(
            r -> List.of(r.type().index(), r.fieldOf(0), r.appliesAt(199), r.appliesAt(200)))
        .containsExactly(List.of(0, 0, true, false), List.of(1, 1, false, true));
    assertThat(program.type(0).mayApplyAt(299)).as("the replaced version uses it").isTrue();
    assertThat(program.type(0).mayApplyAt(300)).isFalse();
    assertThat(program.info("same", 199).shadow()).isFalse();
    assertThat(program.info("same", 200).shadow()).isTrue();
  }

  @Test
  void aPendingChangeIsRoutedButNotApplied() {
    String text = "event a(k: key) rule r per k { expect a every %s }";
    Program program =
        Program.of(
            List.of(
                applied(text.formatted("1s"), 100),
                applied(text.formatted("2s"), AppliedRules.PENDING)),
            7);
    assertThat(program.type(0).routes()).extracting(r -> r.mayApplyAt(500)).containsOnly(true);
    assertThat(program.type(0).routes())
        .extracting(r -> r.appliesAt(500))
        .containsExactly(true, false);
  }

  @Test
  void aFieldThatOnlyALookedUpEventsConditionReadsIsNeeded() {
    String text =
        """
        event packed(parcel: key, order: key%s
        event sent(parcel: key) with order from last packed by parcel within 1h
        rule r per order { expect sent at most once in any 1h }
        """;
    Program before = Program.of(RuleSet.compile(text.formatted(")")));

    Program after =
        before.followedBy(
            RuleSet.compile(text.formatted(", kind: text, note: text) if kind == \"out\"")));

    assertThat(after.latestType("packed").dispensableFields()).containsExactly("note");
  }

  @Test
  void aPrintedDeclarationCompilesToTheSame() {
    RuleSet rules =
        RuleSet.compile(
            """
            event a(k: key, n: int) if n > -(5) or n < -(1.5) or n == -(-3)
            event b(k: key) with n from last a by k within 999999d
            """);

    String printed = "event " + rules.declaration("a") + " event " + rules.declaration("b");

    assertThat(RuleSet.compile(printed).declarations()).isEqualTo(rules.declarations());
  }
}
