/** Sliding windows: what each binding's have had, and their values at each step. */
@NullMarked
package io.slicewatch.engine.windows;

import org.jspecify.annotations.NullMarked;
