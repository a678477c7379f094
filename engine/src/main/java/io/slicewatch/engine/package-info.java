/** Rows, steps, timers and gaps, with no I/O. */
@NullMarked
package io.slicewatch.engine;

import org.jspecify.annotations.NullMarked;
