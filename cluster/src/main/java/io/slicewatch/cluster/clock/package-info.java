/** Cluster time. */
@NullMarked
package io.slicewatch.cluster.clock;

import org.jspecify.annotations.NullMarked;
