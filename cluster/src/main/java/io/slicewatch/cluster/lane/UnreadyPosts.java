package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClockMemory;
import io.slicewatch.cluster.clock.ClockSnapshot;
import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk when a process that is not ready turned posts away, in case it never becomes ready.
 * It has no {@link PostDesk} and no cluster time, so the file has what its clocks read. The next
 * desk dates the stretch, and takes it among its {@link UnloggedPosts}.
 */
public final class UnreadyPosts {
  public static final String PATH = "kept-out-unready";

  /** A saved stretch ends this far ahead, so that lasting trouble seldom needs a sync. */
  private static final long AHEAD_NS = Duration.ofSeconds(4).toNanos();

  /** The stretch of one process, on its monotonic clock. */
  record OfProcess(long bootId, KeptOut posts, ClockSnapshot clocks) {
    KeptOut inClusterTime(Context context, ClusterClock clock) {
      ClockSnapshot.Dating start = clocks.date(posts.fromNs(), context, clock);
      long endNs = start.latestNs() + posts.untilNs() - posts.fromNs();
      // That process has ended, so its stretch cannot reach past now.
      return new KeptOut(start.earliestNs(), Math.min(endNs, clock.nowNs()));
    }
  }

  /** The first process and the last two. All the others lie between them. */
  record OfProcesses(List<OfProcess> oldestFirst) {}

  private final Context context;
  private final long bootId;
  private final ClockMemory memory;
  private @Nullable KeptOut saved;

  public UnreadyPosts(Context context, long bootId, ClockMemory memory) {
    this.context = context;
    this.bootId = bootId;
    this.memory = memory;
  }

  /** Saves a stretch that is in monotonic time. */
  public void add(KeptOut posts) {
    if (saved != null && saved.equals(posts.and(saved))) {
      return;
    }
    KeptOut own = new KeptOut(posts.fromNs(), posts.untilNs() + AHEAD_NS).and(saved);
    saved = own;
    context
        .disk()
        .readAll(
            PATH,
            bytes -> {
              List<OfProcess> all = new ArrayList<>(ofOthers(bytes, bootId));
              if (all.size() > 2) {
                all.remove(1);
              }
              all.add(new OfProcess(bootId, own, memory.snapshot()));
              context.disk().replace(PATH, StoredRecords.frame(new OfProcesses(all)), () -> {});
            });
  }

  /**
   * Gives the stretch of earlier processes, if any, in cluster time. With it comes the task that
   * empties the file. What this process turned away, its port tells the desk itself.
   */
  static void collect(
      Context context, ClusterClock clock, long bootId, BiConsumer<KeptOut, Runnable> taker) {
    context
        .disk()
        .readAll(
            PATH,
            bytes -> {
              Optional<KeptOut> posts =
                  ofOthers(bytes, bootId).stream()
                      .map(process -> process.inClusterTime(context, clock))
                      .reduce(KeptOut::and);
              Runnable empty = () -> context.disk().replace(PATH, new byte[0], () -> {});
              if (posts.isPresent()) {
                taker.accept(posts.get(), empty);
              } else if (bytes != null && bytes.length > 0) {
                empty.run();
              }
            });
  }

  private static List<OfProcess> ofOthers(byte @Nullable [] file, long bootId) {
    return StoredRecords.read(file, OfProcesses.class).stream()
        .flatMap(all -> all.oldestFirst().stream())
        .filter(process -> process.bootId() != bootId)
        .toList();
  }
}
