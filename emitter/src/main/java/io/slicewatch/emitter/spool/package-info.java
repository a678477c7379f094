/**
 * The memory that holds a source's events until they are acknowledged. Not part of the public API.
 */
@NullMarked
package io.slicewatch.emitter.spool;

import org.jspecify.annotations.NullMarked;
