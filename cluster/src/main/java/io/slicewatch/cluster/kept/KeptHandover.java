package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies a draining node's kept files to two nodes that stay, and then deletes them.
 *
 * <p>A file's name does not say where it ends, so nobody knows which other node has the same
 * entries. Two heirs leave two copies whoever else is drained. Each answers with how much it has,
 * so either side may restart, and any message may be lost.
 */
final class KeptHandover {
  private final Context context;
  private @Nullable KeptFile file;

  /** Of the heirs of that file, how many bytes each is known to have. */
  private final Map<Integer, Long> bytesByHeir = new TreeMap<>();

  private boolean hasProgressed;

  KeptHandover(Context context) {
    this.context = context;
  }

  /** Goes on with a file, and sends again what has had no answer since the last call. */
  void send(KeptFile next, ClusterMap map) {
    List<Integer> heirs = heirsOf(next, map);
    if (!next.equals(file) || !bytesByHeir.keySet().equals(Set.copyOf(heirs))) {
      file = next;
      bytesByHeir.clear();
      heirs.forEach(heir -> bytesByHeir.put(heir, 0L));
      hasProgressed = false;
    }
    if (!hasProgressed) {
      bytesByHeir.forEach((heir, position) -> sendPage(next, heir, position));
    }
    hasProgressed = false;
  }

  /** Takes an heir's answer, and returns whether both now have all of its file. */
  boolean take(int heir, EventKeeper.Inherited answer, long fileBytes) {
    Long before = answer.file().equals(file) ? bytesByHeir.replace(heir, answer.bytes()) : null;
    if (before == null) {
      return false;
    }
    if (before != answer.bytes() && answer.bytes() < fileBytes) {
      hasProgressed = true;
      sendPage(answer.file(), heir, answer.bytes());
    }
    return Collections.min(bytesByHeir.values()) >= fileBytes;
  }

  private void sendPage(KeptFile of, int heir, long position) {
    DiskFile open = context.disk().open(of.path());
    open.read(
        position,
        EventKeeper.PAGE_BYTES,
        page ->
            context.send(EventKeeper.address(heir), new EventKeeper.Inherit(of, position, page)));
    open.close();
  }

  /** The file's tag spreads the files evenly. */
  private static List<Integer> heirsOf(KeptFile file, ClusterMap map) {
    List<Integer> nodes =
        new ArrayList<>(map.members().stream().filter(Member::available).map(Member::id).toList());
    Collections.rotate(nodes, file.tag());
    return new LogPlacement(map.members()).pairAmong(nodes).orElse(List.of());
  }
}
