package io.slicewatch.cluster.clock;

import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Skews;
import io.slicewatch.rules.ast.Dates;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.List;

/**
 * What follows when cluster time and the nodes' wall clocks disagree, as after a founding with
 * clocks that were wrong. Nothing can tell which is right, and cluster time cannot jump without
 * spoiling every duration. So violations of the rules that compare it with dates are only suspects,
 * unless a {@link DateMargin} shows that the skew cannot explain them.
 */
public final class CalendarSkew {
  /** Dates come from applications' wall clocks, which are taken to be good to about this much. */
  private static final long TOLERATED_NS = Duration.ofMillis(100).toNanos();

  private CalendarSkew() {}

  /**
   * Says what an operator can do about a skew that will not go by itself, and is otherwise empty.
   */
  public static String remedy(ClusterClock clock) {
    return SkewCorrection.mends(clock.calendarSkewNs(), clock.longestDurationNs())
        ? ""
        : "set the wall clocks if they are wrong, or else reset cluster time as docs/reference/operations.md says";
  }

  public static boolean matters(long skewNs) {
    return Math.abs(skewNs) > TOLERATED_NS;
  }

  /** Says what is wrong, for an operator. */
  public static String describe(long skewNs) {
    Duration skew = Duration.ofNanos(Math.abs(skewNs));
    return "cluster time is %s %s the nodes' wall clocks, so rules that read dates can only suspect"
        .formatted(
            skew.toSeconds() > 0 ? skew.toSeconds() + " s" : skew.toMillis() + " ms",
            skewNs > 0 ? "ahead of" : "behind");
  }

  /** Returns a verdict as it may be reported, which depends on the lanes' logs alone. */
  public static Verdict judge(Verdict verdict, Program program, Skews skews) {
    long skewNs = skews.mostAtNs(verdict.timeNs());
    if (skewNs == 0
        || !verdict.isViolation()
        || program.rulesNamed(verdict.rule().name()).stream()
            .filter(version -> version.key() == verdict.rule().version())
            .noneMatch(version ->
                Dates.areReadBy(version.written()) && !isBeyond(skewNs, verdict, version.rule()))) {
      return verdict;
    }
    return new Verdict(
        verdict.id(),
        Verdict.Kind.INCONCLUSIVE,
        verdict.rule(),
        verdict.binding(),
        verdict.timeNs(),
        verdict.decidedNs(),
        verdict.message(),
        verdict.evidence(),
        "cluster time was over 100 ms from the nodes' wall clocks, so rules that read dates could only suspect",
        List.of(),
        true,
        null,
        0);
  }

  private static boolean isBeyond(long skewNs, Verdict verdict, Rule rule) {
    long marginNs = Times.plus(skewNs, Protocol.MAX_ERROR_NS);
    return !verdict.evidence().isEmpty()
        && verdict.evidence().getLast() instanceof Evidence.Event event
        && DateMargin.failsThroughout(rule, event, verdict.timeNs(), marginNs);
  }
}
