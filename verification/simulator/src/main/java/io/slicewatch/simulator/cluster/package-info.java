/** Real nodes in a simulated world, with an operator and a subscriber. */
@NullMarked
package io.slicewatch.simulator.cluster;

import org.jspecify.annotations.NullMarked;
