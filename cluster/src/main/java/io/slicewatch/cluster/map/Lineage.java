package io.slicewatch.cluster.map;

import java.util.List;
import java.util.stream.Stream;

/**
 * The points at which a map's history may have parted from another with the same cluster ID.
 *
 * <p>A majority of voters cannot disagree with another majority. But an override goes on without
 * one, and a lone voter cannot tell whether its disk is a copy from before the cluster grew. So
 * versions order only maps that descend from each other: see {@link Ancestry}.
 *
 * @param forks oldest first
 * @param resumedNs the wall clock when the controller last forked, or started again after it had
 *     lost its majority
 */
public record Lineage(List<Fork> forks, long resumedNs) {
  public static final Lineage FIRST = new Lineage(List.of(), 0);

  /**
   * One such point.
   *
   * @param afterVersion the earlier maps that it takes account of have at most this version
   * @param atNs by the wall clock
   */
  public record Fork(long id, long afterVersion, long atNs) {}

  public Lineage with(Fork fork) {
    return new Lineage(Stream.concat(forks.stream(), Stream.of(fork)).toList(), fork.atNs);
  }

  public Lineage resumedAt(long wallNs) {
    return new Lineage(forks, wallNs);
  }

  /** Equal for maps with the same forks. */
  public long branch() {
    return forks.isEmpty() ? 0 : forks.getLast().id;
  }
}
