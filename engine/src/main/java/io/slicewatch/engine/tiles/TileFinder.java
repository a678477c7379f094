package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.Memory;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Finds the rows that may have some hashes, among tiles that do not change meanwhile. Each link of
 * the look-ups is a short loop of its own, so that the processor overlaps their cache misses.
 */
final class TileFinder {
  /** How many pairs of a hash and a tile are looked up together. */
  private static final int PAIRS = 512;

  private static final int SLICES_PER_TILE = 4;
  private static final int MOST_SLICES = 1 << 14;

  /** The arrays of the look-ups. An engine needs only one. */
  static final class Scratch {
    private final int[] tiles = new int[PAIRS];
    private final long[] hashes = new long[PAIRS];
    private final long[] lines = new long[PAIRS];

    /** The pairs whose lines are crowded. */
    private final int[] crowded = new int[PAIRS];

    /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
    long touched;
  }

  private final List<Tile> tiles;
  private final TileIndex[] indexes;
  private final long[] firstHashes;
  private final long first;
  private final long span;
  private final int shift;

  /** The hashes are cut evenly into slices. This has the tiles that overlap each. */
  private final int[][] tilesBySlice;

  /** There must be a tile. */
  TileFinder(List<Tile> tiles) {
    this.tiles = tiles;
    this.indexes = tiles.stream().map(tile -> tile.file.rows).toArray(TileIndex[]::new);
    this.firstHashes = tiles.stream().mapToLong(tile -> tile.firstHash).toArray();
    this.first =
        tiles.stream().map(tile -> tile.firstHash).min(Long::compareUnsigned).orElseThrow();
    this.span = tiles.stream().map(Tile::lastHash).max(Long::compareUnsigned).orElseThrow() - first;
    int slices = Math.min(MOST_SLICES, 2 * Integer.highestOneBit(SLICES_PER_TILE * tiles.size()));
    this.shift =
        Math.max(
            0, Long.SIZE - Long.numberOfLeadingZeros(span) - Integer.numberOfTrailingZeros(slices));
    int[] counts = new int[slice(first + span) + 1];
    for (Tile tile : tiles) {
      for (int slice = slice(tile.firstHash); slice <= slice(tile.lastHash()); slice++) {
        counts[slice]++;
      }
    }
    this.tilesBySlice = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int i = 0; i < tiles.size(); i++) {
      for (int slice = slice(firstHashes[i]); slice <= slice(indexes[i].last); slice++) {
        tilesBySlice[slice][--counts[slice]] = i;
      }
    }
  }

  private int slice(long hash) {
    return (int) ((hash - first) >>> shift);
  }

  /** Gives each row that is left and may have a hash, as its tile's index above its number. */
  void find(long[] hashes, int from, int to, long xor, Scratch scratch, LongConsumer found) {
    int pairs = 0;
    for (int i = from; i < to; i++) {
      long hash = hashes[i] ^ xor;
      if (Long.compareUnsigned(hash - first, span) > 0) {
        continue;
      }
      for (int tile : tilesBySlice[slice(hash)]) {
        TileIndex index = indexes[tile];
        if (Long.compareUnsigned(hash - firstHashes[tile], index.last - firstHashes[tile]) <= 0) {
          scratch.tiles[pairs] = tile;
          scratch.hashes[pairs] = hash;
          scratch.lines[pairs] = index.line(index.blockOf(hash));
          if (++pairs == PAIRS) {
            lookUp(scratch, pairs, found);
            pairs = 0;
          }
        }
      }
    }
    lookUp(scratch, pairs, found);
  }

  private void lookUp(Scratch scratch, int pairs, LongConsumer found) {
    long[] lines = scratch.lines;
    long sum = 0;
    for (int i = 0; i < pairs; i++) {
      sum += Memory.getByte(lines[i]);
    }
    int crowded = 0;
    for (int i = 0; i < pairs; i++) {
      scratch.crowded[crowded] = i;
      if (TileIndex.lineMayHave(lines[i], scratch.hashes[i])) {
        list(scratch.tiles[i], scratch.hashes[i], found);
      } else {
        crowded += TileIndex.oneIfCrowded(lines[i]);
      }
    }
    for (int next = 0; next < crowded; next++) {
      int i = scratch.crowded[next];
      sum += Memory.getByte(indexes[scratch.tiles[i]].morePrintsOf(lines[i]));
    }
    scratch.touched = sum;
    for (int next = 0; next < crowded; next++) {
      int i = scratch.crowded[next];
      if (indexes[scratch.tiles[i]].moreMayHave(lines[i], scratch.hashes[i])) {
        list(scratch.tiles[i], scratch.hashes[i], found);
      }
    }
  }

  private void list(int tile, long hash, LongConsumer found) {
    indexes[tile].forEachRow(
        hash,
        number -> {
          if (tiles.get(tile).has(number)) {
            found.accept((long) tile << Integer.SIZE | number);
          }
        });
  }
}
