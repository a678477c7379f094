package io.slicewatch.cluster.entries;

import io.slicewatch.wire.EventSchema;
import java.util.List;

/**
 * One incarnation of a source, as readers of a lane's log see it.
 *
 * @param ref its number in the lane, or {@link #PASSING}
 * @param schemas the same object for all emitters of the lane that declare the same, and for all
 *     sources of one post
 */
public record LaneSource(int ref, String name, long incarnation, List<EventSchema> schemas) {
  /** In place of a number, for a source that its entry spells out. */
  public static final int PASSING = Integer.MAX_VALUE;
}
