package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.feed.Conversion;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.node.Programs;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The types that emitters declare without a field that the rules need. Their events are logged like
 * any others, and become gaps in the feed, which is too late to tell their emitter.
 */
final class Misfits {
  private record Misfit(int schema, EventType type) {}

  private final Programs programs;
  private final Map<Declarations, List<Misfit>> known = new WeakHashMap<>();
  private ClusterMap map;

  Misfits(Programs programs, ClusterMap map) {
    this.programs = programs;
    this.map = map;
  }

  void follow(ClusterMap newer) {
    if (!newer.changes().equals(map.changes())) {
      known.clear();
    }
    map = newer;
  }

  /** Counts the events of such types that the lane has taken under some declarations. */
  long taken(Declarations declared, long nowNs) {
    long count = 0;
    for (Misfit misfit : known.computeIfAbsent(declared, this::find)) {
      count += misfit.type.mayApplyAt(nowNs) ? declared.taken[misfit.schema] : 0;
    }
    return count;
  }

  private List<Misfit> find(Declarations declared) {
    Program program = programs.latest(map);
    List<Misfit> found = new ArrayList<>();
    for (int schema = 0; schema < declared.schemas.size(); schema++) {
      for (EventType type : program.typesNamed(declared.names.get(schema))) {
        if (!Conversion.fits(declared.schemas.get(schema), type)) {
          found.add(new Misfit(schema, type));
        }
      }
    }
    return found;
  }
}
