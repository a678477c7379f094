package io.slicewatch.simulator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Subscribe;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lane goes on from an old disk while the copies that had read furthest are away. */
class AwayDuringVouchTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(case: key)
      event capture(case: key)
      rule settled per case { expect hold followed by capture within 10s }
      """;
  private static final int CASES = 60;

  AwayDuringVouchTest() {
    super(new Shape(7, 7, 1, 21, 1L << 30, Duration.ofSeconds(5)), RULES);
  }

  @Test
  void theyStillLearnThatASourceHasFallenSilent() {
    run(10_000);
    Application shop = connect("shop", "hold");
    Application bank = connect("bank", "capture");
    List<Integer> holders = cluster.map().log(0).open().holders();
    Host restored = world.host(holders.getFirst());
    List<Integer> away = twinsOutside(holders);
    FakeDisk.Image old = restored.disk().image();
    world
        .network()
        .setFilter((_, to, message) -> message instanceof Delivery && !away.contains(to.node()));
    run(90_000);
    world.host(holders.getLast()).losePower();
    restored.losePower();
    bank.losePower(true);
    world
        .network()
        .setFilter(
            (from, _, message) -> message instanceof Subscribe && away.contains(from.node()));
    restored.disk().restore(old);
    cluster.boot(restored);
    run(5_000);
    new Operator(cluster).await(new OperatorRequest.Vouch(restored.id(), true));
    run(45_000);
    world.network().setFilter((_, _, _) -> false);
    run(3_000);

    IntStream.range(0, CASES).forEach(i -> shop.emit("hold", Map.of("case", "new" + i)));
    run(30_000);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSize(CASES);
  }

  private List<Integer> twinsOutside(List<Integer> nodes) {
    return cluster.map().shards().stream()
        .collect(
            groupingBy(ShardCopy::firstPosition, TreeMap::new, mapping(ShardCopy::node, toList())))
        .values()
        .stream()
        .filter(pair -> Collections.disjoint(pair, nodes))
        .findFirst()
        .orElseThrow();
  }
}
