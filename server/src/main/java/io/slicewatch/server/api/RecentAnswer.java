package io.slicewatch.server.api;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Briefly caches an answer that costs some five questions to every node, once the cluster is large.
 * However many consoles and destinations watch through this node, it then asks only about 1,000
 * questions a second.
 */
final class RecentAnswer<T> {
  /** A smaller cluster is asked afresh each time. */
  private static final int MANY_NODES = 32;

  private static final long KEPT_A_NODE_NS = Duration.ofMillis(5).toNanos();

  private final LongSupplier clockNs;
  private final Supplier<T> ask;
  private @Nullable T last;
  private long answeredNs;

  RecentAnswer(LongSupplier clockNs, Supplier<T> ask) {
    this.clockNs = clockNs;
    this.ask = ask;
  }

  T get(int nodes) {
    return nodes < MANY_NODES ? ask.get() : noOlderThan(nodes * KEPT_A_NODE_NS);
  }

  private synchronized T noOlderThan(long ageNs) {
    if (last == null || clockNs.getAsLong() - answeredNs > ageNs) {
      last = ask.get();
      answeredNs = clockNs.getAsLong();
    }
    return last;
  }
}
