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
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One idempotency key under several first sources. Lane 0 has the key's claim. */
class KeyClaimsTest {
  private static final String RULES =
      "event tick(id: key) rule r per id { state s { on tick fail \"x\" } }";
  private static final Post.Conflict REUSED = new Post.Conflict(Post.Conflict.Cause.KEY_REUSED, 0);
  private static final long KEY = 0;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final Operator operator = new Operator(cluster);

  /** It has no lane, so its messages cross the network. */
  private final Host node;

  KeyClaimsTest() {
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
  void aKeyIsGoodForOneBodyWhateverItsFirstSource() {
    assertThat(repeated(post(sourceIn(1, 0), KEY))).isZero();

    assertThat(post(sourceIn(1, 1), KEY)).isEqualTo(REUSED);
    assertThat(post(sourceIn(0, 0), KEY)).isEqualTo(REUSED);
    assertThat(repeated(post(sourceIn(1, 0), KEY))).isOne();
  }

  @Test
  void ofTwoPostsAtOnceOnlyOneIsTaken() {
    List<Message> answers = new ArrayList<>();
    operator.ask(PostDesk.address(node.id()), submit(sourceIn(0, 0), KEY), answers::add);
    operator.ask(PostDesk.address(node.id()), submit(sourceIn(1, 0), KEY), answers::add);
    world.runFor(Duration.ofSeconds(2));

    assertThat(answers).hasSize(2).containsOnlyOnce(REUSED);
  }

  @Test
  void aClaimOutlivesAFailover() {
    post(sourceIn(1, 0), KEY);
    world.runFor(Duration.ofSeconds(1));
    world.host(cluster.map().lanes().getFirst().primary().node()).kill();
    world.runFor(Duration.ofSeconds(20));

    assertThat(post(sourceIn(0, 0), KEY)).isEqualTo(REUSED);
  }

  @Test
  void aSilentLaneRefusesNoPostOfAnotherAndDelaysOnlyTheFirst() {
    silenceLaneOfKey(true);
    assertThat(repeated(post(sourceIn(1, 0), KEY))).isZero();

    long startNs = world.trueTimeNs();
    for (long key = 1; key <= 10; key++) {
      assertThat(repeated(post(sourceIn(1, 0), key * cluster.map().lanes().size()))).isZero();
    }
    assertThat(Duration.ofNanos(world.trueTimeNs() - startNs)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aRetryIsARepeatEvenIfAnotherSourceHasClaimedItsKeySince() {
    silenceLaneOfKey(true);
    post(sourceIn(1, 0), KEY);
    silenceLaneOfKey(false);
    post(sourceIn(0, 0), KEY);

    assertThat(repeated(post(sourceIn(1, 0), KEY))).isOne();
  }

  @Test
  @KnownBug("L6")
  void aKeyIsGoodForOneBodyEvenWhileItsLaneIsSilent() {
    post(sourceIn(1, 0), KEY);
    silenceLaneOfKey(true);

    assertThat(post(sourceIn(1, 1), KEY)).isNotInstanceOf(Post.Taken.class);
  }

  @Test
  void aHeadHasTheLatestClaims() {
    LaneState state = new LaneState(0);
    for (int key = 0; key < KeyOwners.KEPT + 2; key++) {
      state = key % 50_000 == 0 ? LaneState.fromHead(state.toHead()) : state;
      state.note(new Note.Claimed(key, -key));
    }
    KeyOwners owners = LaneState.fromHead(state.toHead()).keyOwners();

    assertThat(owners.find(1)).isNull();
    assertThat(owners.find(2)).isEqualTo(new Note.Claimed(2, -2));
    assertThat(owners.find(KeyOwners.KEPT + 1)).isNotNull();
  }

  private void silenceLaneOfKey(boolean isSilent) {
    var primary = cluster.map().lanes().getFirst().primary();
    world
        .network()
        .setFilter((from, to, _) ->
            isSilent && from.equals(PostDesk.address(node.id())) && to.equals(primary));
  }

  private String sourceIn(int lane, int index) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "source-" + i)
        .filter(name -> Math.floorMod(Post.hash(name), cluster.map().lanes().size()) == lane)
        .toList()
        .get(index);
  }

  private PostDesk.Submit submit(String source, long key) {
    Post post =
        new Posted(RuleSet.compile(RULES))
            .event(source, "tick", source)
            .as(Post.Numbering.KEY, Post.hash(key + source), 5, null);
    long nowNs = node.monotonicNs();
    return new PostDesk.Submit(post, false, true, nowNs, nowNs, Integer.MAX_VALUE, null, null, key);
  }

  private Message post(String source, long key) {
    return operator
        .await(PostDesk.address(node.id()), submit(source, key), Duration.ofSeconds(10))
        .orElseThrow();
  }

  private static int repeated(Message answer) {
    return ((Post.Taken) answer).repeated();
  }
}
