package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorReply.RuleOutcome;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.load.Application;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that are refused for what they would do to live instances. */
class EditsThatNeedFreshTest {
  private static final String RULES =
      """
      event freeze(account: key) event use(account: key, card: key)
      rule cards per account, card {
        state start { on freeze -> frozen  on use -> used }
        state used { on use fail "twice" after 30s -> done }
        state frozen { on use fail "frozen" after 1m -> done }
      }
      """;
  private static final Map<String, Object> CARD = Map.of("account", "a", "card", "c");

  @Test
  void theEditIsRefusedAndTheOldTextGoesOn() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application bank = rig.source("bank", "use");
      bank.emit("use", CARD);

      assertThat(edit(rig, RULES, false))
          .isInstanceOfSatisfying(
              OperatorReply.Refused.class,
              refused -> assertThat(refused.message()).contains("edit of cards", "--fresh"));
      bank.emit("use", CARD);
      rig.run(35);

      assertThat(rig.violated("cards", "card")).containsExactly("c");
      // No instance is left, but one could start before the edit took effect.
      assertThat(edit(rig, RULES, false)).isInstanceOf(OperatorReply.Refused.class);
    }
  }

  @Test
  void anEditThatRaisesATotalWithNoResetIsRefusedAndWithFreshLeavesNoSuspects() {
    String once =
        "event use(account: key, card: key) rule few per card { expect use at most once }";
    Map<String, String> raised = Map.of("all", once.replace("once", "100 times"));
    try (ShardRig rig = new ShardRig(once)) {
      Application bank = rig.source("bank", "use");
      bank.emit("use", CARD);

      assertThat(
              rig.operator
                  .await(new OperatorRequest.ApplyRules(raised, false, false))
                  .orElseThrow())
          .isInstanceOfSatisfying(
              OperatorReply.Refused.class,
              refused -> assertThat(refused.message()).contains("never reset", "--fresh"));
      assertThat(rig.operator.await(new OperatorRequest.ApplyRules(raised, true, false)))
          .containsInstanceOf(OperatorReply.Applied.class);
      rig.run(2);
      bank.emit("use", CARD);
      rig.run(5);
      int told = rig.subscriber.verdicts().size();
      for (int use = 0; use < 5; use++) {
        bank.emit("use", CARD);
        rig.run(2);
      }

      assertThat(rig.subscriber.verdicts()).hasSize(told);
      assertThat(rig.violated("few", "card")).isEmpty();
    }
  }

  @Test
  void soIsOneOfAWindowThatIsComparedWithAVariable() {
    String limited =
        """
        event use(account: key, card: key) event limit(card: key, n: int)
        rule uses per card {
          var most: int = 9  window w = count(use) in any 1m
          state start { on limit set most = n  on use if w > most fail "too many" }
        }
        """;
    try (ShardRig rig = new ShardRig(limited)) {
      rig.source("bank", "use").emit("use", CARD);

      assertThat(edit(rig, limited, false))
          .isInstanceOfSatisfying(
              OperatorReply.Refused.class,
              refused -> assertThat(refused.message()).contains("edit of uses", "--fresh"));
      assertThat(edit(rig, limited, true)).isInstanceOf(OperatorReply.Applied.class);
    }
  }

  /** Were one applied, a key could break both texts across the edit and have no verdict. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "window w = count(a) in any 1m state s { on a if w > 1 -> t } state t { after 1s fail \"x\" -> done }",
        "var most: int = 9 window w = count(a) in any 1m state s { on b set most = n -> t } state t { on a if w > most fail \"x\" after 1s -> done }"
      })
  void andOfOneThatOnlyStartsAnInstanceOrMeetsALaterVariable(String body) {
    String rules = "event a(k: key) event b(k: key, n: int) rule r per k { " + body + " }";
    try (ShardRig rig = new ShardRig(rules)) {
      assertThat(edit(rig, rules, false))
          .isInstanceOfSatisfying(
              OperatorReply.Refused.class,
              refused -> assertThat(refused.message()).contains("edit of r", "--fresh"));
    }
  }

  @Test
  void withFreshItIsApplied() {
    try (ShardRig rig = new ShardRig(RULES)) {
      rig.source("bank", "use").emit("use", CARD);

      assertThat(edit(rig, RULES, true)).isInstanceOf(OperatorReply.Applied.class);
    }
  }

  @Test
  void soItIsIfNoCardCanComeBack() {
    String minted = RULES.replace("card: key", "card: new key");
    try (ShardRig rig = new ShardRig(minted)) {
      rig.source("bank", "use").emit("use", CARD);

      assertThat(edit(rig, minted, false)).isInstanceOf(OperatorReply.Applied.class);
    }
  }

  @Test
  void anEditThatSlowsARepeatingTimerIsRefusedAndWithFreshEndsIt() {
    String nagging =
        """
        event use(account: key, card: key)
        rule nag per card {
          state start { on use -> open }
          state open { after 1s fail "still open" -> open }
        }
        """;
    // A longer timer alone would apply in place.
    Map<String, String> slower =
        Map.of("all", nagging.replace("1s", "20s").replace("open", "used"));
    try (ShardRig rig = new ShardRig(nagging)) {
      Application bank = rig.source("bank", "use");
      bank.emit("use", CARD);

      assertThat(
              rig.operator
                  .await(new OperatorRequest.ApplyRules(slower, false, false))
                  .orElseThrow())
          .isInstanceOfSatisfying(
              OperatorReply.Refused.class,
              refused -> assertThat(refused.message()).contains("repeating timer", "--fresh"));
      assertThat(
              rig.operator.await(new OperatorRequest.ApplyRules(slower, true, false)).orElseThrow())
          .isInstanceOf(OperatorReply.Applied.class);
      rig.run(5);
      int told = rig.subscriber.verdicts().size();
      bank.emit("use", Map.of("account", "a", "card", "later"));
      rig.run(25);

      assertThat(rig.subscriber.verdicts()).hasSize(told + 1);
      assertThat(rig.violated("nag", "card")).contains("c").endsWith("later");
    }
  }

  @Test
  void anEditThatOnlyLengthensItAppliesToItsInstances() {
    String nagging =
        """
        event use(account: key, card: key)
        rule nag per card { state start { on use -> open } state open { after 9s fail "x" -> open } }
        """;
    Map<String, String> slower = Map.of("all", nagging.replace("9s", "20s"));
    try (ShardRig rig = new ShardRig(nagging)) {
      rig.source("bank", "use").emit("use", CARD);

      assertThat(
              rig.operator
                  .await(new OperatorRequest.ApplyRules(slower, false, false))
                  .orElseThrow())
          .isInstanceOfSatisfying(
              OperatorReply.Applied.class,
              applied ->
                  assertThat(applied.rules())
                      .containsExactly(new RuleOutcome("nag", RuleOutcome.Kind.ADJUSTED, false)));
      rig.run(15);
      assertThat(rig.subscriber.verdicts()).isEmpty();
      rig.run(30);
      assertThat(rig.violated("nag", "card")).containsExactly("c", "c");
    }
  }

  private static Message edit(ShardRig rig, String rules, boolean fresh) {
    Map<String, String> files = Map.of("all", rules.replace("1m", "2m"));
    return rig.operator.await(new OperatorRequest.ApplyRules(files, fresh, false)).orElseThrow();
  }
}
