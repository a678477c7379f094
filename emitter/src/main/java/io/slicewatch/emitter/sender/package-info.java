/** The emitter's side of the protocol, with no I/O of its own. Not part of the public API. */
@NullMarked
package io.slicewatch.emitter.sender;

import org.jspecify.annotations.NullMarked;
