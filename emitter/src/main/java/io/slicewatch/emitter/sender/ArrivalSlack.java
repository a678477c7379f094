package io.slicewatch.emitter.sender;

/**
 * How much slower than the quickest recent question for the time a tentative frame may be. One that
 * is slower still is refused, and costs two more packets. But the slack widens the late bound of
 * every record, so it follows the network's jitter. It cannot make a bound wrong, since the lane
 * checks each arrival against it. See journal/tentative-frames.md.
 */
final class ArrivalSlack {
  private static final long LEAST_NS = 1_500_000;

  /** A slower arrival met a queue and not jitter, and says nothing about the next. */
  private static final long MOST_NS = 5_000_000;

  private static final double HALF_LIFE_NS = 15e9;

  private long slackNs = LEAST_NS;

  /** Takes how much slower a reading was than those before, and the time since the last. */
  void observe(long slowerNs, long passedNs) {
    long fadedNs = (long) ((double) slackNs * Math.pow(0.5, (double) passedNs / HALF_LIFE_NS));
    long neededNs = slowerNs > MOST_NS ? 0 : Math.min(MOST_NS, slowerNs * 3 / 2);
    slackNs = Math.max(LEAST_NS, Math.max(fadedNs, neededNs));
  }

  long ns() {
    return slackNs;
  }
}
