package io.slicewatch.cluster.map;

import java.util.List;

/** Where a map stands in its cluster's history, which tells whether it descends from another. */
public record Ancestry(Lineage lineage, long version) {
  /** That of a node with no map, from which every map descends. */
  public static final Ancestry NONE = new Ancestry(Lineage.FIRST, -1);

  /** Whether one of the two maps descends from the other, so that the newer may replace it. */
  public boolean agreesWith(Ancestry other) {
    return leadsTo(other) || other.leadsTo(this);
  }

  /**
   * Of two that do not agree, whether this one forked while the other's controller ran, as it has
   * ever since. That holds for at most one of the two.
   */
  public boolean yieldsTo(Ancestry rival) {
    return lineage.forks().stream()
        .filter(fork -> !rival.lineage.forks().contains(fork))
        .limit(1)
        .anyMatch(fork -> rival.lineage.resumedNs() < fork.atNs());
  }

  public boolean hasMoreForksThan(Ancestry other) {
    return lineage.forks().size() > other.lineage.forks().size();
  }

  private boolean leadsTo(Ancestry later) {
    List<Lineage.Fork> own = lineage.forks();
    List<Lineage.Fork> theirs = later.lineage.forks();
    return theirs.size() > own.size()
        ? theirs.subList(0, own.size()).equals(own)
            && version <= theirs.get(own.size()).afterVersion()
        : theirs.equals(own);
  }
}
