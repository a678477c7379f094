package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A numbered client cannot send its next request until the last is answered. When the cluster takes
 * over 1 s to answer, that is trouble, and the events that queued meanwhile must not be blamed.
 */
class SlowAnswersTest extends ClusterScenario {
  private static final String TEXT =
      """
      event hold(id: key)
      event capture(id: key)
      rule captured per id { expect hold followed by capture within 5s }
      """;
  private static final RuleSet RULES = RuleSet.compile(TEXT);

  private final Operator operator = new Operator(cluster);

  private Posted backlog = new Posted(RULES);
  private int waiting;
  private long sequence;
  private boolean unanswered;

  SlowAnswersTest() {
    super(Shape.PLAIN, TEXT);
  }

  /** Each hold is captured with 1.1 s to spare. Syncs of 1 ms are the control. */
  @ParameterizedTest
  @ValueSource(ints = {1, 600, 700, 800, 810, 860, 950})
  void slowDisksMakeNoFalseViolation(int syncMs) {

    world.runFor(Duration.ofSeconds(20));
    for (int tick = 0; tick < 700 || (waiting > 0 && tick < 1000); tick++) {
      if (tick == 100) {
        cluster.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(syncMs)));
      }
      if (tick < 600) {
        happen("hold", tick);
      }
      if (tick >= 39 && tick < 639) {
        happen("capture", tick - 39);
      }
      postBacklog();
      world.runFor(Duration.ofMillis(100));
    }
    world.runFor(Duration.ofSeconds(30));
    assertThat(unanswered).isFalse();
    assertThat(waiting).isZero();
    assertThat(subscriber.violations().size()).isZero();

    cluster.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(1)));
    world.runFor(Duration.ofSeconds(30));
    happen("hold", 9999);
    postBacklog();
    world.runFor(Duration.ofSeconds(10));
    assertThat(subscriber.violations())
        .extracting(violation -> violation.binding().get("id"))
        .containsExactly("hold-9999");
  }

  /** The node takes a post and answers at once, but the client hears nothing until it retries. */
  @ParameterizedTest
  @ValueSource(ints = {12, 20, 50})
  void noViolationStandsOnEventsBehindALostAnswer(int timeoutTicks) {
    world.runFor(Duration.ofSeconds(20));
    List<Post> lost = new ArrayList<>();
    for (int tick = 0; tick < 300; tick++) {
      if (tick < 200) {
        happen("hold", tick);
      }
      if (tick >= 39 && tick < 239) {
        happen("capture", tick - 39);
      }
      if (tick == 100) {
        lost.add(takeBacklog());
        post(lost.getFirst(), () -> {});
      } else if (tick == 100 + timeoutTicks) {
        post(lost.getFirst(), () -> unanswered = false);
      }
      postBacklog();
      world.runFor(Duration.ofMillis(100));
    }

    assertOnlyATrueViolationStands();
  }

  /** The node's monotonic clock stops too, and lanes notice a silence only after 1.2 s. */
  @ParameterizedTest
  @ValueSource(ints = {1_020, 1_060, 1_100})
  void noViolationStandsOnEventsBehindASuspendedNodesAnswer(int suspendedMs) {
    world.runFor(Duration.ofSeconds(20));
    happen("hold", 0);
    postBacklog();
    world.runFor(Duration.ofMillis(4_100));
    happen("hold", 1);
    postBacklog();
    world.runFor(Duration.ofMillis(1));
    assertThat(unanswered).isTrue();
    happen("capture", 0);
    happen("capture", 1);
    world.host(0).suspend();
    world.runFor(Duration.ofMillis(suspendedMs));
    world.host(0).resume();
    while (waiting > 0) {
      world.runFor(Duration.ofMillis(10));
      postBacklog();
    }

    assertOnlyATrueViolationStands();
  }

  @Test
  void logsStayOffASlowDiskUntilItHasRecovered() {
    world.runFor(Duration.ofSeconds(70));
    Host slow = cluster.hosts().getLast();
    slow.disk().setSyncTime(Duration.ofMillis(450));
    for (int tick = 0; tick < 900; tick++) {
      happen("hold", tick);
      postBacklog();
      world.runFor(Duration.ofMillis(100));
      assertThat(tick > 300 && holdsALog(slow)).as("it holds a log at tick %d", tick).isFalse();
    }

    slow.disk().setSyncTime(Duration.ofMillis(1));
    // Three logs may lie evenly on the other three nodes, so one of those must give its share up.
    cluster.hosts().getFirst().disk().setSyncTime(Duration.ofMillis(450));
    for (int tick = 900; tick < 1500; tick++) {
      happen("hold", tick);
      postBacklog();
      world.runFor(Duration.ofMillis(100));
    }
    assertThat(cluster.map().logs())
        .anyMatch(log -> log.open().holders().getFirst() == slow.id())
        .anyMatch(log -> log.open().holders().getLast() == slow.id());
  }

  @Test
  void logsStayOffADiskThatIsSlowOnlyUnderThem() {
    world.runFor(Duration.ofSeconds(70));
    Host slow = cluster.hosts().getLast();
    int ticksWithALog = 0;
    for (int tick = 0; tick < 1200; tick++) {
      boolean holds = holdsALog(slow);
      ticksWithALog += holds && tick > 300 ? 1 : 0;
      slow.disk().setSyncTime(Duration.ofMillis(holds ? 450 : 1));
      // With one disk that is always slow, the other three must share the logs.
      cluster.hosts().getFirst().disk().setSyncTime(Duration.ofMillis(450));
      happen("hold", tick);
      postBacklog();
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(ticksWithALog).isLessThan(90);
  }

  private void assertOnlyATrueViolationStands() {
    world.runFor(Duration.ofSeconds(30));
    happen("hold", 9999);
    postBacklog();
    world.runFor(Duration.ofSeconds(10));

    // A deadline is reported if it passes before anything has told of trouble.
    List<VerdictId> withdrawn =
        subscriber.verdicts().stream().map(Verdict::withdraws).filter(Objects::nonNull).toList();
    assertThat(subscriber.violations())
        .filteredOn(violation -> !withdrawn.contains(violation.id()))
        .extracting(violation -> violation.binding().get("id"))
        .containsExactly("hold-9999");
  }

  private boolean holdsALog(Host host) {
    return cluster.map().logs().stream().anyMatch(log -> log.open().holders().contains(host.id()));
  }

  private void happen(String type, int id) {
    backlog.event("shop", type, "hold-" + id);
    waiting++;
  }

  private void postBacklog() {
    if (!unanswered && waiting > 0) {
      post(takeBacklog(), () -> unanswered = false);
    }
  }

  private Post takeBacklog() {
    Post post = backlog.numbered(sequence);
    unanswered = true;
    sequence += waiting;
    backlog = new Posted(RULES);
    waiting = 0;
    return post;
  }

  private void post(Post post, Runnable whenAnswered) {
    long nowNs = world.host(0).monotonicNs();
    operator.ask(
        PostDesk.address(0),
        new PostDesk.Submit(post, false, false, nowNs, nowNs),
        answer -> {
          assertThat(answer).isInstanceOf(Post.Taken.class);
          whenAnswered.run();
        });
  }
}
