package io.slicewatch.cluster.kept;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster has kept, at one moment.
 *
 * @param lanes the ID of each of its lanes
 * @param silentNodes those that did not say what they have
 * @param declaredSinceNs by event type, since when all its fields have been kept
 * @param declared the same for each field. Null from release 0.2.0
 * @param dueFromNs every lane should have been kept since then. 0 if that is not known
 */
public record KeptCatalog(
    long nowNs,
    List<Integer> lanes,
    List<KeptFile> files,
    long bytes,
    List<Integer> silentNodes,
    Map<String, Long> declaredSinceNs,
    @Nullable Map<String, Declared> declared,
    long dueFromNs) {
  /** Since when an event and its fields have been kept. One that is not declared starts now. */
  public Declared declared(String event) {
    Declared whole = new Declared(declaredSinceNs.getOrDefault(event, nowNs), Map.of());
    return declared == null ? whole : declared.getOrDefault(event, whole);
  }

  List<KeptFile> filesOf(int lane) {
    return files.stream().filter(file -> file.lane() == lane).toList();
  }
}
