/**
 * The two-copy log under lanes and verdicts. Start at {@link io.slicewatch.cluster.log.LogActor}.
 *
 * <p>A log is a chain of <em>segments</em>, each written by one pair of nodes and named by an
 * <em>epoch</em>. Only the last is <em>open</em>, and the others are <em>sealed</em>. A copy is
 * <em>fenced</em> once it refuses to take part in further commits to its segment. The log's
 * <em>owner</em> is the state machine that its entries drive, and a <em>head</em> is that owner's
 * saved state at one offset.
 */
@NullMarked
package io.slicewatch.cluster.log;

import org.jspecify.annotations.NullMarked;
