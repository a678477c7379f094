/** Judges a history. Nothing here talks to a cluster. */
@NullMarked
package io.slicewatch.faultcheck.check;

import org.jspecify.annotations.NullMarked;
