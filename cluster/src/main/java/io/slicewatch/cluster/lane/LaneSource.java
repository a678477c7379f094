package io.slicewatch.cluster.lane;

import io.slicewatch.wire.EventSchema;
import java.util.List;

/**
 * One incarnation of a source, as readers of a lane's log see it.
 *
 * @param ref its number in the lane, which no other source of the lane ever has
 * @param schemas the same object for all sources of the lane that declare the same
 */
public record LaneSource(int ref, String name, long incarnation, List<EventSchema> schemas) {}
