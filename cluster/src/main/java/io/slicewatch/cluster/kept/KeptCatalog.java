package io.slicewatch.cluster.kept;

import java.util.List;
import java.util.Map;

/**
 * What a cluster has kept, at one moment.
 *
 * @param lanes the ID of each of its lanes
 * @param silentNodes those that did not say what they have
 * @param declaredSinceNs by event type, since when JSON has been read as its present declaration
 *     needs. Lanes get no more of a posted event than is declared
 * @param dueFromNs every lane should have been kept since then. 0 if that is not known
 */
public record KeptCatalog(
    long nowNs,
    List<Integer> lanes,
    List<KeptFile> files,
    long bytes,
    List<Integer> silentNodes,
    Map<String, Long> declaredSinceNs,
    long dueFromNs) {
  List<KeptFile> filesOf(int lane) {
    return files.stream().filter(file -> file.lane() == lane).toList();
  }
}
