/** How the voters agree on the cluster map: Raft, and what makes it safe on old disks. */
@NullMarked
package io.slicewatch.cluster.control.consensus;

import org.jspecify.annotations.NullMarked;
