package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.control.balance.Sizing;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which lanes take posts and bridges, in a cluster that grows from two lanes to five. */
class HomeLanesTest extends ClusterScenario {
  private static final String TEXT =
      """
      event charge(id: key)
      rule once per id {
        state start   { on charge -> charged }
        state charged { on charge fail "twice" }
      }
      """;
  private static final RuleSet RULES = RuleSet.compile(TEXT);
  private static final int NODES = 5;
  private static final int NAMES = 40;
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Operator operator = new Operator(cluster);

  HomeLanesTest() {
    super(new Shape(NODES, NODES, 2, 2, 1L << 30, Duration.ofSeconds(30)), TEXT);
  }

  @BeforeEach
  void settle() {
    run(20_000);
  }

  @Test
  void postsSpreadOverLanesThatWereAddedBeforeTheFirst() {
    grow();
    postFromEveryName(0);

    assertThat(acceptedByLane()).hasSize(NODES).allMatch(accepted -> accepted > 0);
  }

  @Test
  @KnownBug("N5952")
  void andOverThoseThatAreAddedLater() {
    assertThat(post(0, "early")).isInstanceOf(Post.Taken.class);
    grow();
    postFromEveryName(0);

    assertThat(acceptedByLane()).allMatch(accepted -> accepted > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1500, 0, 20, 40, 60, 80, 100, 130, 160, 200, 300, 400, 500, 700})
  void aRetryCountsOnceWheneverTheFirstPostCame(int msAfterTheChangeBegan) {
    if (msAfterTheChangeBegan < 0) {
      post(0, "name-0");
    }
    beginToGrow();
    run(Math.max(0, msAfterTheChangeBegan));
    postFromEveryName(0);
    run(5000);
    postFromEveryName(1);
    run(5000);

    assertThat(acceptedByLane().stream().reduce(0L, Long::sum)).isEqualTo(NAMES);
    assertThat(subscriber.violations()).isEmpty();
  }

  @Test
  void aNodeThatHasMissedTheGrowthSendsNoPostToAnOldHome() {
    grow();
    Post post = new Posted(RULES).event("shop", "charge", "a").numbered(0);
    var forward = new PostDesk.Forward(1, post, false, Integer.MAX_VALUE);

    assertThat(operator.await(cluster.map().log(0).primary(), forward, PATIENCE)).isEmpty();
    assertThat(acceptedByLane()).containsOnly(0L);
  }

  @Test
  void aBridgeIsLetInThoughItsEventsMayBeOlderThanItsLane() {
    grow();
    List<Application> bridges =
        IntStream.range(0, 12).mapToObj(i -> startBridge("bridge-" + i)).toList();

    assertThat(world.runUntil(() -> bridges.stream().allMatch(Application::isWatched), PATIENCE))
        .isTrue();
    assertThat(statuses().subList(2, NODES)).anyMatch(lane -> lane.openSources() > 0);
  }

  @Test
  void oneThatCameBeforeTheGrowthKeepsItsHome() {
    Application bridge = startBridge("bridge");
    assertThat(world.runUntil(bridge::isWatched, PATIENCE)).isTrue();
    grow();

    assertThat(cluster.map().control().homeLanes()).isZero();
  }

  private Application startBridge(String name) {
    return new Application(
        cluster, name, List.of(RULES.event("charge")), 1 << 16, 0, Duration.ofSeconds(10));
  }

  private void beginToGrow() {
    var more = OperatorRequest.SetValue.of(Sizing.LANES, Integer.toString(NODES));
    assertThat(operator.await(Address.agent(0), more, PATIENCE))
        .containsInstanceOf(OperatorReply.Done.class);
    assertThat(world.runUntil(() -> cluster.map().control().newLanes() > 0, PATIENCE)).isTrue();
  }

  private void grow() {
    beginToGrow();
    assertThat(world.runUntil(() -> cluster.map().lanes().size() == NODES, PATIENCE)).isTrue();
    run(2000);
  }

  private void postFromEveryName(int turn) {
    for (int i = 0; i < NAMES; i++) {
      assertThat(post((i + turn) % NODES, "name-" + i)).isInstanceOf(Post.Taken.class);
    }
  }

  private Message post(int node, String name) {
    long nowNs = world.host(node).monotonicNs();
    Post post = new Posted(RULES).event(name, "charge", name).numbered(0);
    var submit = new PostDesk.Submit(post, false, false, nowNs, nowNs);
    return operator.await(PostDesk.address(node), submit, PATIENCE).orElseThrow();
  }

  private List<Long> acceptedByLane() {
    return statuses().stream().map(LaneStatus::accepted).toList();
  }

  private List<LaneStatus> statuses() {
    return cluster.map().lanes().stream()
        .map(lane -> operator.await(lane.primary(), new LaneMessage.Query(false), PATIENCE))
        .map(answer -> (LaneStatus) answer.orElseThrow())
        .toList();
  }
}
