package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes gaps for slow uploads by clients that may send only some types, and keeps them to those
 * types. The node's reports wait until a lane has the gap.
 */
public final class SlowUploads {
  /**
   * A post without times was still coming in over a stretch of time. The port tells its desk by the
   * monotonic clock. The desk tells a lane in cluster time, which sends it back once committed.
   *
   * @param beganNs the post's first byte
   */
  public record Stretch(List<String> types, long beganNs, long fromNs, long untilNs)
      implements LaneMessage {}

  private final Context context;
  private final NodeServices services;
  private final UnloggedPosts unlogged;
  private final List<Stretch> unconfirmed = new ArrayList<>();

  SlowUploads(Context context, NodeServices services, UnloggedPosts unlogged) {
    this.context = context;
    this.services = services;
    this.unlogged = unlogged;
  }

  /** Takes a token's types, and cluster times. */
  void add(List<String> allowed, long beganNs, long fromNs, ClusterMap map) {
    long nowNs = Math.max(fromNs, services.clock().nowNs());
    var program = services.programs().latest(map);
    Stream<String> declared =
        program.latest().events().keySet().stream()
            .filter(type -> program.renames().covers(allowed, type));
    List<String> types = Stream.concat(allowed.stream(), declared).distinct().toList();
    Stretch stretch = new Stretch(types, beganNs, fromNs, nowNs);
    unconfirmed.add(stretch);
    context.send(HomeLanes.of(map, Post.hash(types.getFirst())).primary(), stretch);
    // A lane that takes so long keeps out posts of any type.
    context.schedule(
        Protocol.MAX_ERROR_NS,
        () -> {
          if (unconfirmed.remove(stretch)) {
            unlogged.add(new KeptOut(beganNs, services.clock().nowNs()));
          }
        });
  }

  void committed(Stretch stretch) {
    unconfirmed.remove(stretch);
  }

  /** The start of the earliest stretch that has no gap yet, or else the end of time. */
  long oldestNs() {
    return unconfirmed.stream().mapToLong(Stretch::fromNs).reduce(Long.MAX_VALUE, Math::min);
  }
}
