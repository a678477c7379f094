/** Checks a trace with no cluster, on the engine that shards run. */
@NullMarked
package io.slicewatch.traces.check;

import org.jspecify.annotations.NullMarked;
