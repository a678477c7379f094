package io.slicewatch.cluster.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Protocol;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The gap for entries that a lane has lost. Copies may have read different parts of them, so each
 * makes its own.
 *
 * <p>For a copy that has read none, the gap starts at the lane's last frontier before them, however
 * far the copy has judged. So such copies agree. For any other it starts at the copy's cuts: what
 * it has judged already, it judged with every event, and that stands.
 */
final class LostEntries {
  final Loss loss;

  private final ShardSite site;
  private final int lane;

  /** The last frontier that survives. It is null if the copy has read beyond it, or lacks it. */
  private final @Nullable LaneFrontier before;

  /** Call this before the lane's input takes the delivery that tells of the loss. */
  LostEntries(ShardSite site, LaneInput input, Loss loss) {
    this.site = site;
    this.loss = loss;
    this.lane = input.lane;
    boolean hasReadNone = input.nextOffset() == loss.fromOffset() && input.inside().isEmpty();
    this.before = hasReadNone ? input.frontierBefore.get(loss.fromOffset()) : null;
  }

  void makeGap(Inbox inbox, Parts parts) {
    long untilNs = loss.atNs() + Protocol.MAX_AHEAD_NS;
    List<String> types = site.typeNames();
    for (RuleVersion rule : site.program().rules()) {
      long cutNs = parts.cutNs(rule.index());
      List<String> used = rule.arrivals().stream().map(route -> route.type().name()).toList();
      long noticeNs = before == null ? Long.MIN_VALUE : before.ofAll(used);
      if (noticeNs < cutNs && cutNs < untilNs) {
        parts.doubt(rule.index(), gap(types, cutNs + 1), untilNs);
      }
    }
    if (before != null) {
      types.stream()
          .collect(Collectors.groupingBy(before::ofType, TreeMap::new, Collectors.toList()))
          .forEach((frontierNs, ofFrontier) -> {
            Gap gap = gap(ofFrontier, frontierNs + 1);
            inbox.add(lane, loss.fromOffset(), new GapNotice.Stretch(gap.fromNs(), gap, untilNs));
          });
    }
  }

  /** Every copy gives it the same ID, so that one dismissal ends it everywhere. */
  private Gap gap(List<String> types, long fromNs) {
    long id = Hashing.komihash5_0().hashLongLongToLong(lane, loss.endOffset()) | 1;
    return new Gap(id, Gap.SEVERAL_SOURCES, types, Math.max(0, fromNs), Gap.Reason.VANISHED);
  }
}
