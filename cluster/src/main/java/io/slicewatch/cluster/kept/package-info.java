/**
 * Accepted events that are kept for backtests. Each copy of a lane also writes its committed
 * entries to files that nothing live depends on, and a command plays them in its own process.
 */
@NullMarked
package io.slicewatch.cluster.kept;

import org.jspecify.annotations.NullMarked;
