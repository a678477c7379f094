package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.Verdict;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two copies of a numbered post, whose tag places it half a second ahead, reach two nodes. */
class OvertakenPostsTest extends LeaseScenario {
  private static final long MS = 1_000_000;

  OvertakenPostsTest() {
    super(Release.THIRD_LEVEL);
  }

  /** The second copy's answer waits for slow disks, which says nothing of when it came. */
  @ParameterizedTest
  @CsvSource({"0, false", "300, true"})
  void thatIsAGapOnlyIfTheOneThatIsTakenCameWellAfterTheOther(int heldUpMs, boolean isGap) {
    operator.await(new OperatorRequest.FinalizeUpgrade());
    run(5000);
    assertThat(cluster.map().level()).isEqualTo(Release.FOURTH_LEVEL);

    assertThat(twoCopiesMakeAGap(heldUpMs)).isEqualTo(isGap);
  }

  @Test
  @KnownBug("N8506")
  void alsoBeforeAnUpgradeIsFinalized() {
    assertThat(twoCopiesMakeAGap(0)).isFalse();
  }

  private boolean twoCopiesMakeAGap(int heldUpMs) {
    cluster.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(110)));
    Post post =
        new Posted(RULES)
            .line("shop", "charge", "a", Post.ABSENT, world.trueTimeNs() + 500 * MS, false)
            .numbered(0);

    send(healthy, post, 0);
    run(10);
    send(troubled, post, heldUpMs);
    run(5000);
    return subscriber.verdicts().stream().map(Verdict::gaps).anyMatch(gaps -> !gaps.isEmpty());
  }

  private void send(int node, Post post, int heldUpMs) {
    long nowNs = world.host(node).monotonicNs();
    var submit = new PostDesk.Submit(post, false, false, nowNs - heldUpMs * MS, nowNs);
    operator.ask(PostDesk.address(node), submit, _ -> {});
  }
}
