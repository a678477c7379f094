/**
 * Shards: the actors that run the engine over a range of positions, and their checkpoints. Start at
 * {@link io.slicewatch.cluster.shard.Shard}.
 *
 * <p>A <em>copy</em> is one shard running on one node. A range normally has two, its twins, and
 * more while it moves. Copies share threads, so each works in short <em>turns</em>. A
 * <em>storm</em> is a great many verdicts of one rule at once, as when a parent's event fails all
 * of its children.
 */
@NullMarked
package io.slicewatch.cluster.shard;

import org.jspecify.annotations.NullMarked;
