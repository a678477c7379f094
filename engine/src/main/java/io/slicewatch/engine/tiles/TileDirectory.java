package io.slicewatch.engine.tiles;

import static io.slicewatch.engine.tiles.PrintRun.SLOT_BITS;

import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells which of a set's tiles may have a row with some hash. It has one entry for each row that is
 * left: 34 bits of its hash, its <em>print</em>, and its tile's slot. So a key costs the same
 * however many tiles there are, and tiles need never be merged. An entry takes about 21 bits.
 *
 * <p>The prints are cut into <em>slices</em> of some thousand entries, so that no step is long. A
 * slice has a large {@link PrintRun}, and a small one that is packed again with each new tile. The
 * two are merged once the small one has cost about as much work as that does. A table that changed
 * in place would need spare room, and a Bloom filter could neither forget a row nor name its tile.
 * See journal/tile-directory.md.
 */
final class TileDirectory {
  /** A tile's file has so many bytes for each row's print, of which the low bits are used. */
  static final int STORED_BYTES = 5;

  private static final int PRINT_BITS = 34;
  private static final int MOST_ENTRIES_IN_A_SLICE = 1 << 14;
  private static final int MOST_DEPTH = 20;
  private static final int USUAL_RUNS = 2;

  /** How many pairs of a print and a run are looked up together. */
  private static final int PAIRS = 256;

  private static final int RECENT_HASHES = 2048;

  /** One call of {@link #tidy} looks at so many slices, and packs about so many entries. */
  private static final int TIDIED_SLICES = 256;

  private static final int TIDIED_ENTRIES = 1 << 16;

  /** About what a run takes on the heap, with its share of the slices. */
  private static final int OBJECT_BYTES = 220;

  /** Hears of a tile that may have a hash. */
  interface Finder {
    void found(int slot, long hash);
  }

  /** The working arrays. An engine needs only one. */
  static final class Scratch {
    private final PrintRun.Scratch packing = new PrintRun.Scratch();
    private final PrintRun[] runs = new PrintRun[PAIRS];
    private final long[] prints = new long[PAIRS];
    private final long[] hashes = new long[PAIRS];
    private final long[] addresses = new long[PAIRS];
    private final int[] starts = new int[PAIRS];
    private final int[] likely = new int[PAIRS];
    private long[] entries = {};
    private int[] order = {};

    /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
    int touched;

    /** Some hashes that have been looked up, each followed by the search that it was in. */
    private final long[] recent = new long[2 * RECENT_HASHES];

    private long searches;

    long newSearch() {
      return ++searches;
    }

    /** A busy key comes thousands of times in a pass. This may miss that one is repeated. */
    private boolean repeats(long search, long hash) {
      int at = 2 * ((int) hash & (RECENT_HASHES - 1));
      long difference = (recent[at] ^ hash) | (recent[at + 1] ^ search);
      recent[at] = hash;
      recent[at + 1] = search;
      return difference == 0;
    }
  }

  private static final class Slice {
    final long first;
    final int bits;

    /** The largest comes first. */
    final List<PrintRun> runs = new ArrayList<>(USUAL_RUNS);

    /** How many entries have been packed since the first run was. */
    long work;

    Slice(long first, int bits) {
      this.first = first;
      this.bits = bits;
    }

    int voids() {
      int voids = 0;
      for (PrintRun run : runs) {
        voids += run.voids;
      }
      return voids;
    }

    int size(int fromRun) {
      int size = 0;
      for (int run = fromRun; run < runs.size(); run++) {
        size += runs.get(run).size;
      }
      return size;
    }
  }

  private final TileSpace space;
  private final Scratch scratch;

  /** By the top {@link #depth} bits of a print. A slice may take several places. */
  private Slice[] slices = {new Slice(0, PRINT_BITS)};

  private int depth;
  private int hand;

  /** Entries that are yet to be voided, which is cheaper for many at once. */
  private final long[] leaving = new long[PAIRS];

  private int leavingCount;

  TileDirectory(TileSpace space) {
    this.space = space;
    this.scratch = space.scratch;
  }

  /** The hashes of one shard have the same top bits, so all are mixed. */
  static long stored(long hash) {
    return (hash * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - Byte.SIZE * STORED_BYTES);
  }

  static long print(long hash) {
    return stored(hash) & ((1L << PRINT_BITS) - 1);
  }

  /** Reads a row's print from what {@link TileFile#readPrints} gave. */
  static long print(byte[] prints, int number) {
    return Bytes.getLong(prints, TileFile.CHECKSUM_BYTES + number * STORED_BYTES)
        & ((1L << PRINT_BITS) - 1);
  }

  private Slice sliceOf(long print) {
    return slices[(int) (print >>> (PRINT_BITS - depth))];
  }

  private int placeAfter(Slice slice) {
    return (int) ((slice.first + (1L << slice.bits)) >>> (PRINT_BITS - depth));
  }

  /**
   * Adds the rows that are left in a tile.
   *
   * @param isOneOfMany lets slices have more runs for now, so that a restore packs less
   */
  void add(Tile tile, byte[] prints, boolean isOneOfMany) {
    voidLeaving();
    int shift = PRINT_BITS - depth;
    int[] starts = sortByPlace(tile, prints, shift);
    for (int place = 0, end; place < starts.length - 1; place = end) {
      Slice slice = sliceOf((long) place << shift);
      end = place + (1 << (slice.bits - shift));
      int count = starts[end] - starts[place];
      if (count > 0) {
        int kept = runsToKeep(slice, count, isOneOfMany);
        makeRoom(count + slice.size(kept));
        for (int i = 0; i < count; i++) {
          int number = scratch.order[starts[place] + i];
          scratch.entries[i] = print(prints, number) << SLOT_BITS | tile.slot;
        }
        merge(slice, kept, count);
      }
    }
  }

  /** Lists the rows' numbers by the top bits of their prints, and returns where each start. */
  private int[] sortByPlace(Tile tile, byte[] prints, int shift) {
    int rows = tile.file.rows.rows;
    scratch.order = scratch.order.length < rows ? new int[rows + rows / 4] : scratch.order;
    int[] starts = new int[slices.length + 1];
    for (int number = 0; number < rows; number++) {
      starts[(int) (print(prints, number) >>> shift)] += tile.oneIfHas(number);
    }
    Arrays.setAll(starts, place -> starts[place] + (place == 0 ? 0 : starts[place - 1]));
    for (int number = 0; number < rows; number++) {
      if (tile.has(number)) {
        scratch.order[--starts[(int) (print(prints, number) >>> shift)]] = number;
      }
    }
    return starts;
  }

  private static int runsToKeep(Slice slice, int more, boolean isOneOfMany) {
    int kept = isOneOfMany ? slice.runs.size() : Math.min(slice.runs.size(), USUAL_RUNS - 1);
    while (kept > 0 && slice.runs.get(kept - 1).size <= more + slice.size(kept)) {
      kept--;
    }
    if (kept == 0 || isOneOfMany) {
      return kept;
    }
    slice.work += more + slice.size(kept);
    // Slices grow alike, and would all be merged for one tile.
    double stretch = 0.6 + 0.8 * slice.first / (1L << PRINT_BITS);
    return slice.work >= stretch * slice.runs.getFirst().size ? 0 : kept;
  }

  private void makeRoom(int entries) {
    if (scratch.entries.length < entries) {
      scratch.entries = new long[entries + entries / 2];
    }
  }

  /** Makes one run of a slice's later ones and of so many entries in the scratch. */
  private void merge(Slice slice, int kept, int count) {
    int to = count;
    while (slice.runs.size() > kept) {
      PrintRun run = slice.runs.removeLast();
      if (slice.runs.size() == kept && run.suits(scratch.entries, to)) {
        slice.work = kept == 0 ? 0 : slice.work;
        addRun(slice, run.with(scratch.entries, to));
        free(run);
        return;
      }
      to = run.unpack(scratch.entries, to);
      free(run);
    }
    pack(slice, 0, to);
  }

  private void addRun(Slice slice, PrintRun run) {
    slice.runs.add(run);
    space.addMemory(run.memoryBytes(), OBJECT_BYTES);
  }

  /** Gives a slice a run of some entries. If those are all that it has, it may be halved. */
  private void pack(Slice slice, int from, int to) {
    long[] entries = scratch.entries;
    slice.work = slice.runs.isEmpty() ? 0 : slice.work;
    if (slice.runs.isEmpty()
        && to - from > MOST_ENTRIES_IN_A_SLICE
        && slice.bits > PRINT_BITS - MOST_DEPTH) {
      int bits = slice.bits - 1;
      int middle = from;
      for (int i = from; i < to; i++) {
        long entry = entries[i];
        entries[i] = entries[middle];
        entries[middle] = entry;
        middle += (int) (~entry >>> (SLOT_BITS + bits)) & 1;
      }
      pack(place(new Slice(slice.first, bits)), from, middle);
      pack(place(new Slice(slice.first | 1L << bits, bits)), middle, to);
    } else if (from < to) {
      addRun(slice, PrintRun.of(slice.first, slice.bits, entries, from, to, scratch.packing));
    }
  }

  private Slice place(Slice slice) {
    if (slice.bits < PRINT_BITS - depth) {
      Slice[] before = slices;
      slices = new Slice[2 * before.length];
      Arrays.setAll(slices, place -> before[place / 2]);
      depth++;
    }
    Arrays.fill(slices, (int) (slice.first >>> (PRINT_BITS - depth)), placeAfter(slice), slice);
    return slice;
  }

  private void free(PrintRun run) {
    space.addMemory(-run.memoryBytes(), -OBJECT_BYTES);
    run.free();
  }

  /** Forgets a row that has left a tile. */
  void remove(long print, int slot) {
    leaving[leavingCount++] = print << SLOT_BITS | slot;
    if (leavingCount == leaving.length) {
      voidLeaving();
    }
  }

  private void voidLeaving() {
    int pairs = 0;
    for (int i = 0; i < leavingCount; i++) {
      long print = leaving[i] >>> SLOT_BITS;
      for (PrintRun run : sliceOf(print).runs) {
        scratch.runs[pairs] = run;
        scratch.prints[pairs] = print;
        if (++pairs == PAIRS) {
          fetch(pairs);
          pairs = 0;
        }
      }
    }
    fetch(pairs);
    for (int i = 0; i < leavingCount; i++) {
      voidEntry(leaving[i] >>> SLOT_BITS, (int) (leaving[i] & PrintRun.SLOT_MASK));
    }
    leavingCount = 0;
  }

  /** Entries that are equal can stand for each other's rows. */
  private void voidEntry(long print, int slot) {
    for (PrintRun run : sliceOf(print).runs) {
      for (int index = run.find(print, run.startOf(print, Memory.getInt(run.countAddress(print))));
          index >= 0;
          index = run.find(print, index + 1)) {
        if (run.slotAt(index) == slot) {
          run.voidAt(index);
          return;
        }
      }
    }
    throw new IllegalStateException("a row of a tile is not in the directory");
  }

  /**
   * Gives each tile that may have a row with one of some hashes, each xor a mask. It may leave out
   * a hash that has come before in the same search.
   */
  void find(long[] hashes, int from, int to, long xor, long search, Finder finder) {
    voidLeaving();
    int pairs = 0;
    for (int i = from; i < to; i++) {
      long hash = hashes[i] ^ xor;
      if (scratch.repeats(search, hash)) {
        continue;
      }
      long print = print(hash);
      List<PrintRun> runs = sliceOf(print).runs;
      for (int run = 0; run < runs.size(); run++) {
        scratch.runs[pairs] = runs.get(run);
        scratch.prints[pairs] = print;
        scratch.hashes[pairs] = hash;
        if (++pairs == PAIRS) {
          lookUp(pairs, finder);
          pairs = 0;
        }
      }
    }
    lookUp(pairs, finder);
  }

  /**
   * Lists the pairs that may match, and returns how many. Each link is a short loop of its own, so
   * that the processor overlaps their cache misses.
   */
  private int fetch(int pairs) {
    PrintRun[] runs = scratch.runs;
    long[] prints = scratch.prints;
    int[] starts = scratch.starts;
    long[] addresses = scratch.addresses;
    for (int i = 0; i < pairs; i++) {
      addresses[i] = runs[i].countAddress(prints[i]);
    }
    for (int i = 0; i < pairs; i++) {
      starts[i] = Memory.getInt(addresses[i]);
    }
    for (int i = 0; i < pairs; i++) {
      addresses[i] = runs[i].marksAddress(prints[i], starts[i]);
    }
    touch(addresses, pairs);
    for (int i = 0; i < pairs; i++) {
      starts[i] = runs[i].startOf(prints[i], starts[i]);
      addresses[i] = runs[i].entryAddress(starts[i]);
    }
    touch(addresses, pairs);
    int likely = 0;
    for (int i = 0; i < pairs; i++) {
      scratch.likely[likely] = i;
      likely += runs[i].oneIfMayHave(prints[i], starts[i]);
    }
    return likely;
  }

  /** Loads both ends of the two words at each address, which may be in two cache lines. */
  private void touch(long[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.getByte(addresses[i]) + Memory.getByte(addresses[i] + 2 * Long.BYTES - 1);
    }
    scratch.touched = sum;
  }

  private void lookUp(int pairs, Finder finder) {
    for (int next = 0, likely = fetch(pairs); next < likely; next++) {
      int i = scratch.likely[next];
      PrintRun run = scratch.runs[i];
      long print = scratch.prints[i];
      for (int index = run.find(print, scratch.starts[i]);
          index >= 0;
          index = run.find(print, index + 1)) {
        if (run.slotAt(index) != 0) {
          finder.found(run.slotAt(index), scratch.hashes[i]);
        }
      }
    }
  }

  /** Packs a few of the slices that have many void entries, or many runs. */
  void tidy() {
    voidLeaving();
    int left = TIDIED_ENTRIES;
    for (int seen = 0; seen < Math.min(TIDIED_SLICES, slices.length) && left > 0; seen++) {
      Slice slice = slices[hand];
      if (slice.runs.size() > USUAL_RUNS || 8 * slice.voids() > slice.size(0)) {
        left -= slice.size(0);
        makeRoom(slice.size(0));
        merge(slice, 0, 0);
      }
      hand = placeAfter(slice) % slices.length;
    }
  }

  /** Forgets all rows. */
  void clear() {
    for (Slice slice : slices) {
      slice.runs.forEach(this::free);
      slice.runs.clear();
    }
    slices = new Slice[] {new Slice(0, PRINT_BITS)};
    depth = 0;
    hand = 0;
    leavingCount = 0;
  }
}
