package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers when a node kept posts out, until every lane has logged a gap for that.
 *
 * <p>A node that is cut off may restart before any lane hears of it, so the stretch is also in a
 * file. Its end there lies a few seconds ahead, so that lasting trouble seldom needs a sync. An old
 * file only repeats an old gap, however long the node was down.
 */
public final class UnloggedPosts {
  /** The file, which has one {@link KeptOut} in cluster time, or none. */
  public static final String PATH = "kept-out";

  static final long AHEAD_NS = Duration.ofSeconds(4).toNanos();

  private static final long CHECK_EVERY_NS = Duration.ofMillis(500).toNanos();

  private final Context context;
  private final ClusterClock clock;
  private final Supplier<List<LogChain>> lanes;
  private final LongSupplier oldestOpenNs;
  private final Map<Integer, KeptOut> byLane = new HashMap<>();
  private final List<Runnable> afterSync = new ArrayList<>();
  private @Nullable KeptOut saved;
  private long lastOverdueNs;

  /** The operations on the file that are under way, beginning with its reading. */
  private int unfinished = 1;

  private boolean isLoaded;

  /** {@code oldestOpenNs} gives the earliest arrival of the posts that await their lanes. */
  UnloggedPosts(
      Context context,
      ClusterClock clock,
      Supplier<List<LogChain>> lanes,
      LongSupplier oldestOpenNs) {
    this.context = context;
    this.clock = clock;
    this.lanes = lanes;
    this.oldestOpenNs = oldestOpenNs;
  }

  /** Takes over what earlier processes of this node left. */
  void load(long bootId) {
    context
        .disk()
        .readAll(
            PATH,
            bytes -> {
              StoredRecords.read(bytes, KeptOut.class).forEach(this::inherit);
              isLoaded = true;
              byLane.values().stream().reduce(KeptOut::and).ifPresent(this::save);
              finished();
              UnreadyPosts.collect(
                  context,
                  clock,
                  bootId,
                  (posts, taken) -> {
                    inherit(posts);
                    save(posts);
                    whenSaved(taken);
                  });
            });
  }

  private void inherit(KeptOut posts) {
    long nowNs = clock.nowNs();
    remember(new KeptOut(Math.min(posts.fromNs(), nowNs), Math.min(posts.untilNs(), nowNs)));
  }

  void add(KeptOut posts) {
    remember(posts);
    if (!posts.wereOnlySlow()) {
      save(posts);
    }
  }

  /** A client that waits may have to keep later events back, and those may be for any lane. */
  private void remember(KeptOut posts) {
    lanes.get().forEach(lane -> byLane.merge(lane.id(), posts, KeptOut::and));
  }

  /** A post that arrived at this time is overdue, and would be turned away by a restart. */
  void overdue(long arrivalNs) {
    lastOverdueNs = Math.max(lastOverdueNs, arrivalNs);
    save(new KeptOut(arrivalNs, clock.nowNs()));
  }

  /** Runs a task once a restart would forget nothing that has been added. */
  void whenSaved(Runnable task) {
    if (unfinished == 0) {
      task.run();
    } else {
      afterSync.add(task);
    }
  }

  @Nullable KeptOut of(int lane) {
    return byLane.get(lane);
  }

  void logged(int lane, KeptOut posts) {
    byLane.remove(lane, posts);
  }

  private void save(KeptOut needed) {
    KeptOut before = saved;
    if (!isLoaded || (before != null && before.equals(needed.and(before)))) {
      return;
    }
    KeptOut all = byLane.values().stream().reduce(needed, KeptOut::and);
    saved = new KeptOut(Math.min(all.fromNs(), oldestOpenNs.getAsLong()), all.untilNs() + AHEAD_NS);
    write(StoredRecords.frame(saved));
    if (before == null) {
      context.schedule(CHECK_EVERY_NS, this::clearOnceLogged);
    }
  }

  private void clearOnceLogged() {
    if (byLane.isEmpty() && oldestOpenNs.getAsLong() > lastOverdueNs) {
      saved = null;
      write(new byte[0]);
    } else {
      context.schedule(CHECK_EVERY_NS, this::clearOnceLogged);
    }
  }

  private void write(byte[] content) {
    unfinished++;
    context.disk().replace(PATH, content, this::finished);
  }

  private void finished() {
    if (--unfinished == 0) {
      List<Runnable> tasks = List.copyOf(afterSync);
      afterSync.clear();
      tasks.forEach(Runnable::run);
    }
  }
}
