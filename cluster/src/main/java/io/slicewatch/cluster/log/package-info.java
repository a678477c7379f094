/** The two-copy log under lanes and verdicts. */
@NullMarked
package io.slicewatch.cluster.log;

import org.jspecify.annotations.NullMarked;
