package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lane of a source that is not let in, because its token lacks some of its types. There is
 * no answer, and each of the source's tries repeats it. See {@link StandIns}.
 *
 * @param incarnation the one that the lane will know it by, or 0 for a bridge
 * @param types those that its token allows
 * @param earliestNs none of its events is earlier, or 0 if that is not known
 * @param isBridge whether the next bridge of its name takes over
 */
public record KeptOutSource(
    String name,
    long incarnation,
    String host,
    List<String> types,
    long earliestNs,
    boolean isBridge)
    implements LaneMessage {

  public static KeptOutSource ofEmitter(Request.Hello hello, List<String> types) {
    SourceInfo source = hello.source();
    boolean isBridge = hello.kind().isBridge();
    return new KeptOutSource(
        source.name(),
        isBridge ? 0 : source.incarnation(),
        isBridge ? PostIntake.HOST : source.host(),
        types,
        hello.earliestNs() <= 1 ? 0 : hello.earliestNs() - hello.unstatedErrorNs(),
        isBridge);
  }

  public static KeptOutSource ofPostingBridge(String name, List<String> types) {
    return new KeptOutSource(name, 0, PostIntake.HOST, types, 0, true);
  }

  public static KeptOutSource ofLog(
      String name, long incarnation, @Nullable String host, List<String> types) {
    return new KeptOutSource(
        name,
        Relays.incarnationOfLog(name, incarnation),
        PostedSources.hostOr(host),
        types,
        0,
        false);
  }

  /** The primary of the lane that a name chooses, as for posts and bridges. */
  public static Address homeOf(String name, ClusterMap map) {
    return HomeLanes.of(map, Post.hash(name)).primary();
  }
}
