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
 * Copies one of a node's kept files at a time to other nodes, its heirs. Each answers with how much
 * it has, so either side may restart, and any message may be lost.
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
  void send(KeptFile next, List<Integer> heirs) {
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

  /** Takes an heir's answer, and returns whether all now have all of its file. */
  boolean take(int heir, EventKeeper.Inherited answer, long fileBytes) {
    Long before = answer.file().equals(file) ? bytesByHeir.replace(heir, answer.bytes()) : null;
    if (before == null) {
      return false;
    }
    if (before != answer.bytes() && answer.bytes() < fileBytes) {
      hasProgressed = true;
      sendPage(answer.file(), heir, answer.bytes());
    }
    boolean isDone = Collections.min(bytesByHeir.values()) >= fileBytes;
    // If it is sent again, an heir may have lost it.
    file = isDone ? null : file;
    return isDone;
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

  /** For a draining node's file. Two leave two copies whoever else is drained. */
  static List<Integer> heirsOf(KeptFile file, ClusterMap map) {
    return new LogPlacement(map.members()).pairAmong(inTurn(file.tag(), map)).orElse(List.of());
  }

  /** For a second copy of a file, if some node can pair with its own. Each turn tries another. */
  static List<Integer> partnerOf(KeptFile file, int turn, ClusterMap map) {
    LogPlacement placement = new LogPlacement(map.members());
    return inTurn(file.tag() + turn, map).stream()
        .filter(node -> placement.pairAmong(List.of(file.node(), node)).isPresent())
        .limit(1)
        .toList();
  }

  /** Files' tags spread them evenly. */
  private static List<Integer> inTurn(int turn, ClusterMap map) {
    List<Integer> nodes =
        new ArrayList<>(map.members().stream().filter(Member::available).map(Member::id).toList());
    Collections.rotate(nodes, turn);
    return nodes;
  }
}
