package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A desk whose lane is slow, so that it has sent a post twice. The test answers for the lane. */
class PostDeskTest {
  private static final String RULES =
      "event tick(id: key) rule r per id { state s { on tick fail \"x\" } }";
  private static final Post.Busy BUSY = new Post.Busy("behind");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final Operator operator = new Operator(cluster);
  private final List<PostDesk.Forward> copies = new ArrayList<>();
  private final Post post = new Posted(RuleSet.compile(RULES)).event("", "tick", "a").unnumbered();
  private final List<Message> answers = new ArrayList<>();

  /** It has no lane, so its messages cross the network. */
  private final int node;

  PostDeskTest() {
    world.runFor(Duration.ofSeconds(5));
    world
        .network()
        .setFilter((_, _, message) -> message instanceof PostDesk.Forward copy && copies.add(copy));

    node =
        cluster.hosts().stream()
            .map(Host::id)
            .filter(
                id -> cluster.map().lanes().stream().noneMatch(lane -> lane.primary().node() == id))
            .findFirst()
            .orElseThrow();
    long nowNs = world.host(node).monotonicNs();
    operator.ask(
        PostDesk.address(node),
        new PostDesk.Submit(post, false, false, nowNs, nowNs),
        answers::add);
    world.runUntil(() -> copies.size() == 2, Duration.ofSeconds(1));
  }

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void backpressureOnOneCopyIsNotPassedOnWhileAnotherMayBeTaken() {
    Post.Taken taken = new Post.Taken(0, false, Map.of(), Tag.bare(1), 0);

    answer(BUSY);
    answer(taken);

    assertThat(answers).containsExactly(taken);
  }

  @Test
  void backpressureOnEveryCopyIs() {
    answer(BUSY);
    answer(BUSY);

    assertThat(answers).containsExactly(BUSY);
  }

  @Test
  void andTheFirstLaneIsToldThatAPostWasTurnedAway() {
    answer(BUSY);
    answer(BUSY);
    Set<Address> told = new HashSet<>();
    world
        .network()
        .addObserver((_, to, message) -> {
          if (message instanceof PostDesk.Report report && report.keptOut() != null) {
            told.add(to);
          }
        });
    world.runFor(Duration.ofMillis(500));

    assertThat(told).containsExactly(cluster.map().lanes().getFirst().primary());
  }

  @Test
  void backpressureIsNotPassedOnWhileACopyThatOlderRulesReadMayBeTaken() {
    answer(new Post.Stale(1));
    PostDesk.Reread again = (PostDesk.Reread) answers.removeFirst();
    copies.clear();
    long nowNs = world.host(node).monotonicNs();
    operator.ask(
        PostDesk.address(node),
        new PostDesk.Submit(post, false, false, nowNs, nowNs, 1, again),
        answers::add);
    world.runUntil(() -> !copies.isEmpty(), Duration.ofSeconds(1));

    answer(BUSY);

    assertThat(answers).singleElement().isInstanceOf(PostDesk.Unanswered.class);
  }

  private void answer(LaneMessage answer) {
    operator.ask(
        PostDesk.address(node), PostDesk.Return.of(copies.getFirst().id(), answer), _ -> {});
    world.runFor(Duration.ofMillis(10));
  }
}
