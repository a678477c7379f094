package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Address;
import java.util.List;

/**
 * A two-copy log: a lane, or the verdict log.
 *
 * @param id a lane's number from 0, or {@link #VERDICTS}
 * @param fromNs a lane accepts no event earlier than this
 * @param trimOffset nobody needs the entries below this
 * @param segments oldest first; the last is open
 */
public record LogChain(int id, long fromNs, long trimOffset, List<Segment> segments) {
  /** The ID of the verdict log. */
  public static final int VERDICTS = -2;

  public Segment open() {
    return segments.getLast();
  }

  /** Where the log's owner takes messages. */
  public Address primary() {
    return Address.log(open().holders().getFirst(), id);
  }
}
