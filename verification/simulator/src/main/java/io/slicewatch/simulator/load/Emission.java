package io.slicewatch.simulator.load;

import io.slicewatch.wire.Tags;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An event as the client that sent it knows it, and the moment at which it really happened.
 *
 * @param serial its place among its tenant's events, in the order in which they happened
 * @param source equal for events that cannot race, and sorted as ties in time are broken
 * @param happenedNs the true time, which no host can read
 * @param readingNs the time that the client gave it, or what the client took the cluster's to be
 */
public record Emission(
    int serial,
    String client,
    String source,
    String type,
    Map<String, Object> fields,
    long happenedNs,
    Timing timing,
    long readingNs,
    Tag tag) {

  /** Who gives an event its time. */
  public enum Timing {
    EMITTER,
    /** The client, exactly. */
    OWN,
    /** The cluster, when it is posted. */
    ARRIVAL
  }

  /**
   * A causal tag.
   *
   * @param cause the latest event that the tag proves to be earlier, if there is one
   * @param isProof false if its source had yet to learn the time, so that the tag is a guess
   * @param aheadNs how far a made-up tag is ahead of the cluster's time
   */
  public record Tag(
      long timeNs, long giver, @Nullable Emission cause, boolean isProof, long aheadNs) {
    public static final Tag NONE = new Tag(Tags.NONE, Tags.NOBODY, null, false, 0);

    io.slicewatch.wire.Tag asSent() {
      return new io.slicewatch.wire.Tag(timeNs, giver);
    }

    @Override
    public String toString() {
      return timeNs + (cause == null ? "" : " of event " + cause.serial);
    }
  }
}
