package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.memory.HashIndex;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.engine.memory.SpillSpace;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages of a {@link SpillingMap}'s entries, which never change. They are among the engine's {@link
 * Pages}, so they go to disk as idle rows do, and their index entries follow them.
 *
 * <pre>
 * page = length (4), { binding, value, due time }
 * </pre>
 */
final class Archive {
  /** A batch of frozen index entries is at least one in this many of all. */
  private static final int BATCH_SHARE = 24;

  record Entry(Binding binding, byte[] value, long dueNs) {
    void write(ByteWriter out) {
      DoubtCodec.writeBinding(out, binding);
      out.writeBytes(value);
      out.writeLong(dueNs);
    }

    static Entry read(ByteReader in) {
      return new Entry(DoubtCodec.readBinding(in), in.readBytes(), in.readLong());
    }
  }

  private final SpillSpace space;
  private final Pages pages;
  private final Function<Binding, IntStream> hashesOf;

  /** The page of each hash that only one has. */
  private final HashIndex index;

  /**
   * For each other hash, such as that of a parent, when its last page is due, and its pages. Some
   * may have been taken, or their numbers used again.
   */
  private final BindingMap crowded;

  /** The pages, by when their first entries are due. */
  private final BindingMap byDue;

  private final BitSet live = new BitSet();
  private final List<BitSet> awaited = new ArrayList<>();
  private int unfrozenHashes;

  /** Makes an archive in which an entry is found by each of its binding's hashes. */
  Archive(Room room, Program program, SpillSpace space, Function<Binding, IntStream> hashesOf) {
    this.space = space;
    this.pages = space.pages;
    this.hashesOf = hashesOf;
    this.index = new HashIndex(space.slabs);
    this.crowded = new BindingMap(room, program, new int[0]);
    this.byDue = new BindingMap(room, program, new int[0]);
  }

  /** Adds entries, which are in the order in which they are due. */
  void add(List<Entry> entries) {
    Map<Integer, List<Integer>> pagesByHash = new HashMap<>();
    ByteWriter out = new ByteWriter(Slabs.BLOCK_BYTES);
    for (int first = 0, end; first < entries.size(); first = end) {
      int length = 0;
      for (end = first; end < entries.size(); end++) {
        entries.get(end).write(out);
        if (end > first && Integer.BYTES + out.size() > Slabs.BLOCK_BYTES) {
          break;
        }
        length = out.size();
      }
      int page = pages.allocate(Math.max(Slabs.BLOCK_BYTES, Integer.BYTES + length));
      Memory.putInt(pages.address(page), length);
      Memory.write(pages.address(page) + Integer.BYTES, out.array(), 0, length);
      space.spillIfShort(page);
      out.clear();
      live.set(page);
      byDue.put(
          key(page),
          ByteBuffer.allocate(Integer.BYTES).putInt(page).array(),
          entries.get(first).dueNs);
      hashes(entries.subList(first, end))
          .forEach(hash -> pagesByHash.computeIfAbsent(hash, _ -> new ArrayList<>()).add(page));
    }
    pagesByHash.forEach((hash, added) -> link(hash, added, entries.getLast().dueNs));
  }

  private IntStream hashes(List<Entry> entries) {
    return entries.stream().map(Entry::binding).flatMapToInt(hashesOf).distinct();
  }

  private void link(int hash, List<Integer> added, long dueNs) {
    byte[] listed = crowded.get(key(hash));
    int only = listed == null ? onlyPage(hash) : 0;
    if (listed == null && only == 0 && added.size() == 1) {
      index.add(hash, added.getFirst());
      unfrozenHashes++;
      return;
    } else if (only != 0) {
      index.remove(hash, only);
      added.add(only);
    }
    long lastNs = listed == null ? dueNs : Math.max(dueNs, ByteBuffer.wrap(listed).getLong());
    lastNs = only == 0 ? lastNs : Math.max(lastNs, read(only).getFirst().dueNs);
    int[] all =
        IntStream.concat(livePages(listed), added.stream().mapToInt(page -> page)).toArray();
    ByteBuffer list = ByteBuffer.allocate(Long.BYTES + all.length * Integer.BYTES).putLong(lastNs);
    list.asIntBuffer().put(all);
    crowded.put(key(hash), list.array(), lastNs);
  }

  private IntStream livePages(byte @Nullable [] listed) {
    if (listed == null) {
      return IntStream.empty();
    }
    IntBuffer list = ByteBuffer.wrap(listed).position(Long.BYTES).asIntBuffer();
    return IntStream.range(0, list.limit()).map(list::get).filter(live::get);
  }

  /** Returns 0 if the index lacks the hash. */
  private int onlyPage(int hash) {
    long slot = index.find(hash);
    return slot != 0 ? Buckets.value(slot) : index.thaw(hash);
  }

  boolean mayHave(int hash) {
    return index.mayHave(hash) || crowded.has(key(hash));
  }

  /** Takes out each page that may have an entry with a hash. */
  void take(int hash, Consumer<Entry> taker) {
    byte[] listed = crowded.get(key(hash));
    if (listed != null) {
      livePages(listed).distinct().forEach(page -> takePage(page, taker));
      crowded.remove(key(hash));
    } else if (index.mayHave(hash)) {
      takePage(onlyPage(hash), taker);
    }
  }

  long firstDueNs() {
    return byDue.firstDueNs();
  }

  /** Takes out the page that is due first, which is before the end of time. */
  void takeFirst(Consumer<Entry> taker) {
    Binding first = Objects.requireNonNull(byDue.firstDueBy(Long.MAX_VALUE));
    takePage(ByteBuffer.wrap(Objects.requireNonNull(byDue.get(first))).getInt(), taker);
    for (Binding over; (over = crowded.firstDueBy(firstDueNs() - 1)) != null; ) {
      crowded.remove(over);
    }
  }

  private void takePage(int page, Consumer<Entry> taker) {
    List<Entry> entries = read(page);
    hashes(entries)
        .filter(hash -> !crowded.has(key(hash)))
        .forEach(hash -> index.remove(hash, page));
    byDue.remove(key(page));
    live.clear(page);
    freeUnlessNeeded(page);
    entries.forEach(taker);
  }

  List<Entry> read(int page) {
    long address = pages.peek(page);
    byte[] bytes = new byte[Memory.getInt(address)];
    Memory.read(address + Integer.BYTES, bytes, 0, bytes.length);
    List<Entry> entries = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes, 0, bytes.length); in.hasMore(); ) {
      entries.add(Entry.read(in));
    }
    return entries;
  }

  /**
   * Returns the present pages, each of which can be read until it is {@linkplain #release done}.
   */
  BitSet hold() {
    awaited.add((BitSet) live.clone());
    return awaited.getLast();
  }

  void release(BitSet held, int page) {
    held.clear(page);
    freeUnlessNeeded(page);
  }

  private void freeUnlessNeeded(int page) {
    awaited.removeIf(BitSet::isEmpty);
    if (!live.get(page) && awaited.stream().noneMatch(held -> held.get(page))) {
      pages.free(page);
    }
  }

  /** Does a little of what returns memory, and sends a batch of the index after its pages. */
  void tidy(int minBatch) {
    int batch = Math.max(minBatch, index.size() / BATCH_SHARE);
    if (unfrozenHashes >= batch) {
      unfrozenHashes = 0;
      index.freeze(pages::isCold, Math.ceilDiv(batch, 2), pages);
    }
    index.tidy();
  }

  void clear() {
    for (int page = live.nextSetBit(0); page >= 0; page = live.nextSetBit(page + 1)) {
      live.clear(page);
      freeUnlessNeeded(page);
    }
    index.clear();
    crowded.clear();
    byDue.clear();
  }

  private static Binding key(int number) {
    return new Binding(1, Keys.pack(Integer.toHexString(number)));
  }
}
