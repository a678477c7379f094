package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.StoredRecords;
import io.slicewatch.cluster.runtime.Context;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers when a node kept posts out, until the lanes that watch it have logged a gap for that.
 * It needs no file: if the process ends first, the {@link NodeWatch} makes a gap from its last
 * promise.
 */
public final class UnloggedPosts {
  /** Where releases up to 0.3.0 kept one {@link KeptOut} in cluster time, or none. */
  public static final String PATH = "kept-out";

  private final Supplier<List<LogChain>> watchers;
  private final Map<Integer, KeptOut> byLane = new HashMap<>();

  /** Empties the files that earlier processes left. */
  private final List<Runnable> onceLogged = new ArrayList<>();

  UnloggedPosts(Supplier<List<LogChain>> watchers) {
    this.watchers = watchers;
  }

  /** Takes over what earlier processes of this node left. */
  void load(Context context, ClusterClock clock, long bootId) {
    context
        .disk()
        .readAll(
            PATH,
            bytes -> {
              for (KeptOut posts : StoredRecords.read(bytes, KeptOut.class)) {
                inherit(posts, clock, () -> context.disk().replace(PATH, new byte[0], () -> {}));
              }
            });
    UnreadyPosts.collect(context, clock, bootId, (posts, empty) -> inherit(posts, clock, empty));
  }

  private void inherit(KeptOut posts, ClusterClock clock, Runnable empty) {
    long nowNs = clock.nowNs();
    add(new KeptOut(Math.min(posts.fromNs(), nowNs), Math.min(posts.untilNs(), nowNs)));
    onceLogged.add(empty);
  }

  void add(KeptOut posts) {
    watchers.get().forEach(lane -> byLane.merge(lane.id(), posts, KeptOut::and));
  }

  @Nullable KeptOut of(int lane) {
    return byLane.get(lane);
  }

  void logged(int lane, KeptOut posts) {
    byLane.remove(lane, posts);
    if (watchers.get().stream().noneMatch(each -> byLane.containsKey(each.id()))) {
      onceLogged.forEach(Runnable::run);
      onceLogged.clear();
    }
  }
}
