package io.slicewatch.cluster.map;

/**
 * An operator's word for the disk of one process. A later process may have another disk.
 *
 * @param restored whether that disk is an old copy, to be used all the same, with a gap
 * @param alone whether the controller did not hear the other holder of the open segment either
 */
public record Voucher(int node, long bootId, boolean restored, boolean alone) {}
