package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.GapNotice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Remembers the logged gaps whose end is still far in the future, as those of sampled events are.
 * They are stored in the lane's head, because a reader that starts from there skips the entries
 * that announced them.
 */
final class GapsAhead {
  private final Map<List<String>, GapNotice.Stretch> longestByTypes = new LinkedHashMap<>();

  /** Takes a notice of a log that has no later time than {@code loggedNs}. */
  void take(GapNotice notice, long loggedNs) {
    longestByTypes.values().removeIf(gap -> gap.untilNs() <= loggedNs);
    if (notice instanceof GapNotice.Stretch gap && gap.untilNs() - LaneReplay.REACH_NS > loggedNs) {
      longestByTypes.merge(
          gap.gap().types(), gap, (one, other) -> one.untilNs() > other.untilNs() ? one : other);
    }
  }

  List<byte[]> stored() {
    return longestByTypes.values().stream().map(GapNotice::encode).toList();
  }

  void restore(List<byte[]> stored) {
    stored.forEach(bytes -> take(GapNotice.decode(bytes, 0, bytes.length), 0));
  }

  /** Each of them, placed before everything else. */
  Stream<GapNotice> notices() {
    return longestByTypes.values().stream()
        .map(gap -> new GapNotice.Stretch(0, gap.gap(), gap.untilNs()));
  }
}
