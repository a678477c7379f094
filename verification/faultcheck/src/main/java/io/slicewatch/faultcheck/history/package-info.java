/** The record of what clients sent and got back. */
@NullMarked
package io.slicewatch.faultcheck.history;

import org.jspecify.annotations.NullMarked;
