package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A source that nobody waited for posts a hold, whose bound may reach back before a close. */
class PartlyLateReaderTest extends ClusterScenario {
  private static final long MS = 1_000_000;
  private static final String RULES =
      """
      event close(account: key) event hold(account: key)
      rule closed per account { expect no hold after close }
      """;

  PartlyLateReaderTest() {
    super(Shape.PLAIN, RULES);
  }

  @Test
  void itsFailureIsASuspectIfTheCloseWasJudgedWithoutIt() {
    closeAndHold(600, 900);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).anyMatch(Verdict::suspect);
  }

  @Test
  void itIsAViolationIfItsBoundReachesNoJudgedTime() {
    closeAndHold(600, 1);

    assertThat(subscriber.verdicts()).singleElement().matches(Verdict::isViolation);
  }

  private void closeAndHold(int afterMs, int boundMs) {
    Application bank = connect("bank", "close");
    run(5000);
    bank.emit("close", Map.of("account", "a"));
    run(afterMs);
    long timeNs = world.trueTimeNs() + 50 * MS;
    Post hold =
        new Posted(RuleSet.compile(RULES))
            .line("shop", "hold", "a", timeNs, Post.ABSENT, false)
            .as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(boundMs * MS, timeNs, true));
    long nowNs = world.host(0).monotonicNs();
    new Operator(cluster)
        .ask(PostDesk.address(0), new PostDesk.Submit(hold, false, false, nowNs, nowNs), _ -> {});
    run(5000);
  }
}
