package io.slicewatch.cluster.services;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The accounts of a node's disk, from which each writer learns its {@link DiskRoom}.
 *
 * <p>Checkpoints come first. A log is trimmed only after new checkpoints, and an old checkpoint
 * goes only after its successor is written, so a disk that anything else had filled would stay full
 * for ever. Any of the node's threads may call this.
 */
public final class DiskBudget {
  /** Left for frontiers and for the controller, which must be able to record a trim. */
  static final long LAST_BYTES = 64L << 20;

  private static final int SMALL_SPILL_PARTS = 4;

  /** Deleted files may take this many seconds to show as free space. */
  private static final int SECONDS_TO_FREE = 10;

  /** A state that stays larger for this long has grown for good, and verdicts make way for it. */
  private static final int SECONDS_TO_SETTLE = 3600;

  private final Map<Long, Long> sizes = new HashMap<>();
  private final Map<Long, Long> claims = new HashMap<>();
  private final Map<Long, Long> stored = new HashMap<>();
  private final Set<Object> starved = new HashSet<>();
  private final Map<Object, Long> passing = new HashMap<>();
  private final Map<Object, Long> yielding = new HashMap<>();

  private final RecentExtremes passingBytes = new RecentExtremes(SECONDS_TO_FREE, 1);

  /** All that the copies' states take: the reserve, checkpoints and tiles. */
  private final RecentExtremes stateBytes = new RecentExtremes(SECONDS_TO_FREE, 1);

  private final RecentExtremes settledStateBytes = new RecentExtremes(SECONDS_TO_SETTLE / 60, 60);

  private volatile long reservedBytes;
  private volatile boolean clusterIsLow;

  /** What there is to draw on, given what the disk has free. */
  public DiskRoom room(long freeBytes) {
    long grownBytes = Math.max(0, stateBytes.most() - settledStateBytes.least());
    return new DiskRoom(Math.max(0, freeBytes - reservedBytes), passingBytes.most(), grownBytes);
  }

  /**
   * The same for tiles that ask for room. On a disk that is nearly full, the states then count as
   * grown for good, since a rule cannot wait an hour for verdicts to make way.
   */
  public DiskRoom roomForTiles(long freeBytes) {
    DiskRoom room = room(freeBytes);
    if (room.isNearlyFull() && room.grownBytes() > 0) {
      synchronized (this) {
        settledStateBytes.forget();
      }
    }
    return room;
  }

  /** Notes how much a lane or a spill holds now. It must say 0 in the end. */
  public synchronized void hold(Object holder, long bytes) {
    Long before = bytes == 0 ? passing.remove(holder) : passing.put(holder, bytes);
    passingBytes.set(passingBytes.latest() + bytes - (before == null ? 0 : before));
  }

  /** The same for verdicts and kept events, which are deleted as shards' states need the room. */
  public synchronized void lend(Object holder, long bytes) {
    yielding.compute(holder, (_, _) -> bytes == 0 ? null : bytes);
  }

  public synchronized long yieldingBytes() {
    return sum(yielding);
  }

  /** Call it once a second. */
  public synchronized void tick() {
    passingBytes.tick();
    stateBytes.tick();
    settledStateBytes.tick();
  }

  /**
   * Whether a spill of some size may grow. A small one may borrow what checkpoints need, since a
   * shard that cannot sort its next block would never let the lanes be trimmed.
   */
  public boolean takesSpill(long heldBytes, long freeBytes) {
    return room(freeBytes).takesRepairs() || heldBytes < freeBytes / SMALL_SPILL_PARTS;
  }

  /** Notes whether something that a shard cannot go on without has found no room. */
  public synchronized void setStarved(Object writer, boolean isStarved) {
    if (isStarved) {
      starved.add(writer);
    } else {
      starved.remove(writer);
    }
  }

  /**
   * Notes the size of a copy's next checkpoint. The reserve holds the largest, and half of all of
   * them, which is what this node may have to take over from a lost one.
   */
  public synchronized void expect(long copy, long bytes) {
    sizes.put(copy, bytes);
    reservedBytes =
        sum(sizes) / 2 + sizes.values().stream().mapToLong(Long::longValue).max().orElse(0);
    recountStates();
  }

  /** Notes the size of a copy's checkpoint and tiles on the disk. */
  public synchronized void store(long copy, long bytes) {
    stored.put(copy, bytes);
    recountStates();
  }

  private void recountStates() {
    long bytes = reservedBytes + sum(stored) + sum(claims);
    stateBytes.set(bytes);
    settledStateBytes.set(bytes);
  }

  private static long sum(Map<?, Long> bytes) {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether a copy may start a checkpoint. Two that each fit alone could both stop half way. */
  public synchronized boolean claim(long copy, long freeBytes) {
    long bytes = sizes.getOrDefault(copy, 0L);
    setStarved(copy, freeBytes - bytes < LAST_BYTES);
    if (freeBytes - sum(claims) - bytes < LAST_BYTES) {
      return false;
    }
    claims.put(copy, bytes);
    recountStates();
    return true;
  }

  /** Whether a spill or a checkpoint does not fit even alone, or a new copy would find no room. */
  public synchronized boolean lacksRoom(long freeBytes) {
    return freeBytes < LAST_BYTES || !starved.isEmpty();
  }

  public synchronized void finished(long copy) {
    claims.remove(copy);
    recountStates();
  }

  /** A copy has stopped. */
  public synchronized void forget(long copy) {
    stored.remove(copy);
    claims.remove(copy);
    expect(copy, 0);
    sizes.remove(copy);
    starved.remove(copy);
  }

  /** Whether some node's logs are short of room, which only checkpoints on every node can free. */
  public boolean clusterIsLow() {
    return clusterIsLow;
  }

  public void setClusterIsLow(boolean low) {
    clusterIsLow = low;
  }
}
