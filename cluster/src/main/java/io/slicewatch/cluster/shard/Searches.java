package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.rows.Engine;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A running copy's searches through its instances. Each question gets one slice of work, and waits
 * its turn behind the copy's input. So a search of any size delays an alert by one slice.
 */
final class Searches {
  /** About a millisecond of work. */
  private static final int SLICE_ROWS = 200_000;

  private static final int MAX_LISTS = 8;

  /** A search is kept this long after it last did any work, so that a retry finds it. */
  private static final long KEPT_NS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Scrapes drive the search for the oldest. While it is open, the tiles that it has yet to read
   * stay on disk.
   */
  private static final long OLDEST_KEPT_NS = TimeUnit.MINUTES.toNanos(6);

  private record Kept(InstanceSearch search, long askedNs) {}

  private final Context context;
  private final Map<InstanceList.Query, Kept> lists = new LinkedHashMap<>();
  private @Nullable OldestSearch oldest;
  private long oldestAskedNs;
  private Map<String, Map<String, Long>> agesNs = Map.of();

  Searches(Context context) {
    this.context = context;
  }

  /** The engine must be the same in each call. */
  Message answer(Engine engine, InstanceList.Query query) {
    if (engine.program().rulesNamed(query.rule()).isEmpty()) {
      return Inspection.NOT_RUNNING;
    }
    Kept kept = lists.get(query);
    if (kept == null && !makeRoom()) {
      return new InstanceList.Unfinished();
    }
    InstanceSearch search = kept != null ? kept.search : new InstanceSearch(engine, query);
    if (!search.isFinished()) {
      lists.put(query, new Kept(search, context.monotonicNs()));
    }
    InstanceList list = search.proceed(SLICE_ROWS);
    return list != null ? list : new InstanceList.Unfinished();
  }

  OldestInstances oldest(Engine engine) {
    OldestSearch search = oldest != null ? oldest : new OldestSearch(engine);
    oldest = search;
    oldestAskedNs = context.monotonicNs();
    Map<String, Map<String, Long>> found = search.proceed(SLICE_ROWS);
    if (found != null) {
      search.close();
      oldest = null;
      agesNs = found;
    }
    return new OldestInstances(agesNs, found != null);
  }

  private boolean makeRoom() {
    if (lists.size() == MAX_LISTS) {
      lists.entrySet().stream()
          .filter(each -> each.getValue().search.isFinished())
          .min(Comparator.comparingLong(each -> each.getValue().askedNs))
          .ifPresent(each -> lists.remove(each.getKey()));
    }
    return lists.size() < MAX_LISTS;
  }

  /** Ends the searches that nobody asks for any more. */
  void expire() {
    long nowNs = context.monotonicNs();
    lists.values().stream()
        .filter(kept -> nowNs - kept.askedNs > KEPT_NS)
        .forEach(kept -> kept.search.close());
    lists.values().removeIf(kept -> nowNs - kept.askedNs > KEPT_NS);
    if (oldest != null && nowNs - oldestAskedNs > OLDEST_KEPT_NS) {
      oldest.close();
      oldest = null;
    }
  }
}
