package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster in which one node has had posts without times, and another is about to fail. */
abstract class LeaseScenario extends ClusterScenario {
  static final String TEXT =
      """
      event hold(id: key) event capture(id: key) event charge(id: key)
      rule settled per id { expect hold followed by capture within 5s }
      rule once per id {
        state start   { on charge -> charged }
        state charged { on charge fail "twice"  after 20s -> done }
      }
      """;
  static final RuleSet RULES = RuleSet.compile(TEXT);

  final Operator operator = new Operator(cluster);

  /** It holds no copy of a lane, so that its trouble is its own. */
  final int troubled;

  final int healthy;

  LeaseScenario() {
    this(Release.highestLevel());
  }

  LeaseScenario(int level) {
    super(new Shape(6, 6, 2, 2, 1L << 30, Duration.ofSeconds(30)), TEXT, level);
    run(20_000);
    troubled =
        IntStream.range(0, 6)
            .filter(node ->
                cluster.map().lanes().stream()
                    .noneMatch(lane -> lane.open().holders().contains(node)))
            .max()
            .orElseThrow();
    healthy = (troubled + 1) % 6;
    post(healthy, "hold", "first");
    post(healthy, "capture", "first");
    post(healthy, "charge", "first");
    run(2000);
  }

  void assertOnlyAPlantedViolationStands() {
    plant();
    assertThat(standing()).containsExactly("planted");
    assertThat(subscriber.verdicts())
        .anyMatch(each -> !each.isViolation() && each.binding().containsValue("a"));
  }

  void plant() {
    run(45_000);
    post(healthy, "hold", "planted");
    run(7000);
  }

  /** The keys of the violations that have not been withdrawn. */
  List<String> standing() {
    return subscriber.violations().stream()
        .filter(violation ->
            subscriber.verdicts().stream()
                .noneMatch(other -> violation.id().equals(other.withdraws())))
        .flatMap(violation -> violation.binding().values().stream())
        .toList();
  }

  void post(int node, String type, String key) {
    assertThat(submit(node, type, key, 0)).isInstanceOf(Post.Taken.class);
  }

  void postHolds(int from, int until) {
    for (int i = from; i < until; i++) {
      post(healthy, "hold", "k" + i);
      run(100);
    }
  }

  Message submit(int node, String type, String key, int waitedMs) {
    long nowNs = world.host(node).monotonicNs();
    Post post = new Posted(RULES).event("shop", type, key).unnumbered();
    var submit = new PostDesk.Submit(post, false, false, nowNs - waitedMs * 1_000_000L, nowNs);
    return operator.await(PostDesk.address(node), submit, Duration.ofSeconds(15)).orElseThrow();
  }
}
