package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Records that name no source, have one time, and are two events each. */
class ItemsOfOneRecordTest extends ClusterScenario {
  private static final long MS = 1_000_000;
  private static final String TEXT =
      "event lock(id: key) event open(id: key) rule locked per id { expect no open after lock }";

  private final Operator operator = new Operator(cluster);
  private final long timeNs;
  private final Post records;
  private final List<Post.Line> lines;

  ItemsOfOneRecordTest() {
    super(Shape.PLAIN, TEXT);
    run(5000);
    timeNs = world.trueTimeNs() + 500 * MS;
    Posted events = new Posted(RuleSet.compile(TEXT));
    for (String event :
        List.of("lock within", "open within", "lock x", "lock across", "open across", "lock y")) {
      String[] words = event.split(" ", 2);
      events.line("", words[0], words[1], timeNs, Post.ABSENT, false);
    }
    records = events.unnumbered();
    lines =
        IntStream.range(0, 6)
            .mapToObj(records.parts().getFirst().lines()::get)
            .map(line ->
                new Post.Line(
                    line.number() / 2,
                    line.schema(),
                    timeNs,
                    Post.ABSENT,
                    false,
                    Post.Line.untraced(line.number() / 2),
                    line.offset(),
                    line.length()))
            .toList();
  }

  @Test
  void inALogTheyRaceOnlyWithOtherRecords() {
    Post.OwnTimes times = new Post.OwnTimes(50 * MS, timeNs - 100 * MS, true);
    Post.Part part = new Post.Part("log", Post.Numbering.CLIENT, 1, 0, times, lines);
    Post.Relay relay = new Post.Relay(3, 0, false, List.of(), Set.of(), null, null);

    expectARaceOnlyAcrossRecords(
        new Post(records.schemas(), List.of(part), records.values(), null, relay));
  }

  @Test
  @KnownBug("N7705")
  void andSoTheyDoInAPost() {
    Post.Part part = new Post.Part("", Post.Numbering.NODE, 0, 0, null, lines);

    expectARaceOnlyAcrossRecords(
        new Post(records.schemas(), List.of(part), records.values(), null)
            .with(new Post.Batching(1000 * MS, 50 * MS)));
  }

  private void expectARaceOnlyAcrossRecords(Post post) {
    long nowNs = world.host(0).monotonicNs();
    var submit = new PostDesk.Submit(post, false, false, nowNs, nowNs);
    assertThat(operator.await(PostDesk.address(0), submit, Duration.ofSeconds(10)))
        .containsInstanceOf(Post.Taken.class);
    run(8000);

    assertThat(keysOf(Verdict::isViolation)).containsExactly("within");
    assertThat(keysOf(Verdict::suspect)).containsExactly("across");
  }

  private List<String> keysOf(Predicate<Verdict> kind) {
    return subscriber.verdicts().stream()
        .filter(kind)
        .map(verdict -> verdict.binding().getOrDefault("id", ""))
        .toList();
  }
}
