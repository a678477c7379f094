/**
 * Checks a cluster's promises from outside, as its clients see them. See
 * docs/contributing/promises.md.
 */
@NullMarked
package io.slicewatch.faultcheck;

import org.jspecify.annotations.NullMarked;
