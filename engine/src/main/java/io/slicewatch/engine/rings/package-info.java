/**
 * Where the sieve keeps instances: rows of fixed width, each for one key and a whole family of
 * rules. Start with {@link io.slicewatch.engine.rings.RingStore}.
 */
@NullMarked
package io.slicewatch.engine.rings;

import org.jspecify.annotations.NullMarked;
