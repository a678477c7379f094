package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorReply.RuleOutcome;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.simulator.cluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule whose events the cluster has never accepted, beside applications that ran before it. */
class FirstDayTest {
  private static final String EVENTS = "event charged(order: key) event refunded(order: key) ";
  private static final Map<String, String> RULES =
      Map.of(
          "all", EVENTS + "rule paid per order { expect refunded only after charged within 20s }");

  @ParameterizedTest
  @CsvSource({"false, false, true", "false, true, false", "true, false, false"})
  void aRefundOfAnEarlierChargeIsASuspectUnlessThePastIsDenied(
      boolean noPast, boolean fresh, boolean isGap) {
    try (ShardRig rig = cluster(noPast)) {
      for (boolean dryRun : List.of(true, false)) {
        assertThat(apply(rig, fresh, dryRun).rules())
            .containsExactly(new RuleOutcome("paid", RuleOutcome.Kind.ADDED, isGap));
      }
      var shop = rig.source("shop", "refunded");
      rig.run(1);
      shop.emit("refunded", Map.of("order", "early"));
      rig.run(25);
      shop.emit("refunded", Map.of("order", "late"));
      rig.run(3);

      assertThat(rig.violated("paid", "order"))
          .isEqualTo(isGap ? List.of("late") : List.of("early", "late"));
      assertThat(suspects(rig)).isEqualTo(isGap ? List.of("early") : List.of());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false, true", "false, true, false", "true, false, false"})
  void thePastLastsUntilTheFirstEventIfApplicationsBeginLater(
      boolean noPast, boolean fresh, boolean isGap) {
    try (ShardRig rig = cluster(noPast)) {
      apply(rig, fresh, false);
      rig.run(40);
      var shop = rig.source("shop", "refunded");
      rig.run(1);
      shop.emit("refunded", Map.of("order", "early"));
      rig.run(25);
      // Neither another type's first event nor another lane's begins anything.
      for (int i = 0; i < 4; i++) {
        var till = rig.source("till" + i, "charged", "refunded");
        rig.run(1);
        till.emit("charged", Map.of("order", "good" + i));
        till.emit("refunded", Map.of("order", "good" + i));
      }
      rig.run(1);
      shop.emit("refunded", Map.of("order", "late"));
      rig.run(3);

      assertThat(rig.violated("paid", "order"))
          .isEqualTo(isGap ? List.of("late") : List.of("early", "late"));
      assertThat(suspects(rig)).isEqualTo(isGap ? List.of("early") : List.of());
    }
  }

  /** Whatever the cluster before it had accepted, the applications have yet to reach this one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesInAClusterThatWasRestoredFromABackup(boolean noPast) {
    try (ShardRig rig = new ShardRig("event other(id: key)")) {
      rig.operator.await(OperatorRequest.SetValue.of(Settings.NO_PAST, noPast ? "" : null));
      rig.operator.await(OperatorRequest.SetValue.of(Settings.RESTORED_FROM, "a backup"));
      rig.run(1);
      apply(rig, false, false);
      rig.run(40);
      var shop = rig.source("shop", List.of(RuleSet.compile(EVENTS).event("refunded")));
      rig.run(1);
      shop.emit("refunded", Map.of("order", "early"));
      rig.run(25);
      shop.emit("refunded", Map.of("order", "late"));
      rig.run(3);

      assertThat(rig.violated("paid", "order")).containsExactly("late");
      assertThat(suspects(rig)).containsExactly("early");
    }
  }

  @Test
  void itEndsAtTheEarliestEventThoughALaterOneReachesTheLaneFirst() {
    Shape oneLane = new Shape(3, 3, 1, 2, 1L << 30, Duration.ofSeconds(30));
    try (ShardRig rig = cluster(false, oneLane)) {
      apply(rig, false, false);
      rig.run(40);
      var slow = rig.source("slow", "refunded");
      var quick = rig.source("quick", "refunded");
      rig.run(1);
      slow.host().pause();
      slow.emit("refunded", Map.of("order", "earlier"));
      rig.run(2);
      quick.emit("refunded", Map.of("order", "later"));
      rig.run(1);
      slow.host().resume();
      rig.run(5);

      assertThat(rig.violated("paid", "order")).isEmpty();
      assertThat(suspects(rig)).containsExactlyInAnyOrder("earlier", "later");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRefusedTrialPostIsNoFirstEvent(boolean precedesTheRule, boolean hasKeys) {
    try (ShardRig rig = cluster(false)) {
      if (precedesTheRule) {
        refuseACharge(rig, hasKeys);
      }
      apply(rig, false, false);
      rig.run(2);
      if (!precedesTheRule) {
        refuseACharge(rig, hasKeys);
      }
      rig.run(40);
      var shop = rig.source("shop", "refunded");
      rig.run(1);
      shop.emit("refunded", Map.of("order", "early"));
      rig.run(25);
      shop.emit("refunded", Map.of("order", "late"));
      rig.run(3);

      assertThat(rig.violated("paid", "order")).containsExactly("late");
      assertThat(suspects(rig)).contains("early");
    }
  }

  /** It is overdue at the change, as a bridge with a delay always is. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsASourceThatMayStillBringOne(boolean bringsOne) {
    try (ShardRig rig = cluster(false)) {
      var slow = rig.source("slow", "charged");
      rig.run(1);
      slow.host().pause();
      if (bringsOne) {
        slow.emit("charged", Map.of("order", "good"));
      }
      rig.run(2);
      apply(rig, false, false);
      rig.run(5);
      slow.host().resume();
      rig.run(40);
      var shop = rig.source("shop", "refunded");
      rig.run(1);
      shop.emit("refunded", Map.of("order", "first"));
      rig.run(3);

      assertThat(rig.violated("paid", "order")).hasSize(bringsOne ? 1 : 0);
      assertThat(suspects(rig)).hasSize(bringsOne ? 0 : 1);
    }
  }

  private static void refuseACharge(ShardRig rig, boolean hasKeys) {
    Posted lines = new Posted(RuleSet.compile(EVENTS));
    Post post =
        (hasKeys ? lines.event("trial", "charged", "x") : lines.keyless("trial", "charged"))
            .unnumbered();
    long nowNs = rig.world.host(0).monotonicNs();
    PostDesk.Submit refused = new PostDesk.Submit(post, true, false, nowNs, nowNs);
    assertThat(rig.operator.await(PostDesk.address(0), refused, Duration.ofSeconds(5)))
        .containsInstanceOf(Post.Noted.class);
    rig.run(3);
  }

  @Test
  void thatPastDoesNotExcuseTheFirstEventsOwnDeadline() {
    try (ShardRig rig = cluster(false)) {
      String rule = "rule back per order { expect charged followed by refunded within 5s }";
      rig.operator.await(
          new OperatorRequest.ApplyRules(Map.of("all", EVENTS + rule), false, false));
      rig.run(20);
      var shop = rig.source("shop", "charged", "refunded");
      rig.run(1);
      shop.emit("charged", Map.of("order", "first"));
      rig.run(2);
      shop.emit("charged", Map.of("order", "second"));
      shop.emit("refunded", Map.of("order", "second"));
      rig.run(8);

      assertThat(rig.violated("back", "order")).containsExactly("first");
      assertThat(suspects(rig)).isEmpty();
    }
  }

  @Test
  void aResumedRuleHasAPastToo() {
    try (ShardRig rig = cluster(false)) {
      apply(rig, true, false);
      for (boolean resume : List.of(false, true)) {
        rig.operator.await(
            new OperatorRequest.SuspendRules(List.of("paid"), resume, new Author("", "")));
      }
      var shop = rig.source("shop", "refunded");
      rig.run(1);
      shop.emit("refunded", Map.of("order", "early"));
      rig.run(3);

      assertThat(suspects(rig)).containsExactly("early");
    }
  }

  private static ShardRig cluster(boolean noPast) {
    return cluster(noPast, Shape.PLAIN);
  }

  private static ShardRig cluster(boolean noPast, Shape shape) {
    ShardRig rig = new ShardRig(EVENTS, shape);
    rig.operator.await(OperatorRequest.SetValue.of(Settings.NO_PAST, noPast ? "" : null));
    rig.run(1);
    return rig;
  }

  private static OperatorReply.Applied apply(ShardRig rig, boolean fresh, boolean dryRun) {
    return (OperatorReply.Applied)
        rig.operator.await(new OperatorRequest.ApplyRules(RULES, fresh, dryRun)).orElseThrow();
  }

  private static List<String> suspects(ShardRig rig) {
    return rig.inconclusive().stream()
        .flatMap(verdict -> verdict.binding().values().stream())
        .toList();
  }
}
