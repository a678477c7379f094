/** Trace files, and checking them with no cluster. */
@NullMarked
package io.slicewatch.traces;

import org.jspecify.annotations.NullMarked;
