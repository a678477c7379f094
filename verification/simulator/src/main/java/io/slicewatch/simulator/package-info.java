/** A cluster on one seeded thread, with faults and invariant checks. */
@NullMarked
package io.slicewatch.simulator;

import org.jspecify.annotations.NullMarked;
