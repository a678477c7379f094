/**
 * Cluster time, the one clock that all nodes and emitters follow. The controller's leader keeps it
 * with a {@code ClockKeeper}, each other node tracks the leader with a {@code ClockFollower}, and
 * actors read it through a {@link io.slicewatch.cluster.clock.ClusterClock}.
 */
@NullMarked
package io.slicewatch.cluster.clock;

import org.jspecify.annotations.NullMarked;
