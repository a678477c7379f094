package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TileFiles;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Idle rows on disk, which are found by their hashes, by their parents and by when they are due.
 * Memory keeps about 3 bytes for each. It is for the engine's thread, and writes on others.
 *
 * <p>A row is either <em>taken</em>, and is then the caller's, or only <em>seen</em>. One that is
 * asked for by a hash may be another's with a like hash. Whoever sees rows may ask for more
 * meanwhile, but must take none. Any read may throw {@link DamagedTileException}.
 *
 * <p>Deadlines have up to 64 <em>owners</em>, each with its own time. One that is ahead passes over
 * the tiles in which it has none, so the rows of one that trails can wait in tiles of their own.
 */
public final class TileSet implements AutoCloseable {
  private static final int DUE_READS_AT_ONCE = 64;

  /** After a tile could not be written, so many calls of {@link #tidy} pass before the next try. */
  private static final int CALLS_AFTER_FAILURE = 8;

  /** With so many layers, new tiles wait for the folds that are under way. */
  static final int MOST_LAYERS = 6 * TileFold.LAYERS;

  /** Large folds go twice as fast as rows come, and go on slowly when none do. */
  private static final double FOLD_STEPS_PER_NEW_TILE = 2;

  private static final double FOLD_STEPS_PER_CALL = 1 / 32.0;

  final TileSpace space;

  /** Each has had rows left until lately. Only {@link #tidy} removes any. */
  final List<Tile> tiles = new ArrayList<>();

  private final TileFiles files;
  private final LongUnaryOperator ownersOfKind;
  private final List<TileFold> folds = new ArrayList<>();
  private @Nullable TileFinder finder;
  private @Nullable TileJob<Boolean> scrub;
  private @Nullable Tile scrubbed;
  private int scrubHand;
  private long layers;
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
  }

  public boolean isEmpty() {
    return tiles.isEmpty();
  }

  /** How many tiles a search for children asks. */
  public int tileCount() {
    return tiles.size();
  }

  /**
   * Whether to start a tile now. Each adds a layer that every key must ask, so folds must keep up.
   */
  public boolean mayWrite() {
    return isDiskUsable() && (folds.isEmpty() || layerCount() < MOST_LAYERS);
  }

  private long layerCount() {
    return tiles.stream().mapToLong(tile -> tile.layer).distinct().count();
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
      tile.layer = newLayer();
      add(tile);
      double share = (double) tile.file.rowBytes() / space.budget.bytesInATile();
      folds.forEach(fold -> fold.allow(FOLD_STEPS_PER_NEW_TILE * share));
      for (int i = 0; i < written.numbers().length; i++) {
        if (!leaves.test(i)) {
          tile.remove(written.numbers()[i]);
        }
      }
    }

    public void cancel() {
      job.cancel(space.folder, name);
    }
  }

  /** Starts to write a batch that is not empty. */
  public Writing write(TileBatch batch) {
    return new Writing(batch);
  }

  long newLayer() {
    return layers++;
  }

  void add(Tile tile) {
    tile.owners = Arrays.stream(tile.file.kinds).map(ownersOfKind).reduce(0, (a, b) -> a | b);
    tiles.add(tile);
    space.count(tile, 1);
    finder = null;
    firstDueNs = Math.min(firstDueNs, tile.firstDueNs());
  }

  /** Some rows that are to be read together. It is good until the set is tidied or gets a tile. */
  public final class Wanted {
    private final LongStream.Builder rows = LongStream.builder();
    private final long search = space.scratch.newSearch();

    /** Adds the rows that may have some hashes, each xor a mask. */
    public Wanted withHashes(long[] hashes, int from, int to, long xor) {
      if (!tiles.isEmpty()) {
        finder = finder != null ? finder : new TileFinder(tiles);
        finder.find(hashes, from, to, xor, search, space.scratch, rows);
      }
      return this;
    }

    public void take(RowTaker taker) {
      read(rows.build().toArray(), file -> file.rows, taking(taker));
    }

    public void see(Consumer<TileRow> seer) {
      read(rows.build().toArray(), file -> file.rows, seeing(seer));
    }
  }

  public Wanted want() {
    return new Wanted();
  }

  private TileReader.Visitor taking(RowTaker taker) {
    return new TileReader.Visitor() {
      @Override
      public void visit(int tile, int number, TileRow row) {
        if (tiles.get(tile).remove(number)) {
          taker.take(row);
        }
      }

      @Override
      public void expect(long[] hashes, int count) {
        taker.expect(hashes, count);
      }
    };
  }

  private TileReader.Visitor seeing(Consumer<TileRow> seer) {
    return (tile, number, row) -> {
      if (tiles.get(tile).has(number)) {
        seer.accept(row);
      }
    };
  }

  /** Visits some rows once each, given each one's tile above its number in one of the indexes. */
  private void read(
      long[] wanted, Function<TileFile, TileIndex> indexOf, TileReader.Visitor visitor) {
    if (wanted.length > 0) {
      TileReader reader = space.idleReaders.isEmpty() ? new TileReader() : space.idleReaders.pop();
      reader.read(tiles, wanted, indexOf, visitor);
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
    for (int from = 0; from < lists.length; from += DUE_READS_AT_ONCE) {
      long[] some =
          Arrays.copyOfRange(lists, from, Math.min(lists.length, from + DUE_READS_AT_ONCE));
      long[] children = children(some, mostRows - taken + 1L);
      read(children, file -> file.rows, taking(taker));
      taken += children.length;
      if (taken > mostRows) {
        return false;
      }
      Arrays.stream(some)
          .forEach(list -> tiles.get((int) (list >>> Integer.SIZE)).emptyLists.set((int) list));
    }
    return true;
  }

  public void seeChildren(int[] parents, Consumer<TileRow> seer) {
    for (long list : findLists(parents)) {
      read(children(new long[] {list}, Long.MAX_VALUE), file -> file.rows, seeing(seer));
    }
  }

  private long[] findLists(int[] parents) {
    LongStream.Builder lists = LongStream.builder();
    for (int i = 0; i < tiles.size(); i++) {
      Tile tile = tiles.get(i);
      long above = (long) i << Integer.SIZE;
      TileIndex index = tile.file.parents;
      for (int parent = 0; index != null && parent < parents.length; parent++) {
        index.forEachRow(
            TileWriter.hashOfParent(parents[parent]),
            list -> {
              if (!tile.emptyLists.get(list)) {
                lists.add(above | list);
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
        file -> requireNonNull(file.parents),
        (tile, _, list) -> {
          ByteReader in = new ByteReader(list.bytes, list.at, list.length);
          for (int number = 0; in.hasMore() && left[0] > 0; ) {
            number += in.readCount();
            if (tiles.get(tile).has(number)) {
              children.add((long) tile << Integer.SIZE | number);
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
              if (tile.remove(number)) {
                taken[0]++;
                taker.take(due);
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
  public boolean takeSomeOf(LongPredicate kinds, RowTaker taker) {
    Tile tile = tiles.stream().filter(each -> each.mayHaveKind(kinds)).findFirst().orElse(null);
    if (tile != null) {
      tile.file.scan(
          tile.file.rows,
          0,
          tile.file.rows.blocks,
          (number, row) -> {
            if (kinds.test(row.kind) && tile.remove(number)) {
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
    for (TileFold fold : List.copyOf(folds)) {
      if (fold.takeIn(this::add) > 0) {
        finder = null;
      }
      if (fold.isOver()) {
        callsToWait = fold.hasFailed() ? CALLS_AFTER_FAILURE : callsToWait;
        folds.remove(fold);
        fold.close();
      }
    }
    if (!folds.isEmpty()) {
      boolean isUrgent = isWasteful() || layerCount() > MOST_LAYERS - TileFold.LAYERS;
      folds.forEach(fold -> fold.allow(isUrgent ? Integer.MAX_VALUE : FOLD_STEPS_PER_CALL));
    }
    if (tiles.removeIf(this::dropIfEmpty)) {
      finder = null;
    }
    if (scrub != null && scrub.isDone()) {
      scrub.finish();
      endScrub();
    }
    List<Tile> chosen = tiles.isEmpty() || !isDiskUsable() ? List.of() : chooseFold();
    if (!chosen.isEmpty()) {
      folds.add(new TileFold(space, chosen, newLayer()));
    }
  }

  private boolean dropIfEmpty(Tile tile) {
    if (tile.rows == 0) {
      drop(tile);
    }
    return tile.rows == 0;
  }

  private void drop(Tile tile) {
    space.count(tile, -1);
    tile.release();
  }

  /**
   * Chooses the smallest layers that are many and of about one size. Or, if a quarter of all rows
   * have left, the layer that most have left.
   */
  private List<Tile> chooseFold() {
    Map<Long, List<Tile>> byLayer = new TreeMap<>();
    tiles.forEach(tile -> byLayer.computeIfAbsent(tile.layer, _ -> new ArrayList<>()).add(tile));
    List<List<Tile>> idle =
        byLayer.values().stream()
            .filter(layer -> folds.stream().noneMatch(fold -> fold.involves(layer.getFirst())))
            .sorted(Comparator.comparingLong(TileSet::liveBytes))
            .toList();
    long[] awaited = idle.stream().mapToLong(this::awaitedOwners).toArray();
    for (int from = 0; from + TileFold.LAYERS <= idle.size(); from++) {
      long mostBytes = Math.max(space.budget.bytesInATile() / 4, 4 * liveBytes(idle.get(from)));
      long owners = awaited[from];
      List<List<Tile>> alike =
          IntStream.range(from, idle.size())
              .filter(layer -> awaited[layer] == owners)
              .mapToObj(idle::get)
              .takeWhile(layer -> liveBytes(layer) <= mostBytes)
              .toList();
      if (alike.size() >= TileFold.LAYERS) {
        return alike.stream().limit(4 * TileFold.LAYERS).flatMap(List::stream).toList();
      }
    }
    return folds.isEmpty() && isWasteful()
        ? Collections.max(idle, Comparator.comparingLong(TileSet::goneRows))
        : List.of();
  }

  /**
   * Returns the owners of a layer's rows if some other has passed their deadlines, and otherwise 0.
   * Folded with that one's rows, they would all be taken at once.
   */
  private long awaitedOwners(List<Tile> layer) {
    return layer.stream()
        .filter(tile -> tile.firstDueNs() <= askedNs)
        .mapToLong(tile -> tile.owners)
        .reduce(0, (a, b) -> a | b);
  }

  private boolean isWasteful() {
    return 3 * goneRows(tiles) > tiles.stream().mapToLong(tile -> tile.rows).sum();
  }

  private static long liveBytes(List<Tile> some) {
    return some.stream().mapToLong(Tile::liveBytes).sum();
  }

  private static long goneRows(List<Tile> some) {
    return some.stream().mapToLong(tile -> tile.file.rows.rows - tile.rows).sum();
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
            tile.rows > 0 && hashes.test(new PositionRange(tile.firstHash, tile.lastHash())))
        .map(tile -> new SavedTile(tile, files))
        .toList();
  }

  @Override
  public void close() {
    endScrub();
    folds.forEach(TileFold::close);
    folds.clear();
    tiles.forEach(this::drop);
    tiles.clear();
    finder = null;
  }
}
