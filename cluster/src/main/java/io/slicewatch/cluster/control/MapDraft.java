package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.consensus.Consensus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Lineage;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.runtime.Context;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The map as the leader has decided it, ahead of the voters. One difference is with them at a time,
 * and whatever is decided meanwhile goes into the next, so a burst of commands takes few syncs.
 * Every node must hear of every difference, so in a large cluster there is also a pause between
 * two.
 */
final class MapDraft {
  private static final long PAUSE_A_MEMBER_NS = 100_000;
  private static final int MEMBERS_WITHOUT_PAUSE = 32;

  private final Context context;
  private final Consensus consensus;
  private ClusterMap committed;
  private ClusterMap map;
  private List<Runnable> afterNext = new ArrayList<>();
  private List<Runnable> afterProposed = List.of();
  private Context.@Nullable Timer pause;
  private boolean busy;
  private boolean forked;

  MapDraft(Context context, Consensus consensus, ClusterMap committed) {
    this.context = context;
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
    if (busy || consensus.mayBeOverridden(committed)) {
      return;
    }
    Lineage lineage = map.control().lineage();
    long lapsedNs = consensus.lapsedNs();
    if (lapsedNs > lineage.resumedNs()) {
      map = map.with(lineage.resumedAt(lapsedNs));
    }
    boolean newGeneration =
        !map.control().seats().equals(committed.control().seats()) || consensus.generationIsSpent();
    if (!newGeneration
        && afterNext.isEmpty()
        && map.withVersion(0).equals(committed.withVersion(0))) {
      return;
    }
    if (committed.voters().size() == 1 && !forked && (newGeneration || !afterNext.isEmpty())) {
      forked = true;
      map = map.with(map.control().lineage().with(consensus.newLoneFork()));
    }
    long version =
        newGeneration ? consensus.firstVersionOfNextGeneration() : committed.version() + 1;
    busy = true;
    afterProposed = afterNext;
    afterNext = new ArrayList<>();
    consensus.propose(MapDelta.between(committed, map.withVersion(version)));
  }

  void committed(ClusterMap next) {
    boolean generationEnded = next.generation() != committed.generation();
    committed = next;
    afterProposed.forEach(Runnable::run);
    afterProposed = List.of();
    if (generationEnded) {
      return;
    }
    if (isLarge()) {
      pause = context.schedule(PAUSE_A_MEMBER_NS * next.members().size(), this::resume);
    } else {
      resume();
    }
  }

  /** Whether decisions that nothing waits for should be gathered, and proposed together. */
  boolean isLarge() {
    return map.members().size() > MEMBERS_WITHOUT_PAUSE;
  }

  void suspend() {
    if (pause != null) {
      pause.cancel();
    }
  }

  /** Goes on from the very map that was last committed, perhaps in a later term or generation. */
  void resume() {
    busy = false;
    afterNext.addAll(0, afterProposed);
    afterProposed = List.of();
    propose();
  }
}
