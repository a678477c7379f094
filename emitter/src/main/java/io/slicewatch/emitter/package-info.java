/** The client library that applications use to emit events. */
@NullMarked
package io.slicewatch.emitter;

import org.jspecify.annotations.NullMarked;
