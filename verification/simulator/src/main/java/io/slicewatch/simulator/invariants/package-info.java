/** What must hold in every run, each under its own name. */
@NullMarked
package io.slicewatch.simulator.invariants;

import org.jspecify.annotations.NullMarked;
