/** The emitter's protocol and the encoding of field values. */
@NullMarked
package io.slicewatch.wire;

import org.jspecify.annotations.NullMarked;
