/** The real clock, sockets and spool files behind the sender. Not part of the public API. */
@NullMarked
package io.slicewatch.emitter.host;

import org.jspecify.annotations.NullMarked;
