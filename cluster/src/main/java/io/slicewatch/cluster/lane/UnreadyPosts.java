package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk when a process that is not ready turned posts away, in case it never becomes ready.
 * It has no {@link PostDesk} and no cluster time, so the file goes by the wall clock. The next desk
 * moves the stretch to its {@link UnloggedPosts}.
 */
public final class UnreadyPosts {
  public static final String PATH = "kept-out-unready";

  /** The stretch of the last process to write the file, and that of all before it. */
  record Saved(long bootId, KeptOut own, @Nullable KeptOut earlier) {
    @Nullable KeptOut ofOthersThan(long process) {
      return bootId == process ? earlier : own.and(earlier);
    }
  }

  private final Context context;
  private final long bootId;
  private @Nullable KeptOut saved;

  public UnreadyPosts(Context context, long bootId) {
    this.context = context;
    this.bootId = bootId;
  }

  /** Saves a stretch that is in monotonic time. */
  public void add(KeptOut posts) {
    if (saved != null && saved.equals(posts.and(saved))) {
      return;
    }
    saved = new KeptOut(posts.fromNs(), posts.untilNs() + UnloggedPosts.AHEAD_NS).and(saved);
    KeptOut own = saved.shifted(context.wallNs() - context.monotonicNs());
    context
        .disk()
        .readAll(
            PATH,
            bytes -> {
              Saved next = new Saved(bootId, own, ofOthers(bytes, bootId));
              context.disk().replace(PATH, StoredRecords.frame(next), () -> {});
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
              KeptOut posts = ofOthers(bytes, bootId);
              Runnable empty = () -> context.disk().replace(PATH, new byte[0], () -> {});
              if (posts != null) {
                taker.accept(posts.shifted(clock.nowNs() - context.wallNs()), empty);
              } else if (bytes != null && bytes.length > 0) {
                empty.run();
              }
            });
  }

  private static @Nullable KeptOut ofOthers(byte @Nullable [] file, long bootId) {
    List<Saved> found = StoredRecords.read(file, Saved.class);
    return found.isEmpty() ? null : found.getFirst().ofOthersThan(bootId);
  }
}
