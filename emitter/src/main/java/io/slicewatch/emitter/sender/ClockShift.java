package io.slicewatch.emitter.sender;

/**
 * How far cluster time less monotonic time may have risen, and how far fallen, at some time before
 * a moment. A suspension of the host makes it rise, and a slew may do either.
 */
public record ClockShift(long byMonotonicNs, long roseNs, long fellNs) {
  /** Gives one that covers both. */
  public ClockShift plus(ClockShift later) {
    return new ClockShift(later.byMonotonicNs, roseNs + later.roseNs, fellNs + later.fellNs);
  }
}
