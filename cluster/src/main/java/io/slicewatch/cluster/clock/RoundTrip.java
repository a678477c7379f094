package io.slicewatch.cluster.clock;

import io.slicewatch.wire.Protocol;

/**
 * A message from the leader and a node's next heartbeat. The first and last times are on the
 * leader's monotonic clock, and the middle two on the node's.
 */
public record RoundTrip(long sentNs, long theirReceivedNs, long theirAnsweredNs, long returnedNs) {
  /** About the earliest time on the leader's clock at which the heartbeat can have left. */
  long earliestAnswerNs() {
    return sentNs + theirAnsweredNs - theirReceivedNs;
  }

  /** Whether the node claims to have waited longer than the whole trip took: a clock has jumped. */
  boolean isNegative() {
    return earliestAnswerNs() - returnedNs
        > ClockElection.NEGLIGIBLE_NS + Protocol.driftNs(returnedNs - sentNs);
  }
}
