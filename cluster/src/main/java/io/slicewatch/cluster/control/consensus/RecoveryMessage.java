package io.slicewatch.cluster.control.consensus;

import io.slicewatch.cluster.log.ServedSegment;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What voters say to each other between generations. */
public sealed interface RecoveryMessage extends Message {
  /** Asks for the receiver's standing, and gives the sender's. It changes nothing. */
  record Probe(VoterStanding standing) implements RecoveryMessage {}

  /** Answers a probe, or a Raft message from a generation that the sender has not reached. */
  record Probed(VoterStanding standing) implements RecoveryMessage {}

  /** Asks the receiver to stop, and to take part in nothing before this generation. */
  record Seal(long generation) implements RecoveryMessage {}

  /**
   * The sender has done so, and promises this generation to nobody else.
   *
   * @param newest null on an empty disk
   */
  record Sealed(long generation, VoterStanding standing, @Nullable PackedMap newest)
      implements RecoveryMessage {}

  /** A generation has begun with this map. That does not say that the map is committed. */
  record Begun(PackedMap map) implements RecoveryMessage {}

  /** Before an override: asks for the segments that the receiver has served, and its map lacks. */
  record AskServed() implements RecoveryMessage {}

  /** The answer to {@link AskServed}, with a standing that counts the maps stored with them. */
  record Served(VoterStanding standing, List<ServedSegment> segments) implements RecoveryMessage {}
}
