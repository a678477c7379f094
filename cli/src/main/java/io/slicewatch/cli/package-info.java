/** The slicewatch command. */
@NullMarked
package io.slicewatch.cli;

import org.jspecify.annotations.NullMarked;
