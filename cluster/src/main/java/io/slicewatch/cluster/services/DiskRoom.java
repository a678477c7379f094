package io.slicewatch.cluster.services;

import io.slicewatch.engine.memory.TileFiles;

/**
 * What one disk has left, and who may still write to it. Writers stop one after the other as it
 * fills, and those that free room stop last: a backlog, copies of a lost node's lanes, tiles,
 * events, spills and repairs, verdicts, and then the checkpoints of the {@link DiskBudget}.
 *
 * @param freeBytes the free space, less what checkpoints need
 * @param passingBytes what lanes and spills hold, all of which is freed once it has been checked
 * @param grownBytes what shards' states take beyond the least of the last hour, as after a burst
 */
public record DiskRoom(long freeBytes, long passingBytes, long grownBytes) {
  /** A disk that nothing is known of yet. */
  public static final DiskRoom AMPLE = new DiskRoom(Long.MAX_VALUE / 2, 0);

  /** With less than this, a log moves to a pair of disks that have more, if there is one. */
  public static final long NEARLY_FULL_BYTES = 1L << 30;

  /** What verdicts leave to the lanes in any case: twice what those need to accept events. */
  public static final long VERDICT_RESERVE_BYTES = 512L << 20;

  /** What verdicts may take of any disk. */
  public static final long LEAST_VERDICT_BYTES = 32L << 20;

  private static final long BACKLOG_LEAVES_BYTES = 2L << 30;
  private static final long EVENTS_LEAVE_BYTES = 256L << 20;
  private static final long TILES_LEAVE_BYTES =
      EVENTS_LEAVE_BYTES + TileFiles.FOLDS_OVERDRAFT_BYTES;
  private static final long REPAIRS_LEAVE_BYTES = 128L << 20;

  /** Below this, new verdicts push out old ones even within their share. */
  private static final long VERDICTS_LEAVE_BYTES = 96L << 20;

  /** How far verdicts may eat into their reserve while they wait for old ones to be deleted. */
  private static final long VERDICT_OVERDRAFT_BYTES = 128L << 20;

  /** One whose shards have not grown, or for a reader to whom that is of no concern. */
  public DiskRoom(long freeBytes, long passingBytes) {
    this(freeBytes, passingBytes, 0);
  }

  /**
   * What a backlog may still take. It leaves room for half as much again as the disk holds, since
   * the two survivors of three nodes share all that the lost one held.
   */
  public long backlogBytes() {
    return Math.max(0, freeBytes - BACKLOG_LEAVES_BYTES - passingBytes / 2) / 3 * 2;
  }

  /** A disk that is low takes no backlog, and the cluster then trims its lanes often. */
  public boolean isLow() {
    return backlogBytes() == 0;
  }

  public boolean isNearlyFull() {
    return freeBytes < NEARLY_FULL_BYTES;
  }

  /**
   * Whether more of a lost node's lanes may be copied here. The copies leave events and tiles as
   * much as the lanes hold already, or all that those could ask for.
   */
  public boolean takesLaneCopies() {
    return freeBytes >= Math.min(NEARLY_FULL_BYTES, EVENTS_LEAVE_BYTES + passingBytes);
  }

  /** The same for verdicts. Those past a disk's share would be deleted on every node. */
  public boolean takesVerdictCopies(long heldBytes) {
    return heldBytes <= LEAST_VERDICT_BYTES
        ? takesRepairs()
        : freeBytes >= VERDICT_RESERVE_BYTES && heldBytes <= shareOfVerdicts(heldBytes);
  }

  public boolean takesTiles(long bytes) {
    return freeBytes - bytes >= TILES_LEAVE_BYTES;
  }

  /**
   * No lane is trimmed until a lost copy's replacement has its tiles, so they may borrow what a
   * trim will free. They stay, so they stop well short of what events need after that, unless the
   * disk has no such room anyway.
   */
  public boolean takesTilesOfARepair(long bytes) {
    long forEventsBytes = freeBytes + passingBytes - EVENTS_LEAVE_BYTES;
    return freeBytes - bytes >= DiskBudget.LAST_BYTES
        && (forEventsBytes < 0 || forEventsBytes - bytes >= DiskBudget.LAST_BYTES);
  }

  /**
   * What shards' states may still take for good, once the lanes are trimmed and what yields to them
   * is gone. It is too little while a checkpoint is being written.
   */
  public long forStatesBytes(long yieldingBytes) {
    return Math.max(
        0, freeBytes + passingBytes + yieldingBytes - EVENTS_LEAVE_BYTES - DiskBudget.LAST_BYTES);
  }

  public boolean takesEvents() {
    return freeBytes >= EVENTS_LEAVE_BYTES;
  }

  /** Whether a node may fetch entries that it is counted on to hold, but has lost. */
  public boolean takesRepairs() {
    return freeBytes >= REPAIRS_LEAVE_BYTES;
  }

  /** Whether verdicts may be written without waiting for old ones to be deleted. */
  public boolean takesVerdicts() {
    return freeBytes >= DiskBudget.LAST_BYTES
        && freeBytes + passingBytes >= VERDICT_RESERVE_BYTES - VERDICT_OVERDRAFT_BYTES;
  }

  /**
   * The most that verdicts may hold: as much as they leave to the lanes, after the reserve. What
   * the lanes have taken of that part does not count, so a backlog costs no verdict. Nor does a
   * state that has only just grown, while new verdicts need not wait because of it.
   */
  public long shareOfVerdicts(long heldBytes) {
    long sharedBytes = heldBytes + freeBytes + passingBytes - VERDICT_RESERVE_BYTES;
    long halfBytes =
        Math.min((sharedBytes + grownBytes) / 2, sharedBytes + VERDICT_OVERDRAFT_BYTES * 3 / 4);
    long fittingBytes = heldBytes + freeBytes - VERDICTS_LEAVE_BYTES;
    return Math.max(LEAST_VERDICT_BYTES, Math.min(halfBytes, fittingBytes));
  }
}
