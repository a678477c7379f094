package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.GapNotice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/** Where a lane's latest closed gaps are in time, and its latest notice that may end doubt. */
final class NoticePlaces {
  private static final int REMEMBERED_STRETCHES = 100;

  private final Deque<LaneHead.Placed> stretches = new ArrayDeque<>();
  private long reliefNs;

  void take(GapNotice notice) {
    if (notice instanceof GapNotice.Stretch) {
      stretches.add(new LaneHead.Placed(notice.gapId(), notice.atNs()));
      if (stretches.size() > REMEMBERED_STRETCHES) {
        stretches.remove();
      }
    } else if (notice instanceof GapNotice.Dismissed
        || (notice instanceof GapNotice.Ended end && end.known())) {
      reliefNs = Math.max(reliefNs, notice.atNs());
    }
  }

  void restore(LaneHead head) {
    stretches.addAll(Objects.requireNonNullElse(head.stretches(), List.of()));
    // A head does not name that notice, but none is later than this.
    reliefNs = head.greatestNs();
  }

  /** No earlier than the latest notice that may end doubt, or 0. */
  long reliefNs() {
    return reliefNs;
  }

  List<LaneHead.Placed> stretches() {
    return List.copyOf(stretches);
  }

  /** The IDs of those of the last closed gaps that are placed after a time. */
  List<Long> stretchesAfter(long timeNs) {
    return stretches.stream()
        .filter(each -> each.atNs() > timeNs)
        .map(LaneHead.Placed::gapId)
        .toList();
  }
}
