package io.slicewatch.engine.memory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Names the tiles of one copy, and deletes each file once nothing needs it. The copy's engines, its
 * snapshots and its checkpoints on disk all share the files. It is for the copy's own thread.
 */
public final class TileFolder {
  /** The bit in the name of a file that no checkpoint names, and that a restart deletes. */
  private static final long SCRATCH = 1;

  public final TileFiles files;

  private final RandomGenerator names;

  /** How many engines, jobs, snapshots and checkpoints need each file. */
  private final Map<Long, Integer> users = new HashMap<>();

  private final Set<Long> unsynced = new LinkedHashSet<>();
  private final Set<Long> damaged = new HashSet<>();

  /**
   * Names are drawn at random, so that they differ from those of any earlier life of the folder.
   */
  public TileFolder(TileFiles files, RandomGenerator names) {
    this.files = files;
    this.names = names;
    files.names().stream().filter(name -> (name & SCRATCH) != 0).forEach(files::delete);
  }

  /** Keeps some files until it is closed. */
  public final class Hold implements AutoCloseable {
    private final List<Long> held;

    private Hold(Collection<Long> names) {
      held = new ArrayList<>(names);
      held.forEach(TileFolder.this::use);
    }

    @Override
    public void close() {
      held.forEach(TileFolder.this::release);
      held.clear();
    }
  }

  public Hold hold(Collection<Long> names) {
    return new Hold(names);
  }

  /** Returns a name for a file, which the caller uses until it releases it. */
  public long newName() {
    return newName(0);
  }

  long newScratchName() {
    return newName(SCRATCH);
  }

  private long newName(long kind) {
    long name = (names.nextLong() >>> 1 & ~SCRATCH) | kind;
    use(name);
    return name;
  }

  public void use(long name) {
    users.merge(name, 1, Integer::sum);
  }

  public void release(long name) {
    if (users.merge(name, -1, Integer::sum) == 0) {
      users.remove(name);
      unsynced.remove(name);
      damaged.remove(name);
      files.delete(name);
    }
  }

  /** Lets go of a new file that a job is still writing, and leaves it to {@link #deleteStrays}. */
  public void abandon(long name) {
    users.remove(name);
  }

  /** Deletes what a job wrote after its engine had closed. */
  public void deleteStrays() {
    files.names().stream().filter(name -> !users.containsKey(name)).forEach(files::delete);
  }

  /** Notes a file that no checkpoint may count on until it has been synced. */
  public void noteUnsynced(long name) {
    unsynced.add(name);
  }

  /** Returns those of some files that must still be synced. */
  public List<Long> unsyncedAmong(Collection<Long> some) {
    return some.stream().filter(unsynced::contains).toList();
  }

  public void noteSynced(List<Long> synced) {
    synced.forEach(unsynced::remove);
  }

  /** From now on a checkpoint that names this file is of no use. */
  public void noteDamaged(long name) {
    damaged.add(name);
  }

  public boolean isDamaged(long name) {
    return damaged.contains(name);
  }
}
