package io.slicewatch.cluster.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A sample of bounded size from a stream of events. It keeps an item for every n-th event, and when
 * it is full it halves both the sample and the rate. So it costs the same at any load, and needs no
 * list of keys.
 */
public final class EventSample<T> {
  private final RandomGenerator random;
  private List<T> kept = new ArrayList<>();
  private int most;
  private int stride = 1;
  private int untilNext;

  public EventSample(int most, RandomGenerator random) {
    this.most = most;
    this.random = random;
  }

  /** Passes over up to this many events, and tells how many. If fewer, {@link #add} the next. */
  public int skip(int events) {
    int skipped = Math.min(events, untilNext);
    untilNext -= skipped;
    return skipped;
  }

  public void add(T event) {
    kept.add(event);
    if (kept.size() >= most) {
      int half = kept.size() / 2;
      for (int i = 0; i < half; i++) {
        kept.set(i, kept.get(2 * i + random.nextInt(2)));
      }
      kept.subList(half, kept.size()).clear();
      // An odd stride does not fall into step with traffic that alternates.
      stride = stride * 2 + 1;
    }
    untilNext = stride - 1;
  }

  /** Gives the sample, and starts a new one of at most this size. */
  public List<T> take(int nextMost) {
    List<T> taken = kept;
    kept = new ArrayList<>();
    most = nextMost;
    stride = Math.max(1, stride / 2) | 1;
    untilNext = Math.min(untilNext, stride);
    return taken;
  }
}
