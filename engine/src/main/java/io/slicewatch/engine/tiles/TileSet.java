package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TableFullException;
import io.slicewatch.engine.memory.TileFiles;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Idle rows on disk, which are found by their hashes, by their parents and by when they are due.
 * Memory keeps about 3 bytes for each. It is for the engine's thread, and writes on others.
 *
 * <p>A row is written once. Its tile is {@linkplain TileFold folded} with others only if it is small,
 * or many of its rows have left, since a {@link TileDirectory} finds rows among any number of tiles.
 *
 * <p>A row is either <em>taken</em>, and is then the caller's, or only <em>seen</em>. One that is
 * asked for by a hash may be another's with a like hash. Whoever sees rows may ask for more
 * meanwhile, but must take none. Any read may throw {@link DamagedTileException}.
 *
 * <p>Deadlines have up to 64 <em>owners</em>, each with its own time. One that is ahead passes over
 * the tiles in which it has none, so the rows of one that trails can wait in tiles of their own.
 */
public final class TileSet implements AutoCloseable {
  /** How many blocks are read side by side. */
  private static final int READS_AT_ONCE = 512;

  private static final int DUE_READS_AT_ONCE = 64;

  /** After a tile could not be written, so many calls of {@link #tidy} pass before the next try. */
  private static final int CALLS_AFTER_FAILURE = 8;

  /** With so many small tiles, new ones wait for the fold that is under way. */
  static final int MOST_SMALL_TILES = 6 * TileFold.TILES;

  /** A wanted row is named by its tile's slot, above its block, above a tag of these bits. */
  private static final int TAG_BITS = Character.SIZE;

  private static final int SLOT_SHIFT = TAG_BITS + TileBatch.ROW_BITS + 1;

  final TileSpace space;

  /** Each has had rows left until lately. Only {@link #tidy} removes any. */
  final List<Tile> tiles = new ArrayList<>();

  private final TileFiles files;
  private final LongUnaryOperator ownersOfKind;
  private final TileDirectory directory;
  private final BitSet usedSlots = new BitSet();
  private @Nullable Tile[] bySlot = {};
  private @Nullable TileFold fold;
  private @Nullable TileJob<Boolean> scrub;
  private @Nullable Tile scrubbed;
  private int scrubHand;
  private int callsToWait;

  /** No row is due before this. */
  private long firstDueNs = TileRow.NEVER;

  /** The latest time by which any owner has asked for its rows. */
  private long askedNs = Long.MIN_VALUE;

  /** {@code ownersOfKind} gives a bit for each owner that has a deadline in rows of a kind. */
  public TileSet(TileSpace space, LongUnaryOperator ownersOfKind) {
    this.ownersOfKind = ownersOfKind;
    this.space = space;
    this.files = space.folder.files;
    this.directory = new TileDirectory(space);
  }

  public boolean isEmpty() {
    return tiles.isEmpty();
  }

  /** How many tiles a search for children asks. */
  public int tileCount() {
    return tiles.size();
  }

  /** Whether to start a tile now. Folds must keep up with small ones. */
  public boolean mayWrite() {
    long fullBytes = space.budget.bytesInATile();
    return isDiskUsable()
        && (fold == null
            || tiles.stream().filter(tile -> TileFold.isSmall(tile, fullBytes)).count()
                < MOST_SMALL_TILES);
  }

  private boolean isDiskUsable() {
    return callsToWait == 0 && files.hasRoom(2L * space.budget.bytesInATile());
  }

  /** A batch that is being written. Its rows are still the caller's. */
  public final class Writing {
    private final long name = space.folder.newName();
    private final TileJob<TileWriter.Written> job;

    private Writing(TileBatch batch) {
      job = new TileJob<>(() -> TileWriter.write(files, name, batch));
      files.inBackground(job);
    }

    public boolean isDone() {
      return job.isDone();
    }

    /**
     * Waits for the tile, and adds it. If it could not be written, all the rows stay the caller's.
     *
     * @param leaves is asked once for each row of the batch in turn, whether the set now has it
     */
    public void finish(IntPredicate leaves) {
      TileWriter.Written written;
      try {
        written = job.finish();
      } catch (RuntimeException e) {
        cancel();
        throw e;
      }
      if (written == null) {
        callsToWait = CALLS_AFTER_FAILURE;
        cancel();
        return;
      }
      Tile tile = new Tile(space.folder, written.file());
      try {
        for (int i = 0; i < written.numbers().length; i++) {
          if (!leaves.test(i)) {
            tile.remove(written.numbers()[i]);
          }
        }
      } catch (RuntimeException e) {
        tile.release();
        throw e;
      }
      add(tile, written.prints(), /* isOneOfMany= */ false);
    }

    public void cancel() {
      job.cancel(space.folder, name);
    }
  }

  /** Starts to write a batch that is not empty. */
  public Writing write(TileBatch batch) {
    return new Writing(batch);
  }

  /** See {@link TileDirectory#add}. */
  void add(Tile tile, byte[] prints, boolean isOneOfMany) {
    tile.slot = usedSlots.nextClearBit(1);
    if (tile.slot > PrintRun.SLOT_MASK) {
      tile.release();
      throw new TableFullException("a copy has too many files of idle instances");
    }
    usedSlots.set(tile.slot);
    bySlot = tile.slot < bySlot.length ? bySlot : Arrays.copyOf(bySlot, 2 * tile.slot);
    bySlot[tile.slot] = tile;
    tile.owners = Arrays.stream(tile.file.kinds).map(ownersOfKind).reduce(0, (a, b) -> a | b);
    tiles.add(tile);
    space.count(tile, 1);
    firstDueNs = Math.min(firstDueNs, tile.firstDueNs());
    directory.add(tile, prints, isOneOfMany);
  }

  /** Notes that a row has left one of the set's tiles, and tells whether it was still there. */
  boolean remove(Tile tile, int number, long print) {
    boolean wasThere = tile.remove(number);
    if (wasThere) {
      directory.remove(print, tile.slot);
    }
    return wasThere;
  }

  private boolean take(Tile tile, int number, TileRow row) {
    return remove(tile, number, TileDirectory.print(row.hash));
  }

  private static long name(Tile tile, int block, long tag) {
    return (long) tile.slot << SLOT_SHIFT | (long) block << TAG_BITS | (char) tag;
  }

  private static int blockOf(long name) {
    return (int) ((name & ((1L << SLOT_SHIFT) - 1)) >>> TAG_BITS);
  }

  private Tile tileOf(long name) {
    return requireNonNull(bySlot[(int) (name >>> SLOT_SHIFT)]);
  }

  /** Names a row by its number, which is then the tag, counted from its block's first. */
  private static long nameByNumber(Tile tile, TileIndex index, int number) {
    int block = index.blockOfRow(number);
    return name(tile, block, number - index.firstRow(block));
  }

  /** Some rows that are to be read together. It is good until the set is tidied or gets a tile. */
  public final class Wanted {
    private final LongStream.Builder rows = LongStream.builder();

    /** Adds the rows that may have some hashes, each xor a mask. */
    public Wanted withHashes(long[] hashes, int from, int to, long xor) {
      directory.find(hashes, from, to, xor, this::add);
      return this;
    }

    private void add(int slot, long hash) {
      Tile tile = requireNonNull(bySlot[slot]);
      if (tile.file.rows.spans(hash)) {
        rows.add(name(tile, tile.file.rows.blockOf(hash), hash));
      }
    }

    public void take(Consumer<TileRow> taker) {
      read(rows.build().toArray(), Naming.ROW_BY_HASH, taking(taker));
    }

    public void see(Consumer<TileRow> seer) {
      read(rows.build().toArray(), Naming.ROW_BY_HASH, seeing(seer));
    }
  }

  public Wanted want() {
    return new Wanted();
  }

  private enum Naming {
    ROW_BY_HASH,
    ROW_BY_NUMBER,
    LIST_BY_NUMBER;

    TileIndex indexOf(Tile tile) {
      return this == LIST_BY_NUMBER ? requireNonNull(tile.file.parents) : tile.file.rows;
    }
  }

  private interface Visitor {
    void visit(Tile tile, int number, TileRow row);
  }

  private Visitor taking(Consumer<TileRow> taker) {
    return (tile, number, row) -> {
      if (take(tile, number, row)) {
        taker.accept(row);
      }
    };
  }

  private Visitor seeing(Consumer<TileRow> seer) {
    return (tile, number, row) -> {
      if (tile.has(number)) {
        seer.accept(row);
      }
    };
  }

  /** Visits the rows that have some names, once each. */
  private void read(long[] wanted, Naming naming, Visitor visitor) {
    Arrays.sort(wanted);
    TileRow row = new TileRow();
    for (int next = 0; next < wanted.length; ) {
      int from = next;
      List<TileFiles.Read> reads = new ArrayList<>();
      for (; next < wanted.length && reads.size() < READS_AT_ONCE; next = endOfBlock(wanted, next)) {
        Tile tile = tileOf(wanted[next]);
        int block = blockOf(wanted[next]);
        reads.add(tile.file.read(naming.indexOf(tile), block, block + 1));
      }
      files.read(reads);
      for (TileFiles.Read done : reads) {
        int start = from;
        int end = endOfBlock(wanted, start);
        Tile tile = tileOf(wanted[start]);
        TileIndex index = naming.indexOf(tile);
        int block = blockOf(wanted[start]);
        tile.file.visit(
            done,
            index,
            block,
            row,
            (number, read) -> {
              long tag = naming == Naming.ROW_BY_HASH ? read.hash : number - index.firstRow(block);
              if (Arrays.binarySearch(wanted, start, end, name(tile, block, tag)) >= 0) {
                visitor.visit(tile, number, read);
              }
            });
        from = end;
      }
    }
  }

  private static int endOfBlock(long[] names, int start) {
    int end = start + 1;
    while (end < names.length && names[end] >>> TAG_BITS == names[start] >>> TAG_BITS) {
      end++;
    }
    return end;
  }

  /**
   * Takes the rows that have any of some parents.
   *
   * @return false if it stopped after about {@code mostRows}, and must be called again
   */
  public boolean takeChildren(int[] parents, int mostRows, Consumer<TileRow> taker) {
    long[] lists = findLists(parents);
    int taken = 0;
    for (int from = 0; from < lists.length; from += DUE_READS_AT_ONCE) {
      long[] some =
          Arrays.copyOfRange(lists, from, Math.min(lists.length, from + DUE_READS_AT_ONCE));
      long[] children = children(some, mostRows - taken + 1L);
      read(children, Naming.ROW_BY_NUMBER, taking(taker));
      taken += children.length;
      if (taken > mostRows) {
        return false;
      }
      for (long list : some) {
        Tile tile = tileOf(list);
        tile.emptyLists.set(Naming.LIST_BY_NUMBER.indexOf(tile).firstRow(blockOf(list)) + (char) list);
      }
    }
    return true;
  }

  public void seeChildren(int[] parents, Consumer<TileRow> seer) {
    for (long list : findLists(parents)) {
      read(children(new long[] {list}, Long.MAX_VALUE), Naming.ROW_BY_NUMBER, seeing(seer));
    }
  }

  private long[] findLists(int[] parents) {
    LongStream.Builder lists = LongStream.builder();
    for (Tile tile : tiles) {
      TileIndex index = tile.file.parents;
      for (int parent = 0; index != null && parent < parents.length; parent++) {
        index.forEachRow(
            TileWriter.hashOfParent(parents[parent]),
            list -> {
              if (!tile.emptyLists.get(list)) {
                lists.add(nameByNumber(tile, index, list));
              }
            });
      }
    }
    return lists.build().distinct().toArray();
  }

  /** Returns up to so many of the rows that are left of some lists. */
  private long[] children(long[] lists, long most) {
    LongStream.Builder children = LongStream.builder();
    long[] left = {most};
    read(
        lists,
        Naming.LIST_BY_NUMBER,
        (tile, _, list) -> {
          ByteReader in = new ByteReader(list.bytes, list.at, list.length);
          for (int number = 0; in.hasMore() && left[0] > 0; ) {
            number += in.readCount();
            if (tile.has(number)) {
              children.add(nameByNumber(tile, tile.file.rows, number));
              left[0]--;
            }
          }
        });
    return children.build().toArray();
  }

  /**
   * Takes an owner's rows that are due by a time, some that are due a little later, and those of
   * others in the same tiles. Once it has taken {@code mostRows}, it stops at any time from {@code
   * leastNs} on.
   *
   * @return the time by which none of its rows is due any more, which may be after {@code untilNs}
   */
  public long takeDue(
      int owner, long leastNs, long untilNs, int mostRows, Consumer<TileRow> taker) {
    long lastNs = Math.min(untilNs, TileRow.NEVER - 1);
    askedNs = Math.max(askedNs, lastNs);
    if (firstDueNs > lastNs) {
      return firstDueNs - 1;
    }
    PriorityQueue<Tile> queue = new PriorityQueue<>(Comparator.comparingLong(Tile::firstDueNs));
    long othersDueNs = TileRow.NEVER;
    for (Tile tile : tiles) {
      if ((tile.owners >>> owner & 1) != 0) {
        queue.add(tile);
      } else {
        othersDueNs = Math.min(othersDueNs, tile.firstDueNs());
      }
    }
    int[] taken = {0};
    TileRow row = new TileRow();
    while (true) {
      long limitNs = taken[0] < mostRows ? lastNs : Math.min(leastNs, lastNs);
      List<Tile> read = new ArrayList<>();
      List<TileFiles.Read> reads = new ArrayList<>();
      while (reads.size() < DUE_READS_AT_ONCE
          && !queue.isEmpty()
          && queue.element().firstDueNs() <= limitNs) {
        Tile tile = queue.remove();
        read.add(tile);
        reads.add(tile.file.readDue(tile.dueBlock++));
        queue.add(tile);
      }
      if (reads.isEmpty()) {
        long ownDueNs = queue.isEmpty() ? TileRow.NEVER : queue.element().firstDueNs();
        firstDueNs = Math.min(ownDueNs, othersDueNs);
        return ownDueNs - 1;
      }
      files.read(reads);
      for (int i = 0; i < reads.size(); i++) {
        Tile tile = read.get(i);
        tile.file.visitDue(
            reads.get(i),
            row,
            (number, due) -> {
              if (take(tile, number, due)) {
                taken[0]++;
                taker.accept(due);
              }
            });
      }
    }
  }

  /** Sees the rows that may be due by a time, until the seer returns false. Then so does this. */
  public boolean seeDue(long untilNs, Predicate<TileRow> seer) {
    boolean[] goesOn = {true};
    for (int i = 0; firstDueNs <= untilNs && i < tiles.size() && goesOn[0]; i++) {
      Tile tile = tiles.get(i);
      long[] ticks = tile.file.dueTicks;
      for (int block = tile.dueBlock;
          goesOn[0] && block < ticks.length && ticks[block] << TileRow.TICK_BITS <= untilNs;
          block++) {
        tile.file.scanDue(
            block, (number, row) -> goesOn[0] = goesOn[0] && (!tile.has(number) || seer.test(row)));
      }
    }
    return goesOn[0];
  }

  /** Sees every row of some kinds. It reads all of each tile that has any. */
  public void seeAll(LongPredicate kinds, Consumer<TileRow> seer) {
    for (Tile tile : tiles) {
      if (tile.mayHaveKind(kinds)) {
        tile.file.scan(
            tile.file.rows,
            0,
            tile.file.rows.blocks,
            (number, row) -> {
              if (tile.has(number) && kinds.test(row.kind)) {
                seer.accept(row);
              }
            });
      }
    }
  }

  /** Takes one tile's rows of some kinds, and tells whether any tile could have some. */
  public boolean takeSomeOf(LongPredicate kinds, Consumer<TileRow> taker) {
    Tile tile = tiles.stream().filter(each -> each.mayHaveKind(kinds)).findFirst().orElse(null);
    if (tile != null) {
      tile.file.scan(
          tile.file.rows,
          0,
          tile.file.rows.blocks,
          (number, row) -> {
            if (kinds.test(row.kind) && take(tile, number, row)) {
              taker.accept(row);
            }
          });
      Arrays.stream(tile.file.kinds).filter(kinds).forEach(tile.emptyKinds::add);
    }
    return tile != null;
  }

  /** Sees a few rows of each tile, each with about how many it stands for. It reads no file. */
  public void sample(ObjDoubleConsumer<TileRow> seer) {
    for (Tile tile : tiles) {
      List<TileFile.Sample> left =
          tile.file.samples.stream().filter(each -> tile.has(each.number())).toList();
      List<TileFile.Sample> shown = left.isEmpty() ? tile.file.samples : left;
      shown.forEach(each -> seer.accept(each.row(), (double) tile.rows / shown.size()));
    }
  }

  /**
   * Takes in what other threads have finished, drops the tiles that are empty, and starts folds.
   */
  public void tidy() {
    callsToWait = Math.max(0, callsToWait - 1);
    if (fold != null && fold.isDone()) {
      callsToWait = fold.takeIn(this) ? callsToWait : CALLS_AFTER_FAILURE;
      endFold();
    }
    directory.tidy();
    if (tiles.removeIf(this::dropIfEmpty) && tiles.isEmpty()) {
      directory.clear();
    }
    if (scrub != null && scrub.isDone()) {
      scrub.finish();
      endScrub();
    }
    if (fold == null && !tiles.isEmpty() && isDiskUsable()) {
      List<Tile> chosen = TileFold.choose(tiles, space.budget.bytesInATile(), this::awaitedOwners);
      fold = chosen.isEmpty() ? null : new TileFold(space, chosen);
    }
  }

  private void endFold() {
    if (fold != null) {
      fold.close();
    }
    fold = null;
  }

  private boolean dropIfEmpty(Tile tile) {
    if (tile.rows == 0) {
      drop(tile);
    }
    return tile.rows == 0;
  }

  private void drop(Tile tile) {
    usedSlots.clear(tile.slot);
    bySlot[tile.slot] = null;
    space.count(tile, -1);
    tile.release();
  }

  /**
   * Returns the owners of a tile's rows if some other has passed their deadlines, and otherwise 0.
   * Folded with that one's rows, they would all be taken at once.
   */
  private long awaitedOwners(Tile tile) {
    return tile.firstDueNs() <= askedNs ? tile.owners : 0;
  }

  /**
   * Has another thread check the next tile in turn. A tile may lie unread for months, and damage
   * must be found while the twin still has the rows.
   */
  public void scrubNext() {
    if (scrub == null && !tiles.isEmpty()) {
      scrubHand = (scrubHand + 1) % tiles.size();
      Tile tile = tiles.get(scrubHand).retain();
      scrubbed = tile;
      scrub =
          new TileJob<>(() -> {
            try {
              tile.file.check();
              return true;
            } finally {
              Reference.reachabilityFence(tile);
            }
          });
      files.inBackground(scrub);
    }
  }

  private void endScrub() {
    if (scrub != null && scrubbed != null) {
      if (scrub.cancel()) {
        scrubbed.release();
      } else {
        scrubbed.abandon();
      }
    }
    scrub = null;
    scrubbed = null;
  }

  /** Returns those tiles, as they are now, whose hashes pass a test. Each must be closed. */
  public List<SavedTile> save(Predicate<PositionRange> hashes) {
    return tiles.stream()
        .filter(tile ->
            tile.rows > 0 && hashes.test(new PositionRange(tile.file.rows.first, tile.file.rows.last)))
        .map(tile -> new SavedTile(tile, files))
        .toList();
  }

  @Override
  public void close() {
    endScrub();
    endFold();
    tiles.forEach(this::drop);
    tiles.clear();
    directory.clear();
  }
}
