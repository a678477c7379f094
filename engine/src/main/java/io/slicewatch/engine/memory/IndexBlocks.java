package io.slicewatch.engine.memory;

import java.lang.foreign.Arena;

/**
 * The row of blocks of a {@link HashIndex}. Blocks get their memory from the front of the row, and
 * give it back from the front, so that one row can grow while another is emptied into it.
 *
 * <p>A short row is made of single blocks. A long one is made of whole slabs, because a list of its
 * blocks would not stay in the cache, and each look-up would miss it before missing the bucket.
 */
final class IndexBlocks {
  /** A row with no blocks reads this one, in which nothing is ever found. */
  private static final long EMPTY_BLOCK =
      Arena.global().allocate(Slabs.BLOCK_BYTES, Slabs.BLOCK_BYTES).address();

  private static final int LEAST_SLABS = 4;

  final int length;
  private final Slabs slabs;

  /** A piece has 2 to this power of blocks. */
  private final int shift;

  private final int blockInPiece;

  /** For each piece, the number of its first block, and its address. */
  private final int[] pieces;

  private final long[] addresses;

  private int startedPieces;
  private int clearedBlocks;
  private int freedPieces;

  /** Makes a row of about so many blocks, which have no memory yet. */
  IndexBlocks(Slabs slabs, int blocks) {
    this.slabs = slabs;
    this.shift = blocks < LEAST_SLABS << Slabs.SLAB_SHIFT ? 0 : Slabs.SLAB_SHIFT;
    this.blockInPiece = (1 << shift) - 1;
    this.pieces = new int[(blocks + blockInPiece / 2) >>> shift];
    this.length = pieces.length << shift;
    this.addresses = blocks == 0 ? new long[] {EMPTY_BLOCK} : new long[pieces.length];
  }

  /** Leaves out the tag, so that a tag of 0 that is stored as 1 stays in the same block. */
  int blockOf(int hash) {
    return (int) ((Integer.toUnsignedLong(hash | 0xFF) * length) >>> 32);
  }

  long address(int block) {
    return addresses[block >>> shift] + (long) (block & blockInPiece) * Slabs.BLOCK_BYTES;
  }

  void homes(int[] hashes, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = Buckets.home(address(blockOf(hashes[i])), hashes[i]);
    }
  }

  /** Gives empty memory to the blocks up to and including one. */
  void startUpTo(int block) {
    for (; startedPieces <= block >>> shift; startedPieces++) {
      pieces[startedPieces] = shift == 0 ? slabs.allocate() : slabs.allocateSlab();
      addresses[startedPieces] = slabs.address(pieces[startedPieces]);
    }
    // A block that is cleared just before it is filled is still in the cache then.
    for (; clearedBlocks <= block; clearedBlocks++) {
      Buckets.clear(address(clearedBlocks));
    }
  }

  /** Frees what it can of the blocks before one. */
  void freeBefore(int block) {
    for (; freedPieces < Math.min(startedPieces, block >>> shift); freedPieces++) {
      for (int i = 0; i <= blockInPiece; i++) {
        slabs.free(pieces[freedPieces] + i);
      }
    }
  }

  /** {@linkplain Slabs#settle Settles} a block that is in use, unless it is part of a slab. */
  void settle(int block) {
    if (shift == 0) {
      pieces[block] = slabs.settle(pieces[block]);
      addresses[block] = slabs.address(pieces[block]);
    }
  }
}
