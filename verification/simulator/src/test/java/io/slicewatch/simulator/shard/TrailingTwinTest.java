package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.ShardMessage.FetchState;
import io.slicewatch.cluster.shard.ShardMessage.StatePage;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A twin gets no input, falls over 45 s behind, and begins to fetch its leader's state. */
class TrailingTwinTest {
  private static final String RULES =
      """
      event put(id: key, text: text) event ping(id: key) event audit(id: key)
      rule kept per id {
        var last: text = ""
        state start { on put set last = text -> open on ping if id == "" fail "empty" }
        state open  { on audit fail f"{last}" -> done }
      }
      """;
  private static final int ROWS = 4000;
  private static final int RATE = 1000;
  private static final long ROOMY_BYTES = 1L << 30;

  /** So small a node has no room for rows. */
  private static final long CRAMPED_BYTES = 64 << 20;

  private static final class Trail implements AutoCloseable {
    final ShardRig rig;
    final Application source;
    final ShardCopy twin;
    final ShardCopy leader;
    final List<FetchState> asked = new ArrayList<>();
    int pings;

    Trail(long memoryBytes) {
      rig = new ShardRig(RULES, new Shape(6, 6, 1, 1, memoryBytes, Duration.ofSeconds(30)));
      source = rig.source("app", "put", "ping", "audit");
      twin = rig.copies().getFirst();
      leader = rig.copies().getLast();
      rig.play(ROWS, 4, i -> source.emit("put", Map.of("id", "a" + i, "text", "x".repeat(400))));
      rig.world.costs().startCounting();
      ping(4);
      rig.world.costs().setPrices(Duration.ofSeconds(1).toNanos(), 0);
      ping(20);
      rig.world
          .network()
          .addObserver((_, _, message) -> {
            if (message instanceof FetchState request) {
              asked.add(request);
            }
          });
    }

    void ping(int seconds) {
      pings += RATE * seconds;
      rig.play(RATE * seconds, seconds, i -> source.emit("ping", Map.of("id", "p" + i)));
    }

    void untilItAsksFor(int page, Predicate<Message> isLost) {
      rig.world
          .network()
          .setFilter((_, to, sent) ->
              to.node() == twin.node() && (sent instanceof Delivery || isLost.test(sent)));
      for (int second = 0; asked.stream().noneMatch(each -> each.page() == page); second++) {
        assertThat(second).as("seconds without a transfer").isLessThan(150);
        ping(1);
      }
    }

    @Override
    public void close() {
      rig.close();
    }
  }

  @Test
  void itKeepsItsOwnStateMeanwhileAndGoesOnFromThatIfTheLeaderDies() {
    try (Trail trail = new Trail(ROOMY_BYTES)) {
      trail.untilItAsksFor(1, sent -> sent instanceof StatePage page && page.page() == 1);
      ShardStatus meanwhile = trail.rig.status(trail.twin);
      assertThat(meanwhile.rows()).isEqualTo(ROWS);

      trail.rig.world.host(trail.leader.node()).kill();
      trail.rig.world.network().setFilter((_, _, _) -> false);
      trail.source.emit("audit", Map.of("id", "a7"));
      trail.rig.await(() -> trail.rig.violated("kept", "id").equals(List.of("a7")));

      assertThat(trail.rig.status(trail.twin).events())
          .as("counted since it last loaded a state")
          .isEqualTo(trail.pings + ROWS + 1);
    }
  }

  @Test
  void duringAMoveBothOldCopiesAskTheNewOneThatLeadsThem() {
    try (Trail trail = new Trail(ROOMY_BYTES)) {
      List<Long> old = List.of(trail.twin.id(), trail.leader.id());
      Set<Long> donors = new HashSet<>();
      trail
          .rig
          .world
          .network()
          .setFilter((from, to, sent) -> {
            if (sent instanceof FetchState && old.contains(from.id())) {
              donors.add(to.id());
            }
            boolean isOld = trail.twin.node() == to.node() || trail.leader.node() == to.node();
            return isOld && sent instanceof Delivery;
          });
      trail.ping(240);
      trail.rig.shuffle(Move.MOVE_SHARD, 0);
      for (int second = 0; donors.isEmpty() && second < 120; second++) {
        trail.ping(1);
      }

      assertThat(donors).isNotEmpty().doesNotContainAnyElementsOf(old);
    }
  }

  /** One that copies every minute would otherwise never have a checkpoint, and so pin the log. */
  @Test
  void aNewStateDoesNotPutOffTheCheckpointThatWasDue() {
    try (Trail trail = new Trail(ROOMY_BYTES)) {
      trail.rig.world.network().setFilter((_, _, sent) -> sent instanceof Delivery);
      trail.ping(130);
      trail.untilItAsksFor(2, _ -> false);
      // Events are counted from the time at which it took the state.
      for (int second = 0; trail.rig.status(trail.twin).events() > 0; second++) {
        assertThat(second).as("seconds of the transfer").isLessThan(60);
        trail.ping(1);
      }
      trail.ping(10);

      assertThat(trail.rig.status(trail.twin).checkpointAgeNs()).isNotNegative();
    }
  }

  @Test
  void withNoRoomForTwoStatesItKeepsItsOwnUntilTheLeaderGivesOne() {
    try (Trail trail = new Trail(CRAMPED_BYTES)) {
      trail.untilItAsksFor(0, sent -> sent instanceof StatePage);

      assertThat(trail.rig.status(trail.twin).rows()).isEqualTo(ROWS);
    }
  }

  /** An operator is advised to vouch if every copy of a range is fetching. */
  @Test
  void withNoRoomItGivesUpItsStateButDoesNotSayThatItHasNone() {
    try (Trail trail = new Trail(CRAMPED_BYTES)) {
      trail.untilItAsksFor(1, sent -> sent instanceof StatePage page && page.page() == 1);
      ShardStatus meanwhile = trail.rig.status(trail.twin);

      assertThat(meanwhile.rows()).isZero();
      assertThat(meanwhile.phase()).doesNotStartWith(ShardStatus.FETCHING);
    }
  }
}
