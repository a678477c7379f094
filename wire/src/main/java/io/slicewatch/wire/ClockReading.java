package io.slicewatch.wire;

/**
 * A node's half of a clock measurement, from which an emitter bounds its offset to cluster time.
 *
 * @param stampNs the emitter's stamp from the frame that is being answered
 * @param receivedNs the cluster's time when that frame arrived
 * @param sentNs the cluster's time when the answer leaves
 * @param errorNs the most that either of those two may be wrong by
 */
public record ClockReading(long stampNs, long receivedNs, long sentNs, long errorNs) {
  /** Carries no measurement, for a node that does not know the cluster's time yet. */
  public static final ClockReading NONE = new ClockReading(0, 0, 0, 0);

  /** What protocol 3 added to a reading. It comes last in every reply that has one. */
  static final int ERROR_BYTES = Long.BYTES;

  void write(FrameWriter out) {
    out.int64(stampNs).int64(receivedNs).int64(sentNs).int64(errorNs);
  }

  static ClockReading read(FrameReader in) {
    return new ClockReading(in.int64(), in.int64(), in.int64(), in.int64());
  }
}
