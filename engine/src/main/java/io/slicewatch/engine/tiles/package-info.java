/**
 * Tiles: files of idle rows that never change, and that serve as cold state, as most of a
 * checkpoint, and as what a move sends. To this package a row is a hash, a kind, a due time, the
 * hashes of its parents, and any bytes. Start at {@link io.slicewatch.engine.tiles.TileSet}.
 */
@NullMarked
package io.slicewatch.engine.tiles;

import org.jspecify.annotations.NullMarked;
