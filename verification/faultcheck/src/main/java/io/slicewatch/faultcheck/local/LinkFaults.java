package io.slicewatch.faultcheck.local;

import io.slicewatch.faultcheck.history.Entry;
import java.io.IOException;
import java.util.List;

/** The faults of the network. {@link FaultKind} describes each. */
final class LinkFaults {
  private static final int MUTE = 0;
  private static final int DEAF = 1;
  private static final int BOTH_WAYS = 2;

  private LinkFaults() {}

  static void isolate(ActiveFault strike) throws IOException, InterruptedException {
    cut(strike, strike.node, List.of(NetworkNamespaces.CLIENTS), BOTH_WAYS);
    split(strike);
  }

  static void split(ActiveFault strike) throws IOException, InterruptedException {
    cut(strike, strike.node, strike.others, BOTH_WAYS);
    healLater(strike);
  }

  static void cutOneWay(ActiveFault strike) throws IOException, InterruptedException {
    cut(strike, strike.node, strike.others, strike.random.nextBoolean() ? MUTE : DEAF);
    healLater(strike);
  }

  static void cutLink(ActiveFault strike) throws IOException, InterruptedException {
    cut(strike, strike.node, strike.others.subList(0, 1), BOTH_WAYS);
    healLater(strike);
  }

  static void ring(ActiveFault strike) throws IOException, InterruptedException {
    strike.growTo(4);
    List<Integer> nodes = strike.cluster.members();
    for (int i = 0; i + 2 < nodes.size(); i++) {
      cut(strike, nodes.get(i), nodes.subList(i + 2, nodes.size() - (i == 0 ? 1 : 0)), BOTH_WAYS);
    }
    strike.sleep(10_000, 20_000);
    strike.cluster.network().heal();
  }

  static void hideFromClients(ActiveFault strike) throws IOException, InterruptedException {
    cutOffClients(strike, List.of(strike.node), LinkFaults::healLater);
  }

  /** It ends well within the source wait, after which the clients' silence would be a true gap. */
  static void strandClients(ActiveFault strike) throws IOException, InterruptedException {
    cut(strike, strike.node, strike.others, BOTH_WAYS);
    cutOffClients(
        strike,
        strike.others,
        _ -> {
          strike.sleep(2000, 4000);
          strike.cluster.network().heal();
        });
  }

  static void losePackets(ActiveFault strike) throws IOException, InterruptedException {
    NetworkNamespaces network = strike.cluster.network();
    for (int node : strike.cluster.members()) {
      network.drop(node, "numgen random mod 100 < 5");
    }
    strike.sleep(8000, 12_000);
    network.drop(strike.node, "numgen random mod 100 < 26");
    strike.sleep(8000, 12_000);
    network.heal();
  }

  static void loseLargePackets(ActiveFault strike) throws IOException, InterruptedException {
    strike.cluster.network().drop(strike.node, "meta length > 1200");
    healLater(strike);
  }

  static void throttle(ActiveFault strike) throws IOException, InterruptedException {
    strike.cluster.network().throttle(strike.node);
    strike.sleep(5000, 8000);
    strike.cluster.network().heal();
  }

  /** Cuts a node's links to some others: with 0 its way out, with 1 its way in, and with 2 both. */
  static void cut(ActiveFault strike, int node, List<Integer> others, int ways)
      throws IOException, InterruptedException {
    for (int other : others) {
      if (ways != DEAF) {
        strike.cluster.network().cut(node, other);
      }
      if (ways != MUTE) {
        strike.cluster.network().cut(other, node);
      }
    }
  }

  private static void cutOffClients(
      ActiveFault strike, List<Integer> nodes, FaultKind.Action untilHealed)
      throws IOException, InterruptedException {
    strike.cluster.api().setOutOfReach(true);
    // A source that has just started gets time to be heard.
    Thread.sleep(1000);
    long fromMs = System.currentTimeMillis();
    cut(strike, NetworkNamespaces.CLIENTS, nodes, BOTH_WAYS);
    untilHealed.run(strike);
    strike.history.add(new Entry.ClientsCutOff(fromMs, System.currentTimeMillis()));
    // The clients' tries that the cut has caught take this long to end.
    Thread.sleep(4000);
    strike.cluster.api().setOutOfReach(false);
  }

  private static void healLater(ActiveFault strike) throws IOException, InterruptedException {
    boolean lasts = strike.random.nextInt(3) == 0;
    strike.survive(
        _ -> Thread.sleep(lasts ? ActiveFault.LASTING_MS : strike.random.nextLong(2000, 8000)));
    strike.cluster.network().heal();
  }
}
