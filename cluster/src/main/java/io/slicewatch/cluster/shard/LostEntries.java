package io.slicewatch.cluster.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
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

  /** Every copy gives the gap the same ID, so that one dismissal ends it everywhere. */
  private final long id;

  /** The last frontier that survives. It is null if the copy has read beyond it, or lacks it. */
  private final @Nullable LaneFrontier before;

  /** Call this before the lane's input takes the delivery that tells of the loss. */
  LostEntries(ShardSite site, LaneInput input, Loss loss) {
    this.site = site;
    this.loss = loss;
    this.lane = input.lane;
    this.id = idOf(lane, loss.endOffset());
    boolean hasReadNone = input.nextOffset() == loss.fromOffset() && input.inside().isEmpty();
    this.before = hasReadNone ? input.frontierBefore.get(loss.fromOffset()) : null;
  }

  void makeGap(Inbox inbox, Parts parts) {
    long untilNs = loss.atNs() + Protocol.MAX_AHEAD_NS;
    List<Gap> placed = before == null ? List.of() : gapsAfter(before);
    for (Engine engine : parts.engines()) {
      // A replay brings the loss again, to a state that may be past its start and have allowed for
      // it.
      if (before == null || !hasHeard(engine, placed)) {
        doubtFromCuts(engine, parts, untilNs);
      }
    }
    for (Gap gap : placed) {
      inbox.add(lane, loss.fromOffset(), new GapNotice.Stretch(gap.fromNs(), gap, untilNs));
    }
  }

  private boolean hasHeard(Engine engine, List<Gap> placed) {
    return engine.gaps().hasHeardOf(id)
        || placed.stream().anyMatch(gap -> engine.gaps().hasHeardOf(gap.id()));
  }

  private void doubtFromCuts(Engine engine, Parts parts, long untilNs) {
    for (RuleVersion rule : site.program().rules()) {
      long cutNs = engine.cutNs(rule.index());
      List<String> used = rule.arrivals().stream().map(route -> route.type().name()).toList();
      if ((before == null || before.ofAll(used) < cutNs) && cutNs < untilNs) {
        parts.doubt(engine, rule.index(), gap(id, site.typeNames(), cutNs), untilNs);
      }
    }
  }

  /** Types that lagged have gaps of their own. A rule takes only the first gap with an ID. */
  private List<Gap> gapsAfter(LaneFrontier last) {
    List<Gap> gaps = new ArrayList<>();
    site.typeNames().stream()
        .collect(Collectors.groupingBy(last::ofType, TreeMap::new, Collectors.toList()))
        .forEach((frontierNs, types) -> {
          long ownId = frontierNs == last.commonNs() ? id : idOf(id, frontierNs);
          gaps.add(gap(ownId, types, frontierNs));
        });
    return gaps;
  }

  private static long idOf(long first, long second) {
    return Hashing.komihash5_0().hashLongLongToLong(first, second) | 1;
  }

  private static Gap gap(long id, List<String> types, long afterNs) {
    return new Gap(id, Gap.SEVERAL_SOURCES, types, Math.max(0, afterNs + 1), Gap.Reason.VANISHED);
  }
}
