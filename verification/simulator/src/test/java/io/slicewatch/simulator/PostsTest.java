package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that came over HTTP, through the faults of their lane. */
class PostsTest {
  private static final String RULES =
      """
      event odd(id: key)
      event even(id: key)
      rule every_event per id { state start { on odd or even fail "seen" } }
      """;
  private static final List<EventSchema> SCHEMAS =
      List.of(RuleSet.compile(RULES).event("even"), RuleSet.compile(RULES).event("odd"));
  private static final Duration ANSWER_WAIT = Duration.ofMillis(400);

  private static final class Rig {
    final SimulatedWorld world;
    final SimulatedCluster cluster;
    final SimulatedSubscriber subscriber;
    final Operator operator;

    Rig(long seed) {
      world = new SimulatedWorld(seed);
      cluster = new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
      subscriber = new SimulatedSubscriber(cluster);
      operator = new Operator(cluster);
      world.runFor(Duration.ofSeconds(5));
    }

    Host primary() {
      return world.host(cluster.map().log(0).primary().node());
    }

    Optional<Message> send(Post post, Duration wait) {
      long nowNs = primary().monotonicNs();
      PostDesk.Submit submit = new PostDesk.Submit(post, false, true, nowNs, nowNs);
      return operator.await(PostDesk.address(primary().id()), submit, wait);
    }

    void sendUntilTaken(Post post) {
      assertThat(
              IntStream.range(0, 500)
                  .anyMatch(_ -> send(post, ANSWER_WAIT).orElse(null) instanceof Post.Taken))
          .isTrue();
    }

    void assertEachSeenOnce(int events) {
      world.runFor(Duration.ofSeconds(15));
      assertThat(subscriber.verdicts()).allMatch(Verdict::isViolation);
      assertThat(
              subscriber.violations().stream()
                  .sorted(Comparator.comparingLong(Verdict::timeNs))
                  .map(verdict -> verdict.binding().get("id")))
          .containsExactlyElementsOf(
              IntStream.range(0, events).mapToObj(Integer::toString).toList());
      world.shutDown();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void repeatedPostsCountOnceAndInOrderWhileTheirLaneFailsOver(long seed) {
    Rig rig = new Rig(seed);
    Random random = new Random(seed);
    int next = 0;
    for (int round = 0; round < 6; round++) {
      int count = 1 + random.nextInt(3);
      var _ = rig.send(post(next, count), Duration.ofNanos(random.nextInt(6_000_000)));
      Host victim = rig.primary();
      if (random.nextBoolean()) {
        victim.kill();
      } else {
        victim.losePower();
      }
      count += random.nextInt(3);
      rig.sendUntilTaken(post(next, count));
      rig.cluster.boot(victim);
      rig.world.runFor(Duration.ofSeconds(random.nextInt(20, 60)));
      rig.sendUntilTaken(post(0, 1));
      next += count;
    }
    rig.assertEachSeenOnce(next);
  }

  @Test
  void fullDisksAreBackpressureAndTakeNothing() {
    Rig rig = new Rig(1);
    rig.sendUntilTaken(post(0, 2));

    rig.cluster.hosts().forEach(host -> host.disk().setCapacity(100 << 20));
    rig.world.runFor(Duration.ofSeconds(3));
    assertThat(rig.send(post(2, 5), Duration.ofSeconds(5))).containsInstanceOf(Post.Busy.class);
    rig.cluster.hosts().forEach(host -> host.disk().setCapacity(100L << 30));

    rig.sendUntilTaken(post(2, 1));
    assertThat(rig.send(post(4, 1), Duration.ofSeconds(5)))
        .contains(new Post.Conflict(Post.Conflict.Cause.OUT_OF_SEQUENCE, 3));
    rig.sendUntilTaken(post(3, 2));
    rig.assertEachSeenOnce(5);
  }

  /** Events whose keys are their sequence numbers. A post declares only the types that it uses. */
  private static Post post(int firstSequence, int count) {
    List<EventSchema> schemas = count == 1 ? List.of(SCHEMAS.get(firstSequence % 2)) : SCHEMAS;
    byte[] values = new byte[1024];
    List<Post.Line> lines = new ArrayList<>();
    for (int i = 0, at = 0; i < count; i++) {
      int end = Keys.pack(Integer.toString(firstSequence + i), values, at);
      int schema = schemas.indexOf(SCHEMAS.get((firstSequence + i) % 2));
      lines.add(new Post.Line(i, schema, Post.ABSENT, Post.ABSENT, false, -1, at, end - at));
      at = end;
    }
    return new Post(
        schemas,
        List.of(new Post.Part("client", Post.Numbering.CLIENT, 1, firstSequence, null, lines)),
        values,
        null);
  }
}
