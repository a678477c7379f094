/** Reasoning about events that may have happened but were never accepted. */
@NullMarked
package io.slicewatch.engine.gaps;

import org.jspecify.annotations.NullMarked;
