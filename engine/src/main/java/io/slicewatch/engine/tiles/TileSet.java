package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TableFullException;
import io.slicewatch.engine.memory.TileFiles;
import io.slicewatch.engine.tiles.TileReader.Naming;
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
 * <p>A row is written once. Its tile is {@linkplain TileFold folded} with others only if it is
 * small, or many of its rows have left, since a {@link TileDirectory} finds rows among any number
 * of tiles.
 *
 * <p>A row is either <em>taken</em>, and is then the caller's, or only <em>seen</em>. One that is
 * asked for by a hash may be another's with a like hash. Whoever sees rows may ask for more
 * meanwhile, but must take none. Any read may throw {@link DamagedTileException}.
 *
 * <p>Deadlines have up to 64 <em>owners</em>, each with its own time. One that is ahead passes over
 * the tiles in which it has none, so the rows of one that trails can wait in tiles of their own.
 */
public final class TileSet implements AutoCloseable {
  /** How many lists of children, or tiles' lists of due rows, are read side by side. */
  private static final int LISTS_AT_ONCE = 64;

  /**
   * When a tile's first row is due, those of the next two seconds come with it. They lie all over
   * the tile, so that it is read a few times at most if it was filled in a few seconds.
   */
  private static final long WAVE_TICKS = 256;

  private static final int MOST_DUE_AT_ONCE = 1 << 16;

  /** After a tile could not be written, so many calls of {@link #tidy} pass before the next try. */
  private static final int CALLS_AFTER_FAILURE = 8;

  /** With so many small tiles, new ones wait for the fold that is under way. */
  static final int MOST_SMALL_TILES = 6 * TileFold.TILES;

  final TileSpace space;

  /** Each has had rows left until lately. Only {@link #tidy} removes any. */
  final List<Tile> tiles = new ArrayList<>();

  private final TileFiles files;
  private final LongUnaryOperator ownersOfKind;
  private final TileDirectory directory;
  private final BitSet usedSlots = new BitSet();
  private @Nullable Tile[] bySlot = {};
  private @Nullable TileFold fold;
  private @Nullable TileCheck scrub;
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
    return isDiskUsable(0)
        && (fold == null
            || tiles.stream().filter(tile -> TileFold.isSmall(tile, fullBytes)).count()
                < MOST_SMALL_TILES);
  }

  private boolean isDiskUsable(long overdraftBytes) {
    return callsToWait == 0 && files.hasRoom(2L * space.budget.bytesInATile() - overdraftBytes);
  }

  /** A batch that is being written. Its rows are still the caller's. */
  public final class Writing {
    private final long name = space.folder.newName();
    private final TileJob<TileWriter.Written> job;

    private Writing(TileBatch batch) {
      job = new TileJob<>(() -> TileWriter.write(files, name, batch, 0));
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
    tile.owners = ownersOf(tile.file.kinds);
    tiles.add(tile);
    space.count(tile, 1);
    firstDueNs = Math.min(firstDueNs, tile.firstDueNs());
    directory.add(tile, prints, isOneOfMany);
  }

  long ownersOf(long[] kinds) {
    return Arrays.stream(kinds).map(ownersOfKind).reduce(0, (a, b) -> a | b);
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

  private Tile tileOf(long name) {
    return requireNonNull(bySlot[TileReader.slotOf(name)]);
  }

  /** Some rows that are to be read together. It is good until the set is tidied or gets a tile. */
  public final class Wanted {
    private final LongStream.Builder rows = LongStream.builder();
    private final long search = space.scratch.newSearch();

    /** Adds the rows that may have some hashes, each xor a mask. */
    public Wanted withHashes(long[] hashes, int from, int to, long xor) {
      directory.find(hashes, from, to, xor, search, this::add);
      return this;
    }

    private void add(int slot, long hash) {
      Tile tile = requireNonNull(bySlot[slot]);
      if (tile.file.rows.spans(hash)) {
        rows.add(TileReader.byHash(tile, tile.file.rows.blockOf(hash), hash));
      }
    }

    public void take(RowTaker taker) {
      read(rows.build().toArray(), Naming.ROW_BY_HASH, taking(taker));
    }

    public void see(Consumer<TileRow> seer) {
      read(rows.build().toArray(), Naming.ROW_BY_HASH, seeing(seer));
    }
  }

  public Wanted want() {
    return new Wanted();
  }

  private TileReader.Visitor taking(RowTaker taker) {
    return new TileReader.Visitor() {
      @Override
      public void visit(Tile tile, int number, TileRow row) {
        if (take(tile, number, row)) {
          taker.take(row);
        }
      }

      @Override
      public void expect(long[] hashes, int count) {
        taker.expect(hashes, count);
      }
    };
  }

  private static TileReader.Visitor seeing(Consumer<TileRow> seer) {
    return (tile, number, row) -> {
      if (tile.has(number)) {
        seer.accept(row);
      }
    };
  }

  private void read(long[] names, Naming naming, TileReader.Visitor visitor) {
    if (names.length > 0) {
      TileReader reader = space.idleReaders.isEmpty() ? new TileReader() : space.idleReaders.pop();
      reader.read(this::tileOf, names, naming, visitor);
      space.idleReaders.push(reader);
    }
  }

  /**
   * Takes the rows that have any of some parents.
   *
   * @return false if it stopped after about {@code mostRows}, and must be called again
   */
  public boolean takeChildren(int[] parents, int mostRows, RowTaker taker) {
    long[] lists = findLists(parents);
    int taken = 0;
    for (int from = 0; from < lists.length; from += LISTS_AT_ONCE) {
      long[] some = Arrays.copyOfRange(lists, from, Math.min(lists.length, from + LISTS_AT_ONCE));
      long[] children = children(some, mostRows - taken + 1L);
      read(children, Naming.ROW_BY_NUMBER, taking(taker));
      taken += children.length;
      if (taken > mostRows) {
        return false;
      }
      Arrays.stream(some).forEach(list -> tileOf(list).emptyLists.set((int) list));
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
                lists.add(TileReader.byNumber(tile, list));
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
              children.add(TileReader.byNumber(tile, number));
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
  public long takeDue(int owner, long leastNs, long untilNs, int mostRows, RowTaker taker) {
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
    for (long taken = 0; ; ) {
      long limitNs = taken < mostRows ? lastNs : Math.min(leastNs, lastNs);
      long wanted = taken < mostRows ? mostRows - taken : Long.MAX_VALUE;
      List<DueBlocks> waves = new ArrayList<>();
      while (waves.size() < LISTS_AT_ONCE
          && (waves.isEmpty() || listedRows(waves) < Math.min(wanted, MOST_DUE_AT_ONCE))
          && !queue.isEmpty()
          && queue.element().firstDueNs() <= limitNs) {
        Tile tile = queue.remove();
        int end = tile.file.dueBlockAfter(tile.file.dueTicks[tile.dueBlock] + WAVE_TICKS);
        waves.add(new DueBlocks(tile, tile.dueBlock, end));
        tile.dueBlock = end;
        queue.add(tile);
      }
      if (waves.isEmpty()) {
        long ownDueNs = queue.isEmpty() ? TileRow.NEVER : queue.element().firstDueNs();
        firstDueNs = Math.min(ownDueNs, othersDueNs);
        return ownDueNs - 1;
      }
      long[] names = namesIn(waves);
      read(names, Naming.ROW_BY_NUMBER, taking(taker));
      taken += names.length;
    }
  }

  /** Some blocks of a tile's list by due time. */
  private record DueBlocks(Tile tile, int from, int to) {}

  private static long listedRows(List<DueBlocks> some) {
    return some.stream().mapToLong(each -> each.to - each.from).sum()
        * TileFile.ROWS_IN_A_DUE_BLOCK;
  }

  /** Returns the names of the rows that are left of some blocks. */
  private long[] namesIn(List<DueBlocks> some) {
    List<TileFiles.Read> reads =
        some.stream().map(each -> each.tile.file.readDue(each.from, each.to)).toList();
    files.read(reads);
    LongStream.Builder names = LongStream.builder();
    for (int i = 0; i < reads.size(); i++) {
      Tile tile = some.get(i).tile;
      tile.file.visitDue(
          reads.get(i),
          some.get(i).from,
          some.get(i).to,
          number -> {
            if (tile.has(number)) {
              names.add(TileReader.byNumber(tile, number));
            }
          });
    }
    return names.build().toArray();
  }

  /** Sees the rows that may be due by a time, until the seer returns false. Then so does this. */
  public boolean seeDue(long untilNs, Predicate<TileRow> seer) {
    boolean[] goesOn = {true};
    for (int i = 0; firstDueNs <= untilNs && i < tiles.size() && goesOn[0]; i++) {
      Tile tile = tiles.get(i);
      int end = tile.file.dueBlockAfter(untilNs >> TileRow.TICK_BITS);
      // The first few rows go alone, since the seer may want only one.
      for (int from = tile.dueBlock, to; goesOn[0] && from < end; from = to) {
        to = from == tile.dueBlock ? from + 1 : end;
        read(
            namesIn(List.of(new DueBlocks(tile, from, to))),
            Naming.ROW_BY_NUMBER,
            (_, _, row) -> goesOn[0] = goesOn[0] && seer.test(row));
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
            (number, row) -> {
              if (tile.has(number) && kinds.test(row.kind)) {
                seer.accept(row);
              }
            });
      }
    }
  }

  /** Takes one tile's rows of some kinds, and tells whether any tile could have some. */
  public boolean takeSomeOf(LongPredicate kinds, RowTaker taker) {
    Tile tile = tiles.stream().filter(each -> each.mayHaveKind(kinds)).findFirst().orElse(null);
    if (tile != null) {
      tile.file.scan(
          tile.file.rows,
          (number, row) -> {
            if (kinds.test(row.kind) && take(tile, number, row)) {
              taker.take(row);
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
    if (fold == null && !tiles.isEmpty() && isDiskUsable(TileFiles.FOLDS_OVERDRAFT_BYTES)) {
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
      scrub = new TileCheck(tiles.get(scrubHand));
    }
  }

  private void endScrub() {
    if (scrub != null) {
      scrub.close();
    }
    scrub = null;
  }

  /**
   * Returns the tiles, as they are now, that may have hashes in a range. Those with the same owners
   * come together. Each must be closed.
   */
  public List<SavedTile> save(PositionRange hashes) {
    return tiles.stream()
        .filter(tile -> tile.rows > 0 && hashes.overlaps(tile.file.rows.first, tile.file.rows.last))
        .sorted(Comparator.comparingLong(tile -> tile.owners))
        .map(tile -> new SavedTile(tile, hashes))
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
