/** Where shards and logs run: placement, repair and balancing, as pure functions of the map. */
@NullMarked
package io.slicewatch.cluster.control.balance;

import org.jspecify.annotations.NullMarked;
