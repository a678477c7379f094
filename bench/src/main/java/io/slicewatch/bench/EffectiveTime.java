package io.slicewatch.bench;

/** An effective time as an application knows it: between a clock reading and a causal tag. */
record EffectiveTime(long earliestNs, long latestNs) {
  EffectiveTime plus(long durationNs) {
    return new EffectiveTime(earliestNs + durationNs, latestNs + durationNs);
  }

  boolean contains(long timeNs) {
    return timeNs >= earliestNs && timeNs <= latestNs;
  }
}
