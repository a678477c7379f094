package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.KeptOutSource;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.rules.program.Renames;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceKind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps out the sources whose tokens lack some of their types, and has lanes wait for them. */
public final class LimitedTokens {
  private LimitedTokens() {}

  /**
   * Why an emitter that greets a lane may not use a token, or null if it may. This never blocks.
   *
   * @param programs null until the node has started
   */
  public static @Nullable String objectionTo(
      ClusterAccess cluster,
      @Nullable Programs programs,
      AccessToken token,
      int lane,
      Request.Hello hello) {
    List<String> types =
        hello.kind() == SourceKind.BRIDGE_OF_ANY_TYPE
            ? null
            : hello.source().schemas().stream().map(EventSchema::name).toList();
    ClusterMap map = cluster.mapIfAny();
    String why = token.objectionTo(types, Renames.NONE);
    if (why == null || map == null || programs == null) {
      return why;
    }
    Renames renames = programs.latest(map).renames();
    why = token.objectionTo(types, renames);
    List<String> allowed = allowed(token, types, renames);
    // On a later visit, the lane that it comes from still waits for it.
    if (why != null
        && hello.visit() == 0
        && lane >= 0
        && lane < map.lanes().size()
        && canTell(map, allowed)) {
      cluster.tell(
          hello.kind().hasHomeLane()
              ? KeptOutSource.homeOf(hello.source().name(), map)
              : map.log(lane).primary(),
          KeptOutSource.ofEmitter(hello, allowed));
    }
    return why;
  }

  /**
   * Has a lane wait for a source that posts, if its token keeps it out.
   *
   * @param types those that it lists, or null for all
   * @param home what chooses its lane
   */
  static void awaitIfKeptOut(
      ClusterAccess cluster,
      @Nullable AccessToken token,
      @Nullable List<String> types,
      Renames renames,
      String home,
      Function<List<String>, KeptOutSource> source) {
    if (token != null && token.objectionTo(types, renames) != null) {
      List<String> allowed = allowed(token, types, renames);
      ClusterMap map = cluster.map();
      if (canTell(map, allowed)) {
        cluster.tell(KeptOutSource.homeOf(home, map), source.apply(allowed));
      }
    }
  }

  private static List<String> allowed(
      AccessToken token, @Nullable List<String> types, Renames renames) {
    Set<String> allowed = new TreeSet<>(types == null ? token.types() : types);
    allowed.removeIf(type -> !token.mayEmit(type, renames));
    allowed.addAll(renames.heirsOf(allowed));
    return List.copyOf(allowed);
  }

  private static boolean canTell(ClusterMap map, List<String> allowed) {
    return !map.lanes().isEmpty() && !allowed.isEmpty();
  }
}
