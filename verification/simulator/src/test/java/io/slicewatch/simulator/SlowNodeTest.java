package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.CoreUse;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that runs, but loses packets or keeps stalling, is the one that loses its logs. */
class SlowNodeTest {
  /** Their handshakes would take a node of two cores five seconds. */
  private static final int MANY_SOURCES = 2_500;

  private static final int LANE_TICK_MS = 100;

  @ParameterizedTest
  @CsvSource({"3, 0, 20, 6", "5, 0, 20, 6", "5, 1, 20, 6", "5, 0, 5, 15"})
  void aNodeThatLosesPacketsIsEvictedNamedAndLaterForgiven(
      int nodes, int role, int percent, int withinSeconds) {
    try (Pingers rig = new Pingers(nodes, 2, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      int lossy = pair.get(role);
      int sound = pair.get(1 - role);
      rig.cluster.onNewMap(map -> assertThat(map.log(0).open().holders()).contains(sound));
      losePackets(rig, lossy, percent);
      rig.pingUntil(() -> !rig.writesToALog(lossy), withinSeconds);
      rig.ping(3);
      var _ = rig.takeWorstAlert();
      rig.ping(40);

      assertThat(slowNodes(rig)).containsExactly(lossy);
      assertThat(rig.statusAt(sound).leader()).isNotEqualTo(lossy);
      assertThat(rig.waitsAt(sound))
          .anyMatch(wait -> wait.matches("node " + lossy + " .*slowly.*"));
      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(1));

      losePackets(rig, lossy, 0);
      rig.pingUntil(() -> slowNodes(rig).isEmpty(), 30);
      rig.assertEveryPingIsOneViolation();
    }
  }

  /** Which packets are lost is chance, so one run says little about how long it takes. */
  @Test
  void amongThreeNodesThatTakesUnderFiveSecondsOnAverage() {
    int runs = 20;
    Duration total = Duration.ZERO;
    for (int seed = 1; seed <= runs; seed++) {
      try (Pingers rig = new Pingers(3, 2, 0, seed)) {
        int lossy = rig.lane(0).open().holders().getFirst();
        long fromNs = rig.world.elapsedNs();
        losePackets(rig, lossy, 20);
        rig.pingUntil(() -> !rig.writesToALog(lossy), 12);
        total = total.plusNanos(rig.world.elapsedNs() - fromNs);
      }
    }
    assertThat(total.dividedBy(runs)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aPrimaryThatKeepsStallingIsEvicted() {
    try (Pingers rig = new Pingers(5, 2, 0)) {
      Host primary = rig.world.host(rig.primaries().getFirst());
      stall(rig, primary.id(), 8);
      rig.pingUntil(() -> !rig.writesToALog(primary.id()), 6);

      assertThat(slowNodes(rig)).containsExactly(primary.id());
      rig.ping(8);
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  @KnownBug("N2208")
  void aLaneWithSourcesLeavesTwoSlowDisks() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      pair.forEach(node -> rig.world.host(node).disk().setSyncTime(Duration.ofMillis(450)));
      rig.ping(90);

      assertThat(rig.lane(0).open().holders()).doesNotContainAnyElementsOf(pair);
    }
  }

  /** Its lane's sources would have to connect to a machine that has no more time for them. */
  @Test
  void aStarvedPrimaryKeepsItsLogsUntilItsHeirHasTimeToSpare() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      int primary = rig.primaries().getFirst();
      rig.cluster.hosts().forEach(host -> host.setCoreUse(new CoreUse(1, 0.7)));
      stall(rig, primary, 30);
      rig.ping(12);
      assertThat(slowNodes(rig)).isEmpty();

      rig.cluster.hosts().stream()
          .filter(host -> host.id() != primary)
          .forEach(host -> host.setCoreUse(CoreUse.IDLE));
      rig.pingUntil(() -> !rig.writesToALog(primary), 15);
    }
  }

  /** A host that withholds CPU, or a few long collections. Moving its sources would cost more. */
  @Test
  void aPrimaryWithManySourcesThatStallsForAFewSecondsKeepsItsLogs() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      rig.addIdleSources(MANY_SOURCES);
      long epoch = rig.lane(0).open().epoch();
      rig.cluster.onNewMap(_ -> assertThat(slowNodes(rig)).isEmpty());
      long connections = rig.world.network().connectionsOpened();
      stall(rig, rig.primaries().getFirst(), 5);

      rig.ping(7);
      assertThat(rig.takeWorstAlert()).isLessThan(worstAlertIfEvicted().plusMillis(LANE_TICK_MS));
      rig.ping(8);

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(1));
      assertThat(rig.lane(0).open().epoch()).isEqualTo(epoch);
      assertThat(rig.world.network().connectionsOpened()).isEqualTo(connections);
      rig.assertEveryPingIsOneViolation();
    }
  }

  /** The same stalls, with just enough sources for them to send as seldom. */
  private static Duration worstAlertIfEvicted() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      rig.addIdleSources(200);
      int primary = rig.primaries().getFirst();
      stall(rig, primary, 5);
      rig.ping(7);
      assertThat(slowNodes(rig)).containsExactly(primary);
      return rig.takeWorstAlert();
    }
  }

  @Test
  void oneThatGoesOnStallingLosesThem() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      rig.addIdleSources(MANY_SOURCES);
      int primary = rig.primaries().getFirst();
      stall(rig, primary, 25);

      rig.pingUntil(() -> !rig.writesToALog(primary), 25);

      assertThat(slowNodes(rig)).containsExactly(primary);
      rig.assertEveryPingIsOneViolation();
    }
  }

  private static void stall(Pingers rig, int node, int seconds) {
    Host host = rig.world.host(node);
    for (long atMs = 0; atMs < 1000L * seconds; atMs += 550) {
      rig.world.schedule(Duration.ofMillis(atMs).toNanos(), host::pause);
      rig.world.schedule(Duration.ofMillis(atMs + 450).toNanos(), host::resume);
    }
  }

  @Test
  void aNodeThatOftenWaitsBrieflyForACoreKeepsItsLogs() {
    try (Pingers rig = new Pingers(5, 2, 0)) {
      Host crowded = rig.world.host(rig.primaries().getFirst());
      long epoch = rig.lane(0).open().epoch();
      for (long atMs = 0; atMs < 15_000; atMs += 530) {
        rig.world.schedule(Duration.ofMillis(atMs).toNanos(), crowded::pause);
        rig.world.schedule(Duration.ofMillis(atMs + 240).toNanos(), crowded::resume);
      }
      rig.cluster.onNewMap(_ -> assertThat(slowNodes(rig)).isEmpty());

      rig.ping(15);

      assertThat(rig.lane(0).open().epoch()).isEqualTo(epoch);
      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofMillis(1500));
      rig.assertEveryPingIsOneViolation();
    }
  }

  /** Its packets queue in the kernel, which the process cannot tell from their being sent again. */
  @Test
  void aNodeWhosePacketsAreLateBecauseItsMachineHasNoIdleTimeIsNotCalledSlow() {
    try (Pingers rig = new Pingers(5, 2, 0)) {
      int busy = rig.primaries().getFirst();
      rig.world.host(busy).setCoreUse(new CoreUse(1, 0.7));
      losePackets(rig, busy, 5);
      rig.cluster.onNewMap(_ -> assertThat(slowNodes(rig)).isEmpty());

      rig.ping(30);

      losePackets(rig, busy, 0);
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void aLinkThatIsSlowToOpenCondemnsNeitherEnd() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      long opensNs = rig.world.elapsedNs() + Duration.ofMillis(1500).toNanos();
      rig.world
          .network()
          .setFilter((from, to, message) ->
              message instanceof ControlMessage.Ping
                  && pair.containsAll(List.of(from.node(), to.node()))
                  && rig.world.elapsedNs() < opensNs);
      rig.cluster.onNewMap(_ -> assertThat(slowNodes(rig)).isEmpty());
      Host primary = rig.world.host(pair.getFirst());
      primary.pause();
      rig.world.schedule(Duration.ofMillis(350).toNanos(), primary::resume);

      rig.ping(8);

      assertThat(rig.lane(0).open().holders()).isEqualTo(pair);
      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void aLogLeavesALinkThatAloneLosesPackets() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      List<Integer> pair = rig.lane(0).open().holders();
      rig.world.network().losePackets(pair.getFirst(), pair.getLast(), 20);
      rig.pingUntil(() -> !rig.lane(0).open().holders().containsAll(pair), 6);

      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void shortPausesOfEachNodeAndLossesEverywhereCondemnNobody() {
    try (Pingers rig = new Pingers(5, 2, 0)) {
      rig.cluster.onNewMap(_ -> assertThat(slowNodes(rig)).isEmpty());
      for (Host node : rig.cluster.hosts()) {
        node.pause();
        rig.world.schedule(Duration.ofMillis(400).toNanos(), node::resume);
        rig.ping(2);
      }
      rig.cluster.hosts().forEach(node -> losePackets(rig, node.id(), 10));
      rig.ping(30);
      rig.cluster.hosts().forEach(node -> losePackets(rig, node.id(), 0));

      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  void noOtherNodeIsEvictedSoonAfterOneWas() {
    try (Pingers rig = new Pingers(5, 2, 0)) {
      int first = rig.primaries().getFirst();
      losePackets(rig, first, 20);
      rig.pingUntil(() -> !rig.writesToALog(first), 6);
      losePackets(rig, first, 0);
      rig.ping(8);

      int second = rig.primaries().getFirst();
      rig.cluster.onNewMap(_ -> assertThat(slowNodes(rig)).doesNotContain(second));
      losePackets(rig, second, 20);
      rig.ping(15);
      losePackets(rig, second, 0);

      rig.assertEveryPingIsOneViolation();
    }
  }

  @Test
  @KnownBug(value = "N1520", always = false)
  void aLeaderThatLosesPacketsDelaysNoAlertByThreeSeconds() {
    try (Pingers rig = new Pingers(3, 2, 0)) {
      losePackets(rig, rig.statusAt(0).leader(), 20);
      rig.ping(20);

      assertThat(rig.takeWorstAlert()).isLessThan(Duration.ofSeconds(3));
    }
  }

  @Test
  @KnownBug("N1520")
  void norDoesItKeepItsLogsForLongBecauseAnotherNodeWasSlowJustBefore() {
    try (Pingers rig = new Pingers(3, 2, 0)) {
      int leader = rig.statusAt(0).leader();
      int other = (leader + 1) % 3;
      losePackets(rig, other, 20);
      rig.pingUntil(() -> !rig.writesToALog(other), 20);
      losePackets(rig, other, 0);
      rig.ping(3);

      losePackets(rig, leader, 20);
      rig.ping(15);

      assertThat(rig.writesToALog(leader)).isFalse();
    }
  }

  /** Whichever machine leads the lane has no CPU left for its disk's syncs, so no move helps. */
  @Test
  @KnownBug("N8103")
  void aLaneDoesNotWanderAmongStarvedMachinesForTheirSlowSyncs() {
    try (Pingers rig = new Pingers(5, 1, 0)) {
      rig.cluster.hosts().forEach(host -> host.setCoreUse(new CoreUse(1, 0.7)));
      Set<Integer> primaries = new HashSet<>();
      for (int second = 0; second < 90; second++) {
        int primary = rig.primaries().getFirst();
        primaries.add(primary);
        for (Host host : rig.cluster.hosts()) {
          host.disk().setSyncTime(Duration.ofMillis(host.id() == primary ? 450 : 2));
        }
        rig.ping(1);
      }

      assertThat(primaries).hasSizeLessThanOrEqualTo(2);
    }
  }

  private static void losePackets(Pingers rig, int node, int percent) {
    rig.world.hosts().forEach(other -> rig.world.network().losePackets(node, other.id(), percent));
  }

  private static List<Integer> slowNodes(Pingers rig) {
    return rig.cluster.map().members().stream()
        .filter(member -> member.fitness() == Member.Fitness.SLOW)
        .map(Member::id)
        .toList();
  }
}
