package io.slicewatch.faultcheck.history;

/**
 * What a client knows of an effective time: it is within these bounds. For an emitter they are its
 * clock before {@code emit} and its tag after, which are microseconds apart.
 */
public record Span(long earliestNs, long latestNs) {
  public static final Span UNKNOWN = new Span(0, Long.MAX_VALUE);
  public static final Span NEVER = at(Long.MAX_VALUE / 2);

  public static Span at(long timeNs) {
    return new Span(timeNs, timeNs);
  }

  public Span plus(long durationNs) {
    return new Span(earliestNs + durationNs, latestNs + durationNs);
  }

  /** This span, with a margin at each end. */
  public Span widened(long marginNs) {
    return new Span(earliestNs - marginNs, latestNs + marginNs);
  }

  public boolean contains(long timeNs) {
    return earliestNs <= timeNs && timeNs <= latestNs;
  }

  public boolean overlaps(Span other) {
    return earliestNs <= other.latestNs && other.earliestNs <= latestNs;
  }

  @Override
  public String toString() {
    return Times.format(earliestNs) + ".." + Times.format(latestNs);
  }
}
