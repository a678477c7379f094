package io.slicewatch.engine;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.memory.TableFullException;
import io.slicewatch.wire.Tags;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives each source, a name and an incarnation, a small number for events and rows to carry.
 *
 * <p>All engines of a process can share one table: look-ups take no lock and allocate nothing. The
 * numbers mean nothing outside the table, so they appear in no verdict, ID or digest, and snapshots
 * spell out the sources that they mention. A table only grows: to forget sources, restore a
 * snapshot into an engine with a new one.
 */
public final class Sources {
  /** A row has 24 bits for a source, and keeps one value for timers. */
  public static final int MAX_SOURCES = (1 << 24) - 1;

  private static final int ENTRY_BYTES = 148;
  private static final long UNORDERED = 0x756E_6F72L;
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(Entry[].class);
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private record Entry(
      int id, long hash, long incarnation, byte[] utf8, String name, long nameInTags) {}

  private volatile @Nullable Entry[] slots = new Entry[16];
  private volatile Entry[] byId = new Entry[8];
  private volatile int size;
  private final AtomicLong nameBytes = new AtomicLong();

  /**
   * Makes the incarnation of a source that stands for many senders. Its events race with each other
   * as those of different sources do. Logs hold such incarnations, so their form must never change.
   */
  public static long unordered(long incarnation) {
    return UNORDERED << Integer.SIZE | (incarnation >>> Integer.SIZE);
  }

  /** Whether a source's events happened in the order in which the trace has them. */
  public static boolean isOrdered(long incarnation) {
    return incarnation >>> Integer.SIZE != UNORDERED;
  }

  /**
   * The incarnation under which an accepted event is logged once more, as late, if its bound
   * reaches into judged time. The two have one sequence number. Logs hold such incarnations too.
   */
  public static long partlyLate(long incarnation) {
    return Hashing.komihash5_0().hashLongToLong(incarnation);
  }

  /** Returns the number of the source with this name and incarnation, adding it if it is new. */
  public int intern(String name, long incarnation) {
    byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
    return intern(utf8, 0, utf8.length, incarnation);
  }

  /**
   * Does the same for a name in UTF-8.
   *
   * @throws IllegalStateException if the table already holds {@link #MAX_SOURCES}
   */
  public int intern(byte[] name, int offset, int length, long incarnation) {
    long hash = HASHER.hashBytesToLong(name, offset, length) + incarnation * 0x9E37_79B9_7F4A_7C15L;
    Entry entry = find(hash, name, offset, length, incarnation);
    return entry != null ? entry.id : add(hash, name, offset, length, incarnation);
  }

  public int size() {
    return size;
  }

  /** Estimates the heap that the table takes. */
  public long heapBytes() {
    return (long) ENTRY_BYTES * size + 2 * nameBytes.get();
  }

  public String name(int source) {
    return byId[source].name;
  }

  /** Returns the name in UTF-8. The caller must not change it. */
  public byte[] nameUtf8(int source) {
    return byId[source].utf8;
  }

  public long incarnation(int source) {
    return byId[source].incarnation;
  }

  /** Returns the giver of a tag that names the source. */
  public long nameInTags(int source) {
    return byId[source].nameInTags;
  }

  /** Returns a hash of the name and incarnation, which is the same in every process. */
  public long fingerprint(int source) {
    return byId[source].hash;
  }

  /** Returns the first source that has a fingerprint, or -1. */
  public int withFingerprint(long hash) {
    @Nullable Entry[] table = slots;
    for (int i = (int) (hash >>> 32); ; i++) {
      Entry entry = (Entry) SLOT.getAcquire(table, i & (table.length - 1));
      if (entry == null || entry.hash == hash) {
        return entry == null ? -1 : entry.id;
      }
    }
  }

  /** Orders two sources as the trace does at equal times: by name in UTF-8, then incarnation. */
  public int compare(int source, int other) {
    if (source == other) {
      return 0;
    }
    Entry left = byId[source];
    Entry right = byId[other];
    int byName = Arrays.compareUnsigned(left.utf8, right.utf8);
    return byName != 0 ? byName : Long.compare(left.incarnation, right.incarnation);
  }

  private @Nullable Entry find(long hash, byte[] name, int offset, int length, long incarnation) {
    @Nullable Entry[] table = slots;
    for (int i = (int) (hash >>> 32); ; i++) {
      Entry entry = (Entry) SLOT.getAcquire(table, i & (table.length - 1));
      if (entry == null
          || (entry.hash == hash
              && entry.incarnation == incarnation
              && Arrays.equals(entry.utf8, 0, entry.utf8.length, name, offset, offset + length))) {
        return entry;
      }
    }
  }

  private synchronized int add(long hash, byte[] name, int offset, int length, long incarnation) {
    Entry raced = find(hash, name, offset, length, incarnation);
    if (raced != null) {
      return raced.id;
    }
    if (size == MAX_SOURCES) {
      throw new TableFullException("this process has seen " + MAX_SOURCES + " sources");
    }
    if (size == byId.length) {
      @Nullable Entry[] larger = new Entry[size * 4];
      for (Entry old : byId) {
        place(larger, old);
      }
      byId = Arrays.copyOf(byId, size * 2);
      slots = larger;
    }
    byte[] utf8 = Arrays.copyOfRange(name, offset, offset + length);
    Entry entry =
        new Entry(
            size,
            hash,
            incarnation,
            utf8,
            new String(utf8, StandardCharsets.UTF_8),
            Tags.named(utf8, 0, length));
    SLOT.setRelease(byId, entry.id, entry);
    place(slots, entry);
    nameBytes.addAndGet(length);
    size = entry.id + 1;
    return entry.id;
  }

  private static void place(@Nullable Entry[] table, Entry entry) {
    int i = (int) (entry.hash >>> 32);
    while (table[i & (table.length - 1)] != null) {
      i++;
    }
    SLOT.setRelease(table, i & (table.length - 1), entry);
  }
}
