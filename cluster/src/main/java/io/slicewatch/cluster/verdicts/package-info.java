/** The verdict log: one entry for each ID, read from a cursor. */
@NullMarked
package io.slicewatch.cluster.verdicts;

import org.jspecify.annotations.NullMarked;
