/** What goes wrong, and when. */
@NullMarked
package io.slicewatch.simulator.faults;

import org.jspecify.annotations.NullMarked;
