/** Shards: the actors that run the engine over a range of positions, and their checkpoints. */
@NullMarked
package io.slicewatch.cluster.shard;

import org.jspecify.annotations.NullMarked;
