/** A lane's log as its readers see it: events, sources and frontiers. */
@NullMarked
package io.slicewatch.cluster.entries;

import org.jspecify.annotations.NullMarked;
