package io.slicewatch.cluster.map;

import java.util.List;

/**
 * An operator's statement that a restarted node's disk may be used. It holds for one process. A
 * later process may have another disk.
 *
 * @param restored whether that disk is an old copy, to be used all the same, with a gap
 * @param missing the nodes that the controller did not hear then. The word gives up only on those
 */
public record Voucher(int node, long bootId, boolean restored, List<Integer> missing) {}
