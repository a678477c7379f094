package io.slicewatch.faultcheck.history;

/**
 * What a client knows of an effective time: it is within these bounds. For an emitter they are its
 * clock before {@code emit} and its tag after, which are microseconds apart.
 */
public record TimeSpan(long earliestNs, long latestNs) {
  public static final TimeSpan UNKNOWN = new TimeSpan(0, Long.MAX_VALUE);
  public static final TimeSpan NEVER = at(Long.MAX_VALUE / 2);

  public static TimeSpan at(long timeNs) {
    return new TimeSpan(timeNs, timeNs);
  }

  public TimeSpan plus(long durationNs) {
    return new TimeSpan(earliestNs + durationNs, latestNs + durationNs);
  }

  /** This span, with a margin at each end. */
  public TimeSpan widened(long marginNs) {
    return new TimeSpan(earliestNs - marginNs, latestNs + marginNs);
  }

  public boolean contains(long timeNs) {
    return earliestNs <= timeNs && timeNs <= latestNs;
  }

  public boolean overlaps(TimeSpan other) {
    return earliestNs <= other.latestNs && other.earliestNs <= latestNs;
  }

  @Override
  public String toString() {
    return Timestamps.format(earliestNs) + ".." + Timestamps.format(latestNs);
  }
}
