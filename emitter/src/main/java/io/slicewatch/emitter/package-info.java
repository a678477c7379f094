/** The client library. Start at {@link io.slicewatch.emitter.Emitter}. */
@NullMarked
package io.slicewatch.emitter;

import org.jspecify.annotations.NullMarked;
