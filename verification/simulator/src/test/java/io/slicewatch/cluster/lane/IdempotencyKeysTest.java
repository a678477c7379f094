package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An idempotency key belongs to its post's first source. */
class IdempotencyKeysTest {
  private static final String RULES =
      "event tick(id: key) rule r per id { state s { on tick fail \"x\" } }";
  private static final long BODY = 5;
  private static final long OTHER_BODY = 9;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final Operator operator = new Operator(cluster);

  /** It has no lane, so its messages cross the network. */
  private final Host node;

  IdempotencyKeysTest() {
    world.runFor(Duration.ofSeconds(5));
    node =
        cluster.hosts().stream()
            .filter(host ->
                cluster.map().lanes().stream()
                    .noneMatch(lane -> lane.primary().node() == host.id()))
            .findFirst()
            .orElseThrow();
  }

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void eachSourceHasItsOwnKeys() {
    List<String> sources = List.of(sourceIn(1, 0), sourceIn(1, 1), sourceIn(0, 0));

    assertThat(sources).allMatch(source -> repeated(post(source, BODY)) == 0);
    assertThat(sources).allMatch(source -> repeated(post(source, BODY)) == 1);
  }

  @Test
  void ofTwoBodiesAtOnceOnlyOneIsTaken() {
    List<Message> answers = new ArrayList<>();
    operator.ask(PostDesk.address(node.id()), submit(sourceIn(0, 0), BODY), answers::add);
    operator.ask(PostDesk.address(node.id()), submit(sourceIn(0, 0), OTHER_BODY), answers::add);
    world.runFor(Duration.ofSeconds(2));

    assertThat(answers).hasSize(2).filteredOn(IdempotencyKeysTest::isReuse).hasSize(1);
  }

  @Test
  void aKeyOutlivesAFailover() {
    post(sourceIn(0, 0), BODY);
    world.host(cluster.map().lanes().getFirst().primary().node()).kill();
    world.runFor(Duration.ofSeconds(20));

    assertThat(post(sourceIn(0, 0), OTHER_BODY)).matches(IdempotencyKeysTest::isReuse);
  }

  @Test
  void aKeyIsGoodForOneBodyEvenWhileAnotherLaneIsSilent() {
    var primary = cluster.map().lanes().getFirst().primary();
    world
        .network()
        .setFilter((from, to, _) -> from.equals(PostDesk.address(node.id())) && to.equals(primary));
    long startNs = world.trueTimeNs();

    assertThat(repeated(post(sourceIn(1, 0), BODY))).isZero();
    assertThat(post(sourceIn(1, 0), OTHER_BODY)).matches(IdempotencyKeysTest::isReuse);
    assertThat(repeated(post(sourceIn(1, 0), BODY))).isOne();
    assertThat(Duration.ofNanos(world.trueTimeNs() - startNs)).isLessThan(Duration.ofMillis(300));
  }

  @Test
  void aNodeOfTheLastReleaseIsToldThatNoKeyIsAnothers() {
    var lane = cluster.map().lanes().getFirst().primary();

    assertThat(operator.await(lane, new KeyClaims.Claim(7, 1, 2), Duration.ofSeconds(1)))
        .contains(new KeyClaims.Ruling(7, false));
  }

  private static boolean isReuse(Message answer) {
    return answer instanceof Post.Conflict conflict
        && conflict.cause() == Post.Conflict.Cause.KEY_REUSED;
  }

  private String sourceIn(int lane, int index) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "source-" + i)
        .filter(name -> Math.floorMod(Post.hash(name), cluster.map().lanes().size()) == lane)
        .toList()
        .get(index);
  }

  private PostDesk.Submit submit(String source, long bodyHash) {
    Post post =
        new Posted(RuleSet.compile(RULES))
            .event(source, "tick", source)
            .as(Post.Numbering.KEY, Post.hash("key" + source), bodyHash, null);
    long nowNs = node.monotonicNs();
    return new PostDesk.Submit(post, false, true, nowNs, nowNs);
  }

  private Message post(String source, long bodyHash) {
    return operator
        .await(PostDesk.address(node.id()), submit(source, bodyHash), Duration.ofSeconds(10))
        .orElseThrow();
  }

  private static int repeated(Message answer) {
    return ((Post.Taken) answer).repeated();
  }
}
