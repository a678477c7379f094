/** The controller: the voters that agree on the cluster map, and the leader that changes it. */
@NullMarked
package io.slicewatch.cluster.control;

import org.jspecify.annotations.NullMarked;
