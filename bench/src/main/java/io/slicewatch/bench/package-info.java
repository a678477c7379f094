/** The Tallyfin load generator and its verdict checker. */
@NullMarked
package io.slicewatch.bench;

import org.jspecify.annotations.NullMarked;
