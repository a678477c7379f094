package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.Reply;
import io.slicewatch.cluster.control.Request;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.load.Application;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A card's window outlasts an edit, in a rule whose accounts have instances too. */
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
  void theEditIsRefusedWhileTheWindowIsOpenAndTheOldTextGoesOn() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application bank = rig.source("bank", "use");
      bank.emit("use", CARD);

      assertThat(edit(rig, RULES, false))
          .isInstanceOfSatisfying(
              Reply.Refused.class,
              refused -> assertThat(refused.message()).contains("edit of cards", "--fresh"));
      bank.emit("use", CARD);
      rig.run(35);

      assertThat(rig.violated("cards", "card")).containsExactly("c");
      assertThat(edit(rig, RULES, false)).isInstanceOf(Reply.Applied.class);
    }
  }

  @Test
  void withFreshItIsApplied() {
    try (ShardRig rig = new ShardRig(RULES)) {
      rig.source("bank", "use").emit("use", CARD);

      assertThat(edit(rig, RULES, true)).isInstanceOf(Reply.Applied.class);
    }
  }

  @Test
  void soItIsIfNoCardCanComeBack() {
    String minted = RULES.replace("card: key", "card: new key");
    try (ShardRig rig = new ShardRig(minted)) {
      rig.source("bank", "use").emit("use", CARD);

      assertThat(edit(rig, minted, false)).isInstanceOf(Reply.Applied.class);
    }
  }

  private static Message edit(ShardRig rig, String rules, boolean fresh) {
    Map<String, String> files = Map.of("all", rules.replace("1m", "2m"));
    return rig.operator.await(new Request.ApplyRules(files, fresh, false)).orElseThrow();
  }
}
