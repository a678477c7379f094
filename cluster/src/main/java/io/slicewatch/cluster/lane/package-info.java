/** Lanes: they take events from sources, log them, acknowledge them and keep the frontiers. */
@NullMarked
package io.slicewatch.cluster.lane;

import org.jspecify.annotations.NullMarked;
