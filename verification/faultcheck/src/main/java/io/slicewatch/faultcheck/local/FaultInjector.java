package io.slicewatch.faultcheck.local;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Does one {@link FaultKind} after another to a cluster, and notes each in the history.
 *
 * <p>It keeps within what the docs say is survived. Status must list no waits before the next
 * fault. Flipped bits may lie unnoticed until a scrub, so while one node has some, no other node's
 * disk is harmed. The seed fixes the faults and their lengths, but not the timing of processes.
 */
public final class FaultInjector {
  private static final int NOBODY = -1;

  private final ClusterUnderTest cluster;
  private final Random random;
  private final List<FaultKind> deck = new ArrayList<>();
  private final int spared;

  /**
   * With {@code spareFirst}, the first node's process is never ended, but by faults that spare
   * nobody.
   */
  public FaultInjector(ClusterUnderTest cluster, long seed, boolean spareFirst) {
    this.cluster = cluster;
    spared = spareFirst ? 0 : NOBODY;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /**
   * Goes through these faults in a random order, again and again, for this long.
   *
   * @param whole whether to go on until each has had its turn
   */
  public void run(List<FaultKind> faultKinds, Duration length, boolean whole, History history)
      throws InterruptedException {
    long endNs = System.nanoTime() + length.toNanos();
    Thread.sleep(random.nextLong(3000, 5000));
    for (int done = 0;
        !faultKinds.isEmpty()
            && (System.nanoTime() - endNs < 0 || (whole && done < faultKinds.size()));
        done++) {
      if (deck.isEmpty()) {
        deck.addAll(faultKinds);
        Collections.shuffle(deck, random);
      }
      if (!inflict(deck.removeLast(), random.nextBoolean(), history)) {
        return;
      }
      Thread.sleep(random.nextLong(2000));
    }
  }

  /** Does one fault, undoes it, and returns whether the cluster got well. */
  public boolean inflict(FaultKind faultKind, History history) throws InterruptedException {
    return inflict(faultKind, false, history);
  }

  /** With {@code seeksPrimary}, a victim that is not the leader is the primary of a busy log. */
  private boolean inflict(FaultKind faultKind, boolean seeksPrimary, History history)
      throws InterruptedException {
    try {
      List<Integer> others = cluster.members();
      Collections.shuffle(others, random);
      int node = others.getFirst();
      if (random.nextInt(3) == 0) {
        node = cluster.leader();
      } else if (seeksPrimary) {
        node = cluster.primary(random.nextInt(3) == 0);
      }
      if (faultKind.endsProcess() && !faultKind.sparesNobody()) {
        others.removeAll(List.of(spared));
        node = node == spared ? others.getFirst() : node;
      }
      node = faultKind.harmsDisk() ? cluster.damaged().orElse(node) : node;
      others.removeAll(List.of(node));
      String what = faultKind + " node " + node + (node == cluster.leader() ? ", the leader" : "");
      new ActiveFault(what, cluster, random, history, node, others).run(faultKind);
      cluster.awaitHealth();
      return true;
    } catch (IOException e) {
      history.add(new Entry.Stuck("after " + faultKind + ": " + e.getMessage()));
      return false;
    }
  }

  /**
   * Notes it in the history if the cluster is not well, as when a node has died by itself, and what
   * it shows to others.
   */
  public void requireHealth(History history) throws InterruptedException {
    try {
      cluster.awaitHealth();
      Secrets.inspect(cluster, history);
    } catch (IOException e) {
      history.add(new Entry.Stuck("at the end: " + e.getMessage()));
    }
  }
}
