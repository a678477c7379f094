/** Runs node processes on this machine, and does them harm. */
@NullMarked
package io.slicewatch.faultcheck.local;

import org.jspecify.annotations.NullMarked;
