package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node whose clock has just stopped must not take a timely event for one from the future. */
class PostToAWakingNodeTest extends ClusterScenario {
  private static final String RULES =
      """
      event close(id: key)
      event reopen(id: key)
      event hold(id: key)
      rule closed per id { expect no hold after close until reopen }
      """;
  private static final Shape TWO_NODES = new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30));

  private final Operator operator = new Operator(cluster);
  private final byte[] values = new byte[64];

  PostToAWakingNodeTest() {
    super(TWO_NODES, RULES);
  }

  @Test
  void aHoldAfterAReopenThatWasPostedOnTimeIsNoViolation() {
    Application shop = connect("shop", "close", "hold");
    run(2_000);
    // The lane's primary is the node that follows the other's clock.
    Host primary = world.host(1);
    for (int seed = 0; cluster.map().log(0).primary().node() != 1 && seed < 20; seed++) {
      operator.await(new OperatorRequest.Shuffle(OperatorRequest.Shuffle.Move.MOVE_LOG, seed));
      run(2_000);
    }
    assertThat(cluster.map().log(0).primary().node()).isEqualTo(1);
    send(primary, List.of(), world.trueTimeNs(), false);
    run(500);
    primary.suspend();
    run(2_000);
    shop.emit("close", Map.of("id", "a"));
    run(1_000);
    primary.resume();
    // The bank's clock is exactly right.
    long reopenedNs = world.trueTimeNs();
    int length = Keys.pack("a", values, 0);
    Post.Line line = new Post.Line(0, 0, reopenedNs, Post.ABSENT, false, -1, 0, length);
    send(primary, List.of(line), reopenedNs, true);
    run(5_000);
    shop.emit("hold", Map.of("id", "a"));
    run(60_000);

    assertThat(subscriber.violations()).isEmpty();
  }

  private void send(Host node, List<Post.Line> lines, long promiseNs, boolean closes) {
    Post.OwnTimes times = new Post.OwnTimes(0, promiseNs, closes);
    Post.Part part = new Post.Part("bank", Post.Numbering.CLIENT, 1, 0, times, lines);
    Post post =
        new Post(List.of(RuleSet.compile(RULES).event("reopen")), List.of(part), values, null);
    for (int tries = 0; tries < 50; tries++) {
      long nowNs = node.monotonicNs();
      PostDesk.Submit submit = new PostDesk.Submit(post, false, true, nowNs, nowNs);
      var answer = operator.await(PostDesk.address(node.id()), submit, Duration.ofSeconds(5));
      if (answer.orElse(null) instanceof Post.Taken) {
        return;
      }
      run(200);
    }
    throw new AssertionError("the post was never taken");
  }
}
