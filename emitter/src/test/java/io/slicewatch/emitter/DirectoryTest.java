package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.hold;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.sender.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a sender keeps track of its cluster's nodes. */
class DirectoryTest {
  private final VirtualHost host = new VirtualHost(1);

  @Test
  void aClusterThatWasRestoredToAnOlderMapIsFollowed() {
    host.lane.version = 9;
    Emitter emitter = host.connect(Holds.source());
    host.lane.version = 2;
    host.lane.primary = "b:1";
    host.resetConnections();

    hold(emitter, "h").emit();
    host.run(10_000);

    assertThat(host.lane.only().texts()).containsExactly("h 1");
  }

  @Test
  void aNewClusterIsNoticedThoughItsLaneIsAtTheOnlySeed() {
    Sender sender = new Sender(host, List.of(host.lane.primary));
    Holds.source().start(sender);
    host.run(10_000);
    host.lane.clusterId = "new";
    host.resetConnections();
    host.run(2_000);
    assertThat(sender.clusterId()).isEqualTo("new");
  }

  @Test
  void aNodeThatTakesConnectionsAndNeverAnswersIsNoProgress() {
    host.silent.addAll(VirtualHost.NODES);
    host.hostsAccept = true;
    Emitter emitter = host.start(Holds.source());

    host.run(2100);

    assertThat(emitter.session().stalledNs()).isGreaterThan(2000 * VirtualHost.MS);
  }

  @Test
  void aCrowdedLanesSourceSeldomDialsWhileNoNodeAnswers() {
    host.lane.crowded = true;
    host.connect(Holds.source());
    host.silent.addAll(VirtualHost.NODES);
    host.run(5000);
    int before = host.directoryConnections;

    host.run(120_000);

    assertThat(host.directoryConnections - before).isBetween(15, 35);
  }

  @Test
  void norAtFirstWhileItsLaneAnswersButCommitsNothing() {
    host.lane.crowded = true;
    host.hostsAccept = true;
    Emitter emitter = host.connect(Holds.source());
    host.run(3000);
    host.lane.commitsNothing = true;
    List<Integer> dials = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      hold(emitter, "h" + i).emit();
      CompletableFuture<?> unused = emitter.session().flush();
      host.run(100);
      dials.add(host.directoryConnections);
    }

    assertThat(dials.get(60)).isEqualTo(dials.get(0));
    assertThat(dials.get(149)).isGreaterThan(dials.get(60));
  }

  @Test
  void aReadingThatWaitedInANodesQueueWidensNoBound() {
    Emitter emitter = host.connect(Holds.source());
    host.run(3000);
    host.silent.add(host.lane.primary);
    hold(emitter, "h").emit();
    host.hopNs = 300 * VirtualHost.MS;
    host.run(10_000);
    host.hopNs = VirtualHost.MS / 5;
    host.silent.clear();
    host.resetConnections();
    host.run(5000);

    assertThat(host.lane.only().records.get(0).lateNs()).isLessThan(30 * VirtualHost.MS);
  }

  @Test
  void waitingBehindItsOwnHandshakesIsProgress() {
    host.handshakesQueue = true;
    Emitter emitter = host.start(Holds.source());

    host.run(6000);

    assertThat(emitter.isWatched()).isFalse();
    assertThat(emitter.session().stalledNs()).isLessThan(1000 * VirtualHost.MS);
  }

  @Test
  void nodesThatAreBusyWithHandshakesAreAskedLessAndLessOften() {
    List<String> nodes = IntStream.range(0, 16).mapToObj(i -> "node-" + i + ":1").toList();
    host.silent.addAll(nodes);
    host.hostsAccept = true;
    Holds.source().start(new Sender(host, nodes));

    host.run(5000);

    assertThat(host.directoryConnections).isEqualTo(4);
  }

  @Test
  void aSenderWithoutSourcesOutlivesTheOneNodeThatItWasGiven() {
    Sender adopter = new Sender(host, List.of("a:1"));
    adopter.stayInformed();
    host.run(10_000);
    host.silent.add("a:1");

    assertThat(adopter.confirmCluster()).isFalse();
    host.run(1000);

    assertThat(adopter.confirmCluster()).isTrue();
  }
}
