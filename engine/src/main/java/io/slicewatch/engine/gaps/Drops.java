package io.slicewatch.engine.gaps;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Describes dropped events as gaps. All that one source drops in one second of event time is one
 * gap, so engines that each see only some of the drops agree on its ID without a word.
 */
final class Drops {
  private static final long SECOND_NS = 1_000_000_000;

  private static final int MAX_BLAMED = 3;
  private static final int MAX_PARTS = 64;

  private Drops() {}

  /**
   * Adds a drop to those that a doubt rests on. The first few are kept, and the rest are {@link
   * Joined}.
   */
  static List<Stretch> with(List<Stretch> drops, Stretch drop) {
    for (Stretch known : drops) {
      if (Joined.has(known, drop.gapId())) {
        return drops;
      }
    }
    List<Stretch> more = new ArrayList<>(drops);
    more.add(more.size() < MAX_BLAMED ? drop : merge(more.removeLast(), drop));
    return more;
  }

  private static Stretch merge(Stretch rest, Stretch drop) {
    Gap first = rest.gap();
    Gap both =
        new Gap(
            Joined.id(first.id(), drop.gapId()),
            Gap.SEVERAL_SOURCES,
            first.types(),
            first.fromNs(),
            first.reason());
    return new Stretch(
        Math.max(rest.atNs(), drop.atNs()),
        both,
        Math.max(rest.untilNs(), lastOfSecond(drop.untilNs())),
        0,
        Joined.parts(rest, drop, MAX_PARTS));
  }

  private static long lastOfSecond(long timeNs) {
    return Value.later(timeNs - Math.floorMod(timeNs, SECOND_NS), SECOND_NS - 1);
  }

  static List<Stretch> without(List<Stretch> drops, Predicate<Stretch> dismissed) {
    return drops.stream()
        .map(drop -> Joined.without(drop, dismissed))
        .filter(Objects::nonNull)
        .toList();
  }

  /** The instant of one lost or late event. */
  static Stretch of(Occasion.Event event) {
    EventBlock block = event.block();
    int source = block.source(event.index());
    long timeNs = block.originalTimeNs(event.index());
    int flags = block.flags(event.index());
    boolean isLate =
        flags == EventBlock.REFUSED_IN_TIME
            ? !event.route().rule().isAtSecondLevel(event.timeNs())
            : flags == EventBlock.LATE;
    long id =
        Hashing.komihash5_0()
            .hashLongLongLongToLong(
                event.sources().fingerprint(source),
                Math.floorDiv(timeNs, SECOND_NS),
                isLate ? 1 : 0);
    Gap gap =
        new Gap(
            id | 1,
            event.sources().name(source),
            List.of(event.route().type().name()),
            timeNs,
            isLate ? Gap.Reason.LATE : Gap.Reason.DROPPED);
    return new Stretch(event.timeNs(), gap, timeNs);
  }

  /**
   * The times at which a late event may come among others. One with an exact time has only that.
   */
  static Stretch span(Occasion.Event event, Stretch drop) {
    long earlyNs = event.timeNs() - event.block().earliestNs(event.index());
    long lateNs = event.block().latestNs(event.index()) - event.timeNs();
    return earlyNs == 0 && lateNs == 0 ? drop : LateNews.widened(drop, earlyNs, lateNs);
  }

  /** The times at which a late event may truly have happened. */
  static Stretch within(Occasion.Event event, Stretch drop) {
    Gap gap = drop.gap();
    long fromNs = gap.fromNs() - (event.timeNs() - event.earliestNs());
    return new Stretch(
        drop.atNs(),
        new Gap(gap.id(), gap.source(), gap.types(), fromNs, gap.reason()),
        Value.later(drop.untilNs(), event.latestNs() - event.timeNs()));
  }

  /** Shows a drop in the story of a verdict that no row tells. */
  static Evidence evidence(Stretch drop) {
    Gap gap = drop.gap();
    return new Evidence.Event(
        gap.types().getFirst(), gap.source(), gap.fromNs(), "", "", Map.of(), "");
  }

  /** The whole gap that a drop belongs to. */
  static Stretch wholeSecond(Stretch drop, List<String> types) {
    Gap gap = drop.gap();
    long fromNs = gap.fromNs() - Math.floorMod(gap.fromNs(), SECOND_NS);
    Gap whole = new Gap(gap.id(), gap.source(), types, fromNs, gap.reason());
    return new Stretch(drop.atNs(), whole, lastOfSecond(fromNs));
  }
}
