package io.slicewatch.cluster.map;

/**
 * One running copy of a range of positions. Splitting, merging, moving and repairing all create new
 * copies and remove old ones: a copy's range and node never change, and its ID is never used again.
 *
 * @param firstPosition unsigned, inclusive
 * @param lastPosition unsigned, inclusive
 * @param founding whether it starts empty at the start of the logs, not from other copies
 * @param live whether it has caught up and synced a checkpoint of its own
 * @param leaving whether it runs only until its replacements are live. The copies that are not
 *     leaving cut the positions into ranges that do not overlap
 * @param restored whether an operator has said that its node is on an old disk, and it has not
 *     caught up since. It may then start empty where no running node has the state
 */
public record ShardCopy(
    long id,
    int node,
    long firstPosition,
    long lastPosition,
    boolean founding,
    boolean live,
    boolean leaving,
    boolean restored) {
  public ShardCopy(
      long id,
      int node,
      long firstPosition,
      long lastPosition,
      boolean founding,
      boolean live,
      boolean leaving) {
    this(id, node, firstPosition, lastPosition, founding, live, leaving, false);
  }

  public ShardCopy withRestored(boolean restored) {
    return new ShardCopy(id, node, firstPosition, lastPosition, founding, live, leaving, restored);
  }

  public ShardCopy withState(boolean live, boolean leaving) {
    return new ShardCopy(id, node, firstPosition, lastPosition, founding, live, leaving, restored);
  }
}
