package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest.Shuffle.Move;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardMessage.FetchState;
import io.slicewatch.cluster.shard.ShardMessage.StatePage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new copy's state is slow to come, as it is from a donor's disk. */
class SlowTransferTest {
  private static final Shape ONE_SHARD = new Shape(4, 4, 1, 1, 1L << 30, Duration.ofSeconds(30));
  private static final String RULES =
      """
      event put(id: key, text: text)
      rule kept per id {
        var last: text = ""
        state start { on put set last = text -> open }
        state open  { after 1d fail f"{last}" -> done }
      }
      """;

  @Test
  void aLongTransferDoesNotStartAgainAfterFiveSilentSeconds() {
    try (ShardRig rig = new ShardRig(RULES, ONE_SHARD)) {
      Application source = rig.source("app", "put");
      rig.play(
          100_000, 10, i -> source.emit("put", Map.of("id", "a" + i, "text", "x".repeat(400))));
      rig.run(5);
      List<FetchState> asked = new ArrayList<>();
      rig.world
          .network()
          .addObserver((_, _, message) -> {
            if (message instanceof FetchState request) {
              asked.add(request);
            }
          });
      rig.world
          .network()
          .setFilter((_, _, message) -> message instanceof StatePage page && page.page() == 30);
      rig.shuffle(Move.MOVE_SHARD, 0);
      rig.await(() -> asked.stream().anyMatch(request -> request.page() == 30));
      long transfer = asked.getLast().transfer();
      rig.run(5);
      rig.world.network().setFilter((_, _, _) -> false);
      rig.await(rig::isSettled);

      assertThat(asked).anyMatch(request -> request.transfer() == transfer && request.page() == 31);
    }
  }

  /** So it goes if the donor restarts while its first answer is on the way, and is asked again. */
  @Test
  void theFirstPageOfOneSnapshotIsNotJoinedToTheRestOfAnother() {
    String rules =
        """
        event add(id: key) event tell(id: key)
        rule counts per id {
          var total: int = 0
          state start { on add set total = total + 1  on tell fail f"{total}" }
        }
        """;
    try (ShardRig rig = new ShardRig(rules, ONE_SHARD)) {
      Application source = rig.source("app", "add", "tell");
      rig.play(40_000, 2, i -> source.emit("add", Map.of("id", "fills the first page " + i)));
      rig.play(10, 1, _ -> source.emit("add", Map.of("id", "a")));
      FetchState early = new FetchState(1, 0, -1, 0, false);
      StatePage old = rig.ask(ShardRig.address(rig.copies().getFirst()), early, StatePage.class);
      rig.play(10, 2, _ -> source.emit("add", Map.of("id", "a")));
      List<Long> transfers = new ArrayList<>();
      rig.world
          .network()
          .setFilter((_, to, message) -> {
            if (!(message instanceof StatePage page)
                || page.page() > 0
                || page.snapshot() == old.snapshot()) {
              return false;
            } else if (transfers.isEmpty()) {
              rig.operator.ask(
                  to,
                  new StatePage(page.transfer(), old.snapshot(), 0, old.chunks(), false),
                  _ -> {});
            }
            transfers.add(page.transfer());
            return transfers.size() == 1;
          });
      List<ShardCopy> donors = rig.copies();
      rig.shuffle(Move.MOVE_SHARD, 0);
      rig.await(() -> rig.copies().stream().anyMatch(copy -> copy.live() && !copy.founding()));
      rig.world
          .network()
          .setFilter((from, _, _) -> donors.stream().map(ShardRig::address).anyMatch(from::equals));
      source.emit("tell", Map.of("id", "a"));
      rig.run(2);

      assertThat(rig.subscriber.violations()).extracting(Verdict::message).containsExactly("20");
      assertThat(transfers).hasSizeGreaterThan(1);
    }
  }

  @Test
  @KnownBug("H14")
  void aDonorIsRelievedOfOnePieceWhileAnotherStillFetches() {
    try (ShardRig rig = new ShardRig(RULES, ONE_SHARD)) {
      Application source = rig.source("app", "put");
      ShardCopy donor = rig.copies().getFirst();
      rig.play(1000, 70, i -> source.emit("put", Map.of("id", "a" + i, "text", "")));
      rig.world
          .network()
          .setFilter((_, _, message) ->
              message instanceof FetchState request && request.firstPosition() != 0);
      rig.shuffle(Move.SPLIT_SHARD, 0);
      rig.await(
          () -> rig.copies().stream().filter(copy -> copy.live() && !copy.leaving()).count() == 2);
      long before = rig.status(donor).events();

      rig.play(1000, 1, i -> source.emit("put", Map.of("id", "b" + i, "text", "")));
      rig.run(1);

      assertThat(rig.status(donor).events() - before).isLessThan(1000);
    }
  }
}
