package io.slicewatch.bench;

/** An effective time as an application knows it: between a clock reading and a causal tag. */
record Moment(long earliestNs, long latestNs) {
  Moment plus(long durationNs) {
    return new Moment(earliestNs + durationNs, latestNs + durationNs);
  }

  boolean contains(long timeNs) {
    return timeNs >= earliestNs && timeNs <= latestNs;
  }
}
