package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapDelta;
import java.util.ArrayList;
import java.util.List;

/**
 * The map as the leader has decided it, ahead of the voters. One difference is with them at a time,
 * and whatever is decided meanwhile goes into the next, so a burst of commands takes few syncs.
 */
final class Draft {
  private final Consensus consensus;
  private ClusterMap committed;
  private ClusterMap map;
  private List<Runnable> afterNext = new ArrayList<>();
  private List<Runnable> afterProposed = List.of();
  private boolean proposed;

  Draft(Consensus consensus, ClusterMap committed) {
    this.consensus = consensus;
    this.committed = committed;
    this.map = committed;
  }

  ClusterMap map() {
    return map;
  }

  long committedVersion() {
    return committed.version();
  }

  void set(ClusterMap edited) {
    map = edited;
  }

  /** Runs a task once all that has been decided is committed, which also proves who leads. */
  void whenCommitted(Runnable task) {
    afterNext.add(task);
  }

  void propose() {
    if (proposed) {
      return;
    }
    boolean newGeneration =
        !map.control().seats().equals(committed.control().seats()) || consensus.generationIsSpent();
    if (!newGeneration
        && afterNext.isEmpty()
        && map.withVersion(0).equals(committed.withVersion(0))) {
      return;
    }
    long version =
        newGeneration ? consensus.firstVersionOfNextGeneration() : committed.version() + 1;
    proposed = true;
    afterProposed = afterNext;
    afterNext = new ArrayList<>();
    consensus.propose(MapDelta.between(committed, map.withVersion(version)));
  }

  void committed(ClusterMap next) {
    boolean generationEnded = next.generation() != committed.generation();
    committed = next;
    afterProposed.forEach(Runnable::run);
    afterProposed = List.of();
    proposed = generationEnded;
    propose();
  }

  /** Goes on in a later term or generation, from the very map that was last committed. */
  void resume() {
    proposed = false;
    afterNext.addAll(0, afterProposed);
    afterProposed = List.of();
  }
}
