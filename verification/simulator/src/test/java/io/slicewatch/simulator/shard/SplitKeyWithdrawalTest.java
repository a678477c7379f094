package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hot account is cut in two, and its upper shard is a few seconds behind when news comes. */
class SplitKeyWithdrawalTest {
  private static final String RULES =
      """
      event hold(account: key)
      event close(account: key)
      event reopen(account: key)
      rule no_hold_on_closed_account per account {
        state start  { on close -> closed }
        state closed { on hold fail "closed"  on reopen -> done }
      }
      """;
  private static final Shape SIX_NODES = new Shape(6, 6, 2, 2, 1L << 30, Duration.ofSeconds(30));
  private static final Map<String, Object> HOT = Map.of("account", "hot");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyViolationThatALateEventAvertsIsWithdrawn(boolean upperShardLags) {
    try (ShardRig rig = new ShardRig(RULES, SIX_NODES)) {
      Application accounts = rig.source("accounts", "close", "hold");
      List<Integer> upper = cutInsideTheAccount(rig, accounts);
      accounts.emit("close", HOT);
      rig.run(1);
      Application newcomer =
          new Application(
              rig.cluster, "newcomer", List.of(RuleSet.compile(RULES).event("reopen")), 1 << 20, 9);
      rig.world.network().isolate(newcomer.host().id());
      newcomer.emit("reopen", HOT);
      rig.run(2);

      rig.world
          .network()
          .setFilter((_, to, message) ->
              upperShardLags && upper.contains(to.node()) && message instanceof Delivery);
      rig.play(40, 1, _ -> accounts.emit("hold", HOT));
      rig.run(1);
      rig.world.network().healAll();
      rig.await(newcomer::isWatched);
      rig.run(2);
      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(60);

      List<Verdict> violations = rig.subscriber.violations();
      assertThat(violations).hasSize(40);
      assertThat(
              rig.subscriber.verdicts().stream()
                  .map(Verdict::withdraws)
                  .filter(Objects::nonNull)
                  .count())
          .as("the withdrawals")
          .isEqualTo(40);
    }
  }

  /** Returns the nodes that run the upper piece, none of which runs the lower. */
  private static List<Integer> cutInsideTheAccount(ShardRig rig, Application accounts) {
    Program program = new Programs().latest(rig.cluster.map());
    PositionRange account =
        Binding.of(program.rule(0), Map.of("account", "hot")).range(program, program.rule(0));
    for (int choice = 0; ; choice++) {
      List<Integer> lower = nodesOf(rig, account.first());
      List<Integer> upper = nodesOf(rig, account.last());
      boolean isCut =
          rig.copies().stream().anyMatch(copy -> account.contains(copy.firstPosition()));
      if (isCut && Collections.disjoint(lower, upper)) {
        return upper;
      }
      rig.play(3000, 4, _ -> accounts.emit("hold", HOT));
      rig.shuffle(isCut ? Move.MOVE_SHARD : Move.SPLIT_SHARD, choice);
      rig.await(rig::isSettled);
    }
  }

  private static List<Integer> nodesOf(ShardRig rig, long position) {
    return rig.copies().stream()
        .filter(c -> new PositionRange(c.firstPosition(), c.lastPosition()).contains(position))
        .map(ShardCopy::node)
        .toList();
  }
}
