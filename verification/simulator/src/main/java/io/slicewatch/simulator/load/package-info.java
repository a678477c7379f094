/** Applications that run the real emitter, and the record of what they emitted. */
@NullMarked
package io.slicewatch.simulator.load;

import org.jspecify.annotations.NullMarked;
