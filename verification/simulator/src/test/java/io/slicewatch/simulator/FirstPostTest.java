package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cluster's first post without times settles a hold that an emitter has sent. */
class FirstPostTest extends ClusterScenario {
  FirstPostTest() {
    super(Shape.PLAIN, LeaseScenario.TEXT);
  }

  @Test
  void thatIsNoGap() {
    captureAfterAWaitInTheNode(Duration.ofMillis(10));
  }

  @Test
  @KnownBug("N8505")
  void norIsItOnANodeThatIsSlowToReadIt() {
    captureAfterAWaitInTheNode(Duration.ofMillis(900));
  }

  private void captureAfterAWaitInTheNode(Duration wait) {
    run(5000);
    connect("till", "hold").emit("hold", Map.of("id", "a"));
    run(2000);
    Post capture = new Posted(LeaseScenario.RULES).event("shop", "capture", "a").unnumbered();
    long nowNs = world.host(0).monotonicNs();
    var submit = new PostDesk.Submit(capture, false, false, nowNs - wait.toNanos(), nowNs);
    new Operator(cluster).ask(PostDesk.address(0), submit, _ -> {});
    run(8000);

    assertThat(subscriber.verdicts()).isEmpty();
  }
}
