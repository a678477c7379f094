package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that stay violations although a gap has hidden events of their rule's types. */
class NarrowDoubtTest extends Scenarios {
  private static final String REFUNDS =
      """
      event pay(payment: new key, amount: int)
      event refund(payment: key, amount: int)
      rule r per payment {
        var left: int = 0
        state start { on pay if amount < 0 fail "negative"  on pay set left = amount -> paid }
        state paid  { on refund if amount > left fail "over"
                      on refund set left = left - amount
                      after 90d -> done }
      }
      """;

  @Test
  void aKeyThatIsMintedAfterAGapIsExact() {
    program = Program.of(RuleSet.compile(REFUNDS));
    money(0, "pay", "before", 100);
    retire(1, 5, "pay", "refund");
    money(10, "pay", "after", 100);
    money(10, "pay", "wrong", -1);
    for (int second = 11; second <= 14; second++) {
      money(second, "refund", "before", 30);
      money(second, "refund", "after", 30);
    }

    assertThat(verdicts("r"))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive", "wrong 10 negative", "before 14 inconclusive", "after 14 over");
  }

  @Test
  void aDroppedRecordThatMayHaveBeenNoEventMintsNothing() {
    String rule =
        """
        event created(order: new key, op: text) if op == "insert"
        event paid(order: key)
        event shipped(order: key)
        rule r per order { expect shipped only after paid within 30d until created }
        """;
    program = Program.of(RuleSet.compile(rule));
    retire(1, 5, "paid");
    trace.event(10, "created", Map.of("order", "old", "op", "update"));
    trace.lost();
    trace.event(11, "shipped", Map.of("order", "old"));

    assertThat(run()).noneMatch(Verdict::isViolation);
    assertThat(verdicts("r")).contains("old 11 inconclusive");
  }

  @Test
  void doubtAboutAParentStillReachesANewKey() {
    String rule =
        """
        event hold(account: key, hold: new key, amount: int)
        event close(account: key)
        event capture(hold: key, amount: int)
        rule r per account, hold {
          state start  { on hold -> open  on close -> closed }
          state closed { }
          state open   { after 5s fail "open" -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    retire(1, 5, "hold");
    trace.hold(10, "a", "exact");
    trace.notice(
        new GapNotice.Stretch(
            at(20), new Gap(9, "s", List.of("close"), at(20), Gap.Reason.DIED), at(21)));
    trace.hold(30, "a", "doubted");

    assertThat(verdicts("r")).contains("a,exact 15 open", "a,doubted 35 inconclusive");
  }

  @Test
  void doubtAboutASumEndsWithItsWindow() {
    String rule =
        """
        event pay(payment: key, amount: int)
        rule r per payment {
          var sum: int = 0
          state start    { on pay set sum = amount -> counting }
          state counting { on pay if sum + amount > 100 fail "over"
                           on pay set sum = sum + amount
                           after 10s -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    retire(1, 5, "pay");
    money(6, "pay", "lost", 60);
    money(7, "pay", "lost", 0);
    trace.lost();
    for (String payment : List.of("lost", "other")) {
      money(100, "pay", payment, 60);
      money(101, "pay", payment, 60);
    }

    assertThat(verdicts("r")).contains("lost 101 over", "other 101 over");
  }

  @Test
  void aBusyTotalThatHasMissedAnAmountIsNotFollowedForEver() {
    String rule =
        """
        event pay(payment: key, amount: int) event refund(payment: key, amount: int)
        rule r per payment {
          var sum: int = 0
          state start { on pay set sum = sum + amount  on refund if sum > 0 fail "owing" -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    money(0, "pay", "p", 1);
    trace.lost();
    IntStream.range(0, 2_000).forEach(_ -> money(1, "pay", "p", 1));
    money(2, "refund", "p", 0);

    assertThat(run())
        .filteredOn(Verdict::suspect)
        .singleElement()
        .matches(v -> v.reason().contains("only a dismissal"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pay at most once",
        "pay at most once in any 1h",
        "pay at most 3 times",
        "pay at most 3 times in any 1h"
      })
  void aFailureThatAGapCouldOnlyHaveBroughtForwardIsAViolation(String form) {
    String rule = "event pay(payment: key, amount: int) rule r per payment { expect " + form + " }";
    program = Program.of(RuleSet.compile(rule));
    money(0, "pay", "before", 1);
    retire(1, 12, "pay");
    for (int second = 10; second < 15; second++) {
      money(second, "pay", "before", 1);
      money(second, "pay", "during", 1);
      money(second + 10, "pay", "after", 1);
    }

    assertThat(run()).filteredOn(Verdict::suspect).isEmpty();
    assertThat(run()).filteredOn(Verdict::isViolation).hasSize(form.contains("once") ? 13 : 7);
  }

  @Test
  void soIsATimeoutThatAHiddenStartWouldOnlyHaveMadeEarlier() {
    String rule =
        """
        event pay(payment: key, amount: int) event refund(payment: key, amount: int)
        rule r per payment { expect pay if amount > 0 followed by refund within 30s }
        """;
    program = Program.of(RuleSet.compile(rule));
    retire(1, 12, "pay");
    money(10, "pay", "p", 1);
    assertThat(verdicts("r")).contains("p 40 no refund within 30s of pay");

    Gap refunds = new Gap(9, "s", List.of("refund"), at(20), Gap.Reason.DIED);
    trace.notice(new GapNotice.Stretch(at(20), refunds, at(21)));
    assertThat(verdicts("r")).contains("p 40 inconclusive");
  }

  private void money(int second, String type, String payment, long amount) {
    trace.event(second, type, Map.of("payment", payment, "amount", amount));
  }
}
