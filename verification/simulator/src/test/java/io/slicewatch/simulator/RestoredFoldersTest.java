package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node's folder is put back from a copy, and marked, while the applications run on. */
class RestoredFoldersTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(case: key) event capture(case: key) event bad(case: key)
      rule settled per case { expect hold followed by capture within 40s }
      rule good per case { state start { on bad fail "bad" } }
      """;

  private final Operator operator = new Operator(cluster);
  private final Application source;

  RestoredFoldersTest() {
    super(Shape.PLAIN, RULES);
    run(10_000);
    source = connect("source", "hold", "capture", "bad");
  }

  @Test
  void deadlinesThatWereMetSinceTheCopyAreOnlySuspects() {
    source.emit("hold", Map.of("case", "met"));
    run(1_000);
    operator.await(Address.agent(3), new OperatorRequest.HandOver(), Duration.ofSeconds(5));
    List<FakeDisk.Image> copies = copy();
    source.emit("capture", Map.of("case", "met"));
    run(5_000);
    putBack(copies);
    source.emit("hold", Map.of("case", "missed"));
    run(45_000);
    assertThat(violated()).containsExactly("missed");
    assertThat(subscriber.verdicts())
        .anyMatch(v -> v.suspect() && v.binding().containsValue("met"));
  }

  @Test
  void alsoIfTheCopyWasTakenWhileOneTypeLagged() {
    List<Host> stragglers = lagOnlyHolds();
    List<FakeDisk.Image> copies = copy();
    stragglers.forEach(Host::resume);
    Application passing = connect("passing", "capture");
    passing.emit("capture", Map.of("case", "met"));
    passing.close();
    run(5_000);
    putBack(copies);
    run(45_000);
    assertThat(violated()).isEmpty();
    assertThat(subscriber.verdicts())
        .anyMatch(v -> v.suspect() && v.binding().containsValue("met"));
  }

  /** Leaves one hold open, and no source of captures. Each lane has a source that is overdue. */
  private List<Host> lagOnlyHolds() {
    source.emit("hold", Map.of("case", "met"));
    source.close();
    List<Host> stragglers =
        IntStream.range(0, 8).mapToObj(i -> connect("straggler" + i, "hold").host()).toList();
    run(1_000);
    stragglers.forEach(Host::pause);
    run(2_000);
    return stragglers;
  }

  @Test
  void sourcesOfLanesThatTheCopyLacksAreHeardAgain() {
    List<FakeDisk.Image> copies = copy();
    for (int lane = 0; lane < 4; lane++) {
      operator.await(new OperatorRequest.Shuffle(OperatorRequest.Shuffle.Move.ADD_LANE, 0));
      run(3_000);
    }
    List<Application> later =
        IntStream.range(0, 8).mapToObj(i -> connect("later" + i, "bad")).toList();
    putBack(copies);
    later.forEach(each -> each.emit("bad", Map.of("case", each.name())));
    run(5_000);
    assertThat(violated())
        .containsExactlyInAnyOrderElementsOf(later.stream().map(Application::name).toList());
  }

  @Test
  void aRuleOfNewTypesHasAPast() {
    putBack(copy());
    String orders =
        "event paid(id: key) event sent(id: key) rule order per id { expect sent only after paid within 1d }";
    operator.await(new OperatorRequest.ApplyRules(Map.of("orders", orders), false, false));
    run(2_000);
    assertThat(cluster.map().inForce().typesBefore()).contains("paid");
  }

  @Test
  void aReaderMissesNothingAfterOneCopyIsPutBackTwice() {
    List<FakeDisk.Image> copies = copy();
    for (String round : List.of("first", "second")) {
      putBack(copies);
      source.emit("bad", Map.of("case", round));
      for (int i = 0; i < 50; i++) {
        run(300);
        source.emit("bad", Map.of("case", round + i));
      }
      run(5_000);
    }
    assertThat(violated()).hasSize(102);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLaneKeepsItsEntriesThoughOneCopysHeadIsDamaged(int role) {
    LogChain lane = cluster.map().log(0);
    int node = lane.open().holders().get(role);
    List<FakeDisk.Image> copies = copy();
    copies.set(node, withDamagedHeads(copies.get(node)));
    List<Long> lostFrom = startsOfLosses(0);

    putBack(copies);

    assertThat(lostFrom).isNotEmpty().allMatch(offset -> offset > lane.trimOffset());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soItDoesIfThatCopyIsTheLonger(int role) {
    LogChain lane = cluster.map().log(0);
    int node = lane.open().holders().get(role);
    Application own = sourceOfLane(0);
    List<FakeDisk.Image> older = images();
    cluster.world().network().setFilter((_, _, message) -> message instanceof Delivery);
    own.emit("bad", Map.of("case", "unchecked"));
    run(2_000);
    older.set(node, withDamagedHeads(images().get(node)));
    cluster.restore(older);
    cluster.world().network().setFilter((_, _, _) -> false);
    run(20_000);

    assertThat(subscriber.verdicts()).anyMatch(v -> v.binding().containsValue("unchecked"));
  }

  /** The other copy's head is then of no use beyond its own end. */
  @Test
  void aLaneGoesOnThoughNeitherCopyHasWhatLiesBetweenThem() {
    int node = cluster.map().log(0).primary().node();
    Application own = sourceOfLane(0);
    List<FakeDisk.Image> older = images();
    run(400_000);
    older.set(node, withDamagedHeads(images().get(node)));
    List<Long> lostFrom = startsOfLosses(0);
    putBack(older);
    run(20_000);
    own.emit("bad", Map.of("case", "after"));
    run(10_000);

    assertThat(violated()).containsExactly("after");
    assertThat(lostFrom).isNotEmpty().allMatch(offset -> offset > 0);
  }

  /** The older copy has the entries that follow its head, and is not heard for a while. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGivesUpNothingThatASilentCopyMayHaveUntilAnOperatorDoes(boolean isGone) {
    List<Integer> holders = cluster.map().log(0).open().holders();
    int node = holders.getFirst();
    Application own = sourceOfLane(0);
    List<FakeDisk.Image> older = images();
    run(400_000);
    older.set(node, withDamagedHeads(images().get(node)));
    List<Long> lostFrom = startsOfLosses(0);
    world
        .network()
        .setFilter((from, _, message) ->
            from.equals(Address.log(node, 0))
                && message.getClass().getSimpleName().equals("Fetch"));
    putBack(older);
    assertThat(lostFrom).isEmpty();

    world.network().setFilter((_, _, _) -> false);
    if (isGone) {
      world.host(holders.getLast()).kill();
      run(20_000);
      operator.await(new OperatorRequest.Vouch(node, true));
    }
    run(40_000);
    own.emit("bad", Map.of("case", "after"));
    run(10_000);

    assertThat(violated()).containsExactly("after");
  }

  private Application sourceOfLane(int lane) {
    for (int i = 0; ; i++) {
      Application next = connect("own" + i, "bad");
      LaneStatus status =
          (LaneStatus)
              operator
                  .await(
                      cluster.map().log(lane).primary(),
                      new LaneMessage.Query(true),
                      Duration.ofSeconds(5))
                  .orElseThrow();
      if (status.sources().stream().anyMatch(each -> each.name().equals(next.name()))) {
        return next;
      }
    }
  }

  private static FakeDisk.Image withDamagedHeads(FakeDisk.Image image) {
    Map<String, byte[]> files = new TreeMap<>(image.files());
    files.replaceAll((path, bytes) -> path.matches("log/0/.*/head") ? new byte[9] : bytes);
    return new FakeDisk.Image(files);
  }

  private List<Long> startsOfLosses(int lane) {
    List<Long> lostFrom = new ArrayList<>();
    cluster.onNewMap(map ->
        map.log(lane).segments().stream()
            .flatMap(segment -> Stream.ofNullable(segment.loss()))
            .forEach(loss -> lostFrom.add(loss.fromOffset())));
    return lostFrom;
  }

  private List<FakeDisk.Image> images() {
    return new ArrayList<>(cluster.hosts().stream().map(host -> host.disk().image()).toList());
  }

  private List<FakeDisk.Image> copy() {
    cluster.hosts().forEach(Host::losePower);
    List<FakeDisk.Image> copies = images();
    cluster.hosts().forEach(cluster::boot);
    run(10_000);
    return copies;
  }

  private void putBack(List<FakeDisk.Image> copies) {
    cluster.restore(copies);
    run(20_000);
  }

  private List<String> violated() {
    return subscriber.violations().stream().flatMap(v -> v.binding().values().stream()).toList();
  }
}
