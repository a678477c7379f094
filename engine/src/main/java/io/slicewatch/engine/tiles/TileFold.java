package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.TileFiles;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the rows that are left in some tiles as one, on another thread. That bounds the number
 * of small files, and frees the room of the rows that have left. Rows move to the new tile only
 * when the engine's thread takes it in.
 */
final class TileFold {
  /** So many small tiles of about one size are folded. */
  static final int TILES = 8;

  /** A tile, and the rows that had left it when the fold began. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Input(Tile tile, long[] gone) {}

  private final TileSpace space;
  private final List<Input> inputs;
  private final long name;
  private final TileJob<TileWriter.Written> job;

  /** Starts on some tiles that have rows left. */
  TileFold(TileSpace space, List<Tile> tiles) {
    this.space = space;
    this.inputs = tiles.stream().map(tile -> new Input(tile.retain(), tile.goneNow())).toList();
    this.name = space.folder.newName();
    int bytes = Math.toIntExact(tiles.stream().mapToLong(Tile::liveBytes).sum());
    this.job = new TileJob<>(() -> write(bytes));
    space.folder.files.inBackground(job);
  }

  static boolean isSmall(Tile tile, long fullBytes) {
    return tile.liveBytes() < fullBytes / 4;
  }

  /**
   * Chooses the smallest tiles that are many and of about one size. Or, if a third of all rows have
   * left, those that most have left. Only tiles of one class go together.
   */
  static List<Tile> choose(List<Tile> tiles, long fullBytes, ToLongFunction<Tile> classOf) {
    Map<Long, List<Tile>> smallByClass = new LinkedHashMap<>();
    tiles.stream()
        .filter(tile -> isSmall(tile, fullBytes))
        .sorted(Comparator.comparingLong(Tile::liveBytes))
        .forEach(tile ->
            smallByClass
                .computeIfAbsent(classOf.applyAsLong(tile), _ -> new ArrayList<>())
                .add(tile));
    for (List<Tile> small : smallByClass.values()) {
      for (int from = 0; from + TILES <= small.size(); from++) {
        long mostBytes = Math.max(fullBytes / 64, 4 * small.get(from).liveBytes());
        if (small.get(from + TILES - 1).liveBytes() <= mostBytes) {
          List<Tile> alike =
              small.stream().skip(from).takeWhile(tile -> tile.liveBytes() <= mostBytes).toList();
          return firstThatFit(alike, fullBytes);
        }
      }
    }
    long rows = tiles.stream().mapToLong(tile -> tile.rows).sum();
    long written = tiles.stream().mapToLong(tile -> tile.file.rows.rows).sum();
    if (3 * rows >= 2 * written) {
      return List.of();
    }
    List<Tile> emptiest =
        tiles.stream()
            .filter(tile -> 3L * tile.rows < 2L * tile.file.rows.rows)
            .sorted(Comparator.comparingDouble(tile -> (double) tile.rows / tile.file.rows.rows))
            .toList();
    long wanted = classOf.applyAsLong(emptiest.getFirst());
    return firstThatFit(
        emptiest.stream().filter(tile -> classOf.applyAsLong(tile) == wanted).toList(), fullBytes);
  }

  /** Returns at least one tile. */
  private static List<Tile> firstThatFit(List<Tile> tiles, long mostBytes) {
    int count = 1;
    for (long bytes = tiles.getFirst().liveBytes(); count < tiles.size(); count++) {
      bytes += tiles.get(count).liveBytes();
      if (bytes > mostBytes) {
        break;
      }
    }
    return tiles.subList(0, count);
  }

  private TileWriter.@Nullable Written write(int bytes) {
    // It errs on the high side, since growing would double the batch's array.
    TileBatch batch = new TileBatch(space.budget, bytes + bytes / 16 + 64);
    try {
      for (Input input : inputs) {
        TileFile file = input.tile.file;
        file.timeLists.forEach(list -> batch.listBy(list.field()));
        file.scan(
            file.rows,
            (number, row) -> {
              if (!Tile.isGone(input.gone, number)) {
                batch.add(row);
              }
            });
      }
      return TileWriter.write(space.folder.files, name, batch, TileFiles.FOLDS_OVERDRAFT_BYTES);
    } finally {
      batch.recycle();
      Reference.reachabilityFence(inputs);
    }
  }

  boolean isDone() {
    return job.isDone();
  }

  /** Moves the rows to the new tile, and tells whether that could be written. */
  boolean takeIn(TileSet set) {
    TileWriter.Written written = job.finish();
    if (written == null) {
      return false;
    }
    space.folder.use(name);
    Tile tile = new Tile(space.folder, written.file());
    int index = 0;
    for (Input input : inputs) {
      for (int number = 0; number < input.tile.file.rows.rows; number++) {
        if (!Tile.isGone(input.gone, number)) {
          int newNumber = written.numbers()[index++];
          if (!set.remove(input.tile, number, TileDirectory.print(written.prints(), newNumber))) {
            tile.remove(newNumber);
          }
        }
      }
    }
    set.add(tile, written.prints(), /* isOneOfMany= */ false);
    return true;
  }

  /** Lets go of the old tiles, and of the new file unless a tile has been made of it. */
  void close() {
    boolean isAtRest = job.cancel(space.folder, name);
    inputs.stream().map(Input::tile).forEach(isAtRest ? Tile::release : Tile::abandon);
  }
}
