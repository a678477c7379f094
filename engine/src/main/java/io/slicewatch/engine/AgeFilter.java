package io.slicewatch.engine;

/**
 * Says which instances a scan by age is after, and hears of them. An instance's age counts from
 * {@link Instance#sinceNs}. Its bounds may narrow while the scan runs, and never widen.
 */
public interface AgeFilter {
  /** As {@link #latestNs}: no instance in that state is wanted. */
  long NONE = Long.MIN_VALUE;

  /** Whether any instance of a rule may be wanted. */
  boolean wants(int rule);

  /** No instance is wanted that has been in its state since before this. */
  long earliestNs();

  /** Nor one that entered this state after this. */
  long latestNs(int rule, int state);

  /** Hears of an instance within those bounds, perhaps more than once. */
  void offer(int rule, int state, long sinceNs, Binding binding);
}
