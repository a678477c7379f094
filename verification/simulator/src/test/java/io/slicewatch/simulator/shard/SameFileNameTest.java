package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.load.Application;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A second team applies a file with the name of the first team's. */
class SameFileNameTest {
  private static final String FIRST =
      """
      event hold(id: key) event capture(id: key)
      rule settled per id { expect hold followed by capture within 30s }
      """;
  private static final String SECOND =
      "event job(id: key) rule once per id { expect job at most once in any 1m }";

  private final ShardRig rig = new ShardRig(FIRST);
  private final Application bank = rig.source("bank", "hold", "capture");

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void itIsRefusedAndTheFirstRuleGoesOn() {
    bank.emit("hold", Map.of("id", "h"));

    assertRefused(
        apply(Map.of("team/all", SECOND)), "remove settled, which may have live instances");
    assertRefused(
        ask(new OperatorRequest.ApplyRules(Map.of("all", SECOND), false, true)),
        "rules remove all");
    rig.run(35);

    assertThat(rig.violated("settled", "id")).containsExactly("h");
  }

  @Test
  void soItIsWithNoInstanceSinceOneMayStartBeforeTheChangeTakesEffect() {
    assertRefused(apply(Map.of("all", SECOND)), "may have live instances");
  }

  @Test
  void pruningReplacesItAllTheSame() {
    bank.emit("hold", Map.of("id", "h"));

    assertThat(
            ask(
                new OperatorRequest.ApplyRules(
                    Map.of("all", SECOND), List.of(), true, false, false)))
        .isInstanceOf(OperatorReply.Applied.class);
  }

  @Test
  void rulesMayMoveToAnotherFileAndAnEditMayDropOne() {
    bank.emit("hold", Map.of("id", "h"));

    assertThat(apply(Map.of("all", SECOND, "bank", FIRST)))
        .isInstanceOf(OperatorReply.Applied.class);
    String other = "event ask(id: key) rule asked per id { expect ask at most once }";
    assertThat(apply(Map.of("bank", FIRST + other))).isInstanceOf(OperatorReply.Applied.class);
    assertThat(apply(Map.of("bank", other))).isInstanceOf(OperatorReply.Applied.class);
  }

  @Test
  void aSuspendedRuleHasNothingToLose() {
    ask(new OperatorRequest.SuspendRules(List.of("settled"), false));

    assertThat(apply(Map.of("all", SECOND))).isInstanceOf(OperatorReply.Applied.class);
  }

  @Test
  void anEventCannotBeRenamedWhileAnEmitterKnowsOnlyItsOldName() {
    String renamed =
        FIRST.replace("capture(", "paid from \"capture\"(").replace("by capture", "by paid");
    bank.emit("capture", Map.of("id", "h"));
    rig.run(1);

    assertRefused(apply(Map.of("all", renamed)), "only by its old name: bank");

    bank.close();
    rig.run(2);
    assertThat(apply(Map.of("all", renamed))).isInstanceOf(OperatorReply.Applied.class);
  }

  private Message apply(Map<String, String> files) {
    return ask(new OperatorRequest.ApplyRules(files, false, false));
  }

  private Message ask(OperatorRequest request) {
    return rig.operator.await(request).orElseThrow();
  }

  private void assertRefused(Message reply, String words) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            OperatorReply.Refused.class,
            refused -> {
              assertThat(refused.message()).contains(words);
              assertThat(refused.retry()).isFalse();
            });
    assertThat(rig.cluster.map().inForce().ruleFiles()).isEqualTo(Map.of("all", FIRST));
  }
}
