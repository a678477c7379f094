package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.runtime.Context;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk the newest map that a node knows to be committed. Its logs and checkpoints follow
 * that map, so an override that started from an older one would disown them.
 *
 * <p>One difference is written at a time, and nothing waits for it: a node with a full disk must
 * still follow the map.
 */
final class LearnedMaps {
  private final MapLedger ledger;
  private @Nullable ClusterMap written;
  private @Nullable ClusterMap wanted;
  private boolean writing;

  LearnedMaps(Context context, String folder) {
    this.ledger = new MapLedger(context, folder);
  }

  void load(Consumer<@Nullable ClusterMap> done) {
    ledger.load(() -> done.accept(ledger.base() == null ? null : ledger.tip()));
  }

  void keep(ClusterMap map) {
    wanted = map;
    if (writing || (written != null && written.version() >= map.version())) {
      return;
    }
    if (written == null || written.generation() != map.generation() || ledger.isLong()) {
      ledger.rebase(map);
    } else {
      ledger.append(new RaftEntry(ledger.lastIndex() + 1, 0, MapDelta.between(written, map)));
    }
    written = map;
    writing = true;
    ledger.whenSynced(this::keepNewest);
  }

  private void keepNewest() {
    writing = false;
    if (wanted != null) {
      keep(wanted);
    }
  }

  void close() {
    ledger.close();
  }
}
