package io.slicewatch.server.api;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Goes through the verdict log once, a little in each call. It gives each verdict's {@linkplain
 * VerdictBatch#model model}, which has its kind, rule and gaps and is cheap even in a storm.
 */
final class VerdictFollower {
  /** As a cursor to start from: wherever the log ends at the first read. */
  static final long END = Long.MAX_VALUE;

  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final ClusterAccess cluster;
  private long cursor;

  VerdictFollower(ClusterAccess cluster, long cursor) {
    this.cluster = cluster;
    this.cursor = cursor;
  }

  /** Reads on for about a second at most, and tells whether it has reached the log's end. */
  boolean readOn(Consumer<Verdict> models) {
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < PATIENCE.toNanos()) {
      Read read = cursor == END ? Read.peek(END, 0) : Read.inOrder(cursor, PAGE_BYTES, 0);
      LogChain log = cluster.mapWithLogs().log(LogChain.VERDICTS);
      if (!(ClusterAccess.await(cluster.ask(log.primary(), read, PATIENCE)) instanceof Page page)) {
        return false;
      }
      for (byte[] bytes : page.batches()) {
        for (VerdictBatch batch = new VerdictBatch(bytes); batch.next(); ) {
          models.accept(batch.model());
        }
      }
      cursor = cursor == END ? page.end() : Math.max(cursor, page.next());
      if (cursor >= page.end()) {
        return true;
      }
    }
    return false;
  }
}
