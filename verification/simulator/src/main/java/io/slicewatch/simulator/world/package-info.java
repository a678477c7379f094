/** Fake time, machines, networks and disks, all driven by one seed on one thread. */
@NullMarked
package io.slicewatch.simulator.world;

import org.jspecify.annotations.NullMarked;
