package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step that the scout has called a violation must not be called inconclusive afterwards. */
class ScoutAndClockGapTest extends ClusterScenario {
  private static final String RULES =
      """
      event lock(id: key)
      event open(id: key)
      rule locked per id { expect no open after lock }

      event arm(id: key)
      event enter(id: key)
      rule armed per id {
        state start   { on arm -> leaving }
        state leaving { after 3s -> armed }
        state armed   { on enter fail "intruder" }
      }

      event hold(account: key, hold: key)
      event capture(hold: key)
      event close(account: key)
      rule closed per account, hold {
        state start   { on hold -> open }
        state open    { on capture -> done
                        on close -> closing }
        state closing { on capture fail "captured after the close" -> done }
      }
      """;

  ScoutAndClockGapTest() {
    super(new Shape(8, 8, 1, 1, 1L << 30, Duration.ofSeconds(30)), RULES);
  }

  @Test
  void aStepHasOneVerdictThoughTheOverdueSourceWasSuspended() {
    assertTheStepIsAViolation(false);
  }

  /** No scout gets to the step, since the nodes of both twins are paused until the gap is known. */
  @Test
  void andItIsTheSameWithNoScout() {
    assertTheStepIsAViolation(true);
  }

  private void assertTheStepIsAViolation(boolean pausesTwins) {
    Application till = connect("till", "lock", "open");
    Application sleeper = connect("sleeper", "open");
    run(1_000);
    sleeper.host().suspend();
    run(1_000);
    List<Host> paused =
        pausesTwins
            ? cluster.map().shards().stream().map(copy -> world.host(copy.node())).toList()
            : List.of();
    paused.forEach(Host::pause);
    till.emit("lock", Map.of("id", "a"));
    till.emit("open", Map.of("id", "a"));
    run(4_000);
    sleeper.host().resume();
    sleeper.emit("open", Map.of("id", "b"));
    run(2_000);
    paused.forEach(Host::resume);
    run(18_000);

    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.binding().equals(Map.of("id", "a")))
        .extracting(Verdict::kind)
        .containsExactly(Verdict.Kind.VIOLATION);
  }

  /** The second hold waits out the suspension unsent, so its bound is a gap and makes no race. */
  @Test
  void alsoIfTheGapHasAnEventOfTheSameBinding() {
    Application till = connect("till", "close", "capture");
    Application sleeper = connect("sleeper", "hold");
    sleeper.emit("hold", Map.of("account", "a", "hold", "h"));
    run(500);
    till.emit("close", Map.of("account", "a"));
    run(1_510);
    List<Host> twins =
        cluster.map().shards().stream().map(copy -> world.host(copy.node())).toList();
    twins.forEach(Host::pause);
    sleeper.emit("hold", Map.of("account", "a", "hold", "h"));
    sleeper.host().suspend();
    run(200);
    till.emit("capture", Map.of("hold", "h"));
    run(500);
    till.emit("close", Map.of("account", "a"));
    run(3_000);
    sleeper.host().resume();
    run(2_000);
    twins.forEach(Host::resume);
    run(18_000);

    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.binding().containsKey("hold"))
        .extracting(Verdict::kind)
        .containsExactly(Verdict.Kind.VIOLATION);
  }

  /** The lane learns only after the scout has set out that the post may be a retry, or a repeat. */
  @ParameterizedTest
  @CsvSource({"2900, true", "4000, true", "2900, false", "4000, false"})
  void aPostThatMayHaveComeBeforeADeadlineWaits(int troubleAfterMs, boolean hasLease) {
    Application panel = connect("panel", "arm");
    postEnter("first");
    run(20_000);
    assertPostAfterTroubleIsASuspect(panel, troubleAfterMs, hasLease);
  }

  /** A post tells the lane of the types of the rules that there are then. */
  @ParameterizedTest
  @CsvSource({"2900, true", "4000, true", "2900, false", "4000, false"})
  void alsoInARuleWhoseOtherTypesAreNotAwaited(int troubleAfterMs, boolean hasLease) {
    Application panel = connect("panel", "arm");
    apply(RULES.substring(0, RULES.indexOf("rule armed")));
    run(1_500);
    postEnter("first");
    run(20_000);
    postEnter("second");
    run(100);
    apply(RULES);
    run(1_500);
    assertPostAfterTroubleIsASuspect(panel, troubleAfterMs, hasLease);
  }

  private void assertPostAfterTroubleIsASuspect(
      Application panel, int troubleAfterMs, boolean hasLease) {
    Host idle = idleNode();
    if (hasLease) {
      postEnter(idle.id(), "for a lease");
    }
    panel.emit("arm", Map.of("id", "a"));
    run(troubleAfterMs);
    idle.pause();
    run(200);
    postEnter("a");
    run(1_300);
    assertThat(subscriber.violations()).as("the scout's").isEmpty();
    postEnter("b");
    idle.resume();
    run(30_000);

    assertThat(subscriber.verdicts())
        .filteredOn(verdict -> verdict.binding().equals(Map.of("id", "a")))
        .extracting(Verdict::kind)
        .containsExactly(Verdict.Kind.INCONCLUSIVE);
  }

  private void apply(String rules) {
    var _ =
        new Operator(cluster)
            .await(new OperatorRequest.ApplyRules(Map.of("all", rules), false, true));
  }

  private Host idleNode() {
    ClusterMap map = cluster.map();
    return cluster.hosts().stream()
        .filter(
            host -> map.logs().stream().noneMatch(log -> log.open().holders().contains(host.id())))
        .filter(host -> map.shards().stream().noneMatch(copy -> copy.node() == host.id()))
        .toList()
        .getLast();
  }

  private void postEnter(String id) {
    postEnter(cluster.map().log(0).primary().node(), id);
  }

  private void postEnter(int node, String id) {
    Post post = new Posted(RuleSet.compile(RULES)).event("client", "enter", id).unnumbered();
    long nowNs = world.host(node).monotonicNs();
    PostDesk.Submit submit = new PostDesk.Submit(post, false, false, nowNs, nowNs);
    new Operator(cluster).ask(PostDesk.address(node), submit, _ -> {});
  }
}
