/** The narrow interfaces through which actors reach time, the network, disks and randomness. */
@NullMarked
package io.slicewatch.cluster.runtime;

import org.jspecify.annotations.NullMarked;
