/** Plays a trace to a cluster in real time, through real emitters. */
@NullMarked
package io.slicewatch.traces.send;

import org.jspecify.annotations.NullMarked;
