/** The actors: log, lane, shard, verdicts and controller. */
@NullMarked
package io.slicewatch.cluster;

import org.jspecify.annotations.NullMarked;
