package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.Segment;

/**
 * What each of a pair keeps on disk of how a segment began. An entry past {@code preparedEnd} shows
 * that the controller accepted it, even to a node that never heard so from the controller.
 *
 * @param follows the epoch of the segment before it
 */
record Opening(Segment segment, long follows, long preparedEnd) {}
