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

  private static final int RECENT_HASHES = 2048;
  private static final int SLICES_PER_TILE = 4;
  private static final int MOST_SLICES = 1 << 14;

  /** The arrays of the look-ups. An engine needs only one. */
  static final class Scratch {
    private final int[] tiles = new int[PAIRS];
    private final long[] hashes = new long[PAIRS];
    private final long[] lines = new long[PAIRS];

    /** The pairs whose lines are crowded. */
    private final int[] crowded = new int[PAIRS];

    /** Rows with a print that was sought, of which some have left their tiles. */
    private long[] matches = new long[PAIRS];

    private int matchCount;

    /** Some hashes that have been looked up, each followed by the search that it was in. */
    private final long[] recent = new long[2 * RECENT_HASHES];

    private long searches;

    /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
    long touched;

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

    private void addMatch(int tile, int number) {
      matches = matchCount < matches.length ? matches : Arrays.copyOf(matches, 2 * matchCount);
      matches[matchCount++] = (long) tile << Integer.SIZE | number;
    }
  }

  private final Tile[] tiles;
  private final TileIndex[] indexes;
  private final long[] firstHashes;
  private final long first;
  private final long span;
  private final int shift;

  /** The hashes are cut evenly into slices. This has the tiles that overlap each. */
  private final int[][] tilesBySlice;

  /** There must be a tile. */
  TileFinder(List<Tile> tiles) {
    this.tiles = tiles.toArray(Tile[]::new);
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

  /**
   * Gives each row that is left and may have a hash, as its tile's index above its number. One that
   * it has given in the same search it may leave out.
   */
  void find(
      long[] hashes, int from, int to, long xor, long search, Scratch scratch, LongConsumer found) {
    int pairs = 0;
    for (int i = from; i < to; i++) {
      long hash = hashes[i] ^ xor;
      if (Long.compareUnsigned(hash - first, span) > 0 || scratch.repeats(search, hash)) {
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
        list(scratch, scratch.tiles[i], scratch.hashes[i]);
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
        list(scratch, scratch.tiles[i], scratch.hashes[i]);
      }
    }
    giveThoseLeft(scratch, found);
  }

  private void list(Scratch scratch, int tile, long hash) {
    indexes[tile].forEachRow(hash, number -> scratch.addMatch(tile, number));
  }

  private void giveThoseLeft(Scratch scratch, LongConsumer found) {
    long[] matches = scratch.matches;
    int left = 0;
    for (int i = 0; i < scratch.matchCount; i++) {
      long match = matches[i];
      matches[left] = match;
      left += tiles[(int) (match >>> Integer.SIZE)].oneIfHas((int) match);
    }
    scratch.matchCount = 0;
    for (int i = 0; i < left; i++) {
      found.accept(matches[i]);
    }
  }
}
