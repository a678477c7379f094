package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapDelta;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps on disk of the controller's state: a whole map, and on a voter the Raft entries
 * that follow it, committed or not.
 *
 * <p>Each new base map starts a new file, so a snapshot costs nothing extra. An entry with the
 * index of an earlier one replaces it and all after it. Damage is not repaired: reading stops
 * there, which makes this an old disk, and those are expected. Terms and votes are not kept,
 * because no process ever takes part in an election that began before it did.
 */
final class MapLedger {
  private static final long STALLED_NS = Duration.ofSeconds(3).toNanos();

  /** Entries stay in memory, and each may have all the settings. */
  private static final long MOST_ENTRY_BYTES = 16 << 20;

  /** The first record of a file has a base, and the others an entry. */
  record Stored(@Nullable PackedMap base, @Nullable RaftEntry entry) {}

  private final Context context;
  private final Disk disk;
  private final String folder;
  private final List<RaftEntry> entries = new ArrayList<>();
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private @Nullable ClusterMap base;
  private @Nullable DiskFile file;
  private long fileNumber;
  private long baseBytes;
  private long durableIndex;
  private long syncingIndex;
  private long syncingSinceNs;
  private boolean dirty;
  private boolean syncing;
  private boolean runningTasks;

  MapLedger(Context context, String folder) {
    this.context = context;
    this.disk = context.disk();
    this.folder = folder;
  }

  /** Reads the newest file that has a base. */
  void load(Runnable done) {
    List<String> names = disk.list(folder).stream().filter(name -> name.matches("\\d+")).toList();
    fileNumber = names.isEmpty() ? 0 : Long.parseLong(names.getLast());
    loadNewestOf(names, done);
  }

  private void loadNewestOf(List<String> names, Runnable done) {
    if (names.isEmpty()) {
      done.run();
      return;
    }
    disk.readAll(
        folder + "/" + names.getLast(),
        bytes -> {
          StoredRecords.stream(bytes, Stored.class).forEach(this::replay);
          loadNewestOf(base == null ? names.subList(0, names.size() - 1) : List.of(), done);
        });
  }

  private void replay(Stored stored) {
    if (stored.base != null) {
      base = stored.base.unpack();
    } else if (stored.entry != null && stored.entry.index() <= entries.size() + 1) {
      truncateFrom(stored.entry.index());
      entries.add(stored.entry);
      forgetReplacedSettings();
    }
  }

  /**
   * Release 0.2.0 stored up to a thousand copies of the settings. Only the last can be undone,
   * since a leader proposes one difference at a time, so two are enough.
   */
  private void forgetReplacedSettings() {
    int later = 0;
    for (int i = entries.size() - 1; i >= 0; i--) {
      RaftEntry entry = entries.get(i);
      MapDelta delta = entry.delta();
      if (delta != null && delta.settings() != null && later++ == 2) {
        entries.set(i, new RaftEntry(entry.index(), entry.term(), delta.withoutSettings()));
        return;
      }
    }
  }

  /** The map that a file starts from, or null if that is torn or damaged. */
  static @Nullable ClusterMap baseIn(byte[] file) {
    return StoredRecords.stream(file, Stored.class)
        .findFirst()
        .map(Stored::base)
        .map(PackedMap::unpack)
        .orElse(null);
  }

  /** Null on an empty disk. */
  @Nullable ClusterMap base() {
    return base;
  }

  /** The base's generation, or -1 on an empty disk. */
  long generation() {
    return base == null ? -1 : base.generation();
  }

  /** The base with every entry applied. */
  ClusterMap tip() {
    ClusterMap map = Objects.requireNonNull(base);
    for (RaftEntry entry : entries) {
      map = entry.delta() == null ? map : entry.delta().applyTo(map);
    }
    return map;
  }

  /** The newest difference among the entries, if there is one. */
  @Nullable MapDelta lastDelta() {
    for (RaftEntry entry : entries.reversed()) {
      if (entry.delta() != null) {
        return entry.delta();
      }
    }
    return null;
  }

  long lastIndex() {
    return entries.size();
  }

  int lastTerm() {
    return entries.isEmpty() ? 0 : entries.getLast().term();
  }

  long durableIndex() {
    return durableIndex;
  }

  /** Whether its entries are so large that it should start again from a whole map. */
  boolean isLong() {
    return file != null && file.size() - baseBytes >= MOST_ENTRY_BYTES;
  }

  /** Whether the disk is full, or hangs. */
  boolean isStalled() {
    return syncing && context.monotonicNs() - syncingSinceNs > STALLED_NS;
  }

  /** Starts again from a map. The old file stays until the new one is synced. */
  void rebase(ClusterMap map) {
    close();
    base = map;
    truncateFrom(1);
    String name = "%012d".formatted(++fileNumber);
    file = disk.open(folder + "/" + name);
    write(new Stored(PackedMap.of(map), null));
    baseBytes = file.size();
    whenSynced(() ->
        disk.list(folder).stream()
            .filter(other -> other.compareTo(name) < 0)
            .forEach(other -> disk.delete(folder + "/" + other)));
  }

  void append(RaftEntry entry) {
    entries.add(entry);
    write(new Stored(null, entry));
  }

  void truncateFrom(long index) {
    entries.subList((int) index - 1, entries.size()).clear();
    durableIndex = Math.min(durableIndex, index - 1);
    syncingIndex = Math.min(syncingIndex, index - 1);
  }

  /** Runs a task at the next moment at which everything written is durable, which may be now. */
  void whenSynced(Runnable task) {
    waiting.add(task);
    sync();
  }

  void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void write(Stored stored) {
    DiskFile open = Objects.requireNonNull(file);
    byte[] frame = StoredRecords.frame(stored);
    open.write(open.size(), frame, 0, frame.length);
    dirty = true;
  }

  private void sync() {
    if (runningTasks) {
      return;
    }
    runningTasks = true;
    while (!syncing && !dirty && !waiting.isEmpty()) {
      waiting.remove().run();
    }
    runningTasks = false;
    if (dirty && !syncing) {
      dirty = false;
      syncing = true;
      syncingSinceNs = context.monotonicNs();
      syncingIndex = lastIndex();
      Objects.requireNonNull(file).sync(this::synced);
    }
  }

  private void synced() {
    syncing = false;
    durableIndex = syncingIndex;
    sync();
  }
}
