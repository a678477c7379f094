package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes an engine's {@link LateNews}, and keeps the past doubts and error bounds for it. */
final class LateNewsMaker {
  private final EngineCore engine;
  final LateBounds lateBounds = new LateBounds();

  /** By rule version. They outlive the versions, as violations do. */
  private final Map<Integer, PastDoubts> pastDoubts = new TreeMap<>();

  Consumer<LateNews> listener = _ -> {};

  LateNewsMaker(EngineCore engine) {
    this.engine = engine;
  }

  PastDoubts pastDoubts(RuleVersion rule) {
    return pastDoubts.computeIfAbsent(rule.index(), _ -> new PastDoubts());
  }

  /** Notes a lost or late event that can change an instance. Tell of it first. */
  void dropped(Occasion.Event event, Stretch drop) {
    pastDoubts(event.route().rule()).dropped(event.binding(), drop.gap().fromNs(), drop.atNs());
  }

  /** Takes over the gaps of a version that is about to forget them. */
  void stop(RuleVersion rule, Timeline gaps) {
    pastDoubts(rule).keepKeysIn(null);
    gaps.coverage()
        .forEach(
            gap -> pastDoubts(rule).anyKey(gap.fromNs(), Math.min(gap.untilNs(), rule.untilNs())));
  }

  /** Takes a late event for a version that has stopped. A removed rule suspects nothing. */
  void tellStopped(Occasion.Event event, VerdictSink suspects) {
    RuleVersion rule = event.route().rule();
    Stretch late = Drops.of(event);
    if (!isNewsToStopped(rule, Drops.span(event, late))) {
      return;
    } else if (!event.route().isReader()) {
      tell(event, late, null);
      dropped(event, late);
    }
    String failure = LateSuspects.failure(event.route(), late.gap().fromNs());
    long position = event.binding().range(engine.program(), rule).first();
    if (failure != null
        && (event.route().isReader() || engine.range().contains(position))
        && engine.program().rulesNamed(rule.name()).stream()
            .anyMatch(heir -> heir.fromNs() <= late.atNs() && late.atNs() < heir.untilNs())) {
      suspects.accept(LateSuspects.suspect(engine.program(), event, late, failure));
    }
  }

  void tellStopped(RuleVersion rule, GapNotice notice) {
    Stretch news =
        switch (notice) {
          case Opened opened -> new Stretch(opened.atNs(), opened.gap(), Timeline.OPEN);
          case Stretch stretch -> stretch;
          default -> null;
        };
    if (news != null && isNewsToStopped(rule, news)) {
      Gap gap = news.gap().seenBy(rule, rule.untilNs() - 1);
      if (!Collections.disjoint(gap.types(), rule.eventNames())) {
        tell(
            rule,
            new Stretch(news.atNs(), gap, news.untilNs(), news.lostEvents()),
            Doubts.ANY_KEYS,
            null);
        pastDoubts(rule).anyKey(gap.fromNs(), rule.untilNs());
      }
    }
  }

  /** A version that has stopped has forgotten which gaps it allowed for, but a newer may know. */
  private boolean isNewsToStopped(RuleVersion rule, Stretch span) {
    RuleVersion newest = engine.program().rulesNamed(rule.name()).getLast();
    return span.gap().fromNs() < rule.verdictsUntilNs()
        && span.untilNs() >= rule.fromNs()
        && !(newest.fromNs() <= span.gap().fromNs()
            && newest.untilNs() > span.atNs()
            && newest.heedsAllEventsOf(rule));
  }

  /** Tells of a late event, given the rule's gaps if it still knows them. */
  void tell(Occasion.Event event, Stretch drop, @Nullable Timeline gaps) {
    RuleVersion rule = event.route().rule();
    boolean isExact = !event.hasErrorBound() && worstErrorNs(rule, drop.gap().fromNs()) == 0;
    Stretch span = event.hasErrorBound() ? Drops.span(event, drop) : LateNews.widened(drop, 0, 0);
    tell(rule, event.binding(), isExact ? drop : span, Drops.within(event, drop), gaps);
  }

  /** Does the same for a gap that was announced late, and bears on some slices. */
  void tell(RuleVersion rule, Stretch gap, Collection<Binding> slices, @Nullable Timeline gaps) {
    slices.forEach(keys -> tell(rule, keys, LateNews.widened(gap, 0, 0), gap, gaps));
  }

  /**
   * Evidence keeps no error bounds, so the worst that this shard has met since, or that a timer can
   * have had from its start, stands for those. But a violation that is stamped before the news
   * counts only if it may be later.
   *
   * @param span where the news may lie among the stamps of other events
   * @param own when its events may truly have happened
   */
  private void tell(
      RuleVersion rule, Binding keys, Stretch span, Stretch own, @Nullable Timeline gaps) {
    long fromNs = span.gap().fromNs();
    long mostNs =
        pastDoubts(rule).hasRacedSince(fromNs - Edges.MOST_OVERHANG_NS)
            ? Edges.MOST_OVERHANG_NS
            : ErrorGrade.errorNs(ErrorGrade.of((int) Protocol.MAX_ERROR_NS));
    long firstNs =
        Math.max(fromNs - mostNs, lateBounds.earliestStampNs(rule.name(), own.gap().fromNs()));
    long errorNs = worstErrorNs(rule, fromNs);
    // The span allows only for the usual bounds of other events.
    long moreNs = Math.max(fromNs - firstNs, errorNs - LateNews.OTHERS_ERROR_NS);
    Stretch wide = moreNs > 0 ? LateNews.widened(span, moreNs, moreNs) : span;
    long lateNs = wide.gap().fromNs();
    long astrayNs =
        pastDoubts(rule).hasRacedSince(lateNs)
            ? Presumption.BEGINNING_NS
            : firstAstrayNs(rule, keys, lateNs, gaps);
    listener.accept(
        new LateNews(rule.name(), keys.toMap(rule), wide, own, firstNs, astrayNs, errorNs));
  }

  private long worstErrorNs(RuleVersion rule, long lateNs) {
    long sinceNs = Times.plus(Times.plus(lateNs, -Protocol.MAX_ERROR_NS), -timedForNs(rule));
    return engine.others().worstErrorNs(sinceNs);
  }

  /** For how long a deadline can have the bound of the event that led to it. */
  private static long timedForNs(RuleVersion rule) {
    long[] staysNs = StateWaits.longestNs(rule.rule());
    long longestNs = 0;
    for (int state = 0; state < staysNs.length; state++) {
      Timer timer = rule.timer(state);
      boolean isFollowed =
          Arrays.stream(timer.lines())
              .anyMatch(line -> line.target() >= 0 && rule.timer(line.target()).exists());
      if (isFollowed || timer.isComputed()) {
        return Timer.NEVER;
      }
      longestNs = Math.max(longestNs, timer.exists() ? staysNs[state] : 0);
    }
    return longestNs;
  }

  private long firstAstrayNs(RuleVersion rule, Binding keys, long lateNs, @Nullable Timeline gaps) {
    long sinceNs = pastDoubts(rule).sinceNs(lateNs);
    int[] masks = rule.rule().triggers().stream().mapToInt(rule.rule()::mask).distinct().toArray();
    long dropNs = pastDoubts(rule).firstNs(masks, keys, lateNs);
    return gaps == null
        ? dropNs
        : gaps.coverage().stream()
            .filter(gap -> gap.untilNs() >= sinceNs)
            .mapToLong(Cause::fromNs)
            .reduce(dropNs, Math::min);
  }

  void write(ByteWriter out) {
    lateBounds.write(out);
    out.writeVarint(pastDoubts.size());
    pastDoubts.forEach((rule, own) -> {
      out.writeVarint(rule);
      own.write(out);
    });
  }

  /** Adds what {@link #write} wrote to what is here. */
  void read(ByteReader in) {
    lateBounds.read(in);
    for (int left = in.readCount(); left > 0; left--) {
      pastDoubts.computeIfAbsent(in.readCount(), _ -> new PastDoubts()).read(in);
    }
  }

  /** Releases before 0.4.0 wrote none, and noted no bounds of up to 50 ms. */
  void readShortBounds(@Nullable ByteReader in) {
    if (in != null) {
      lateBounds.readShort(in);
      return;
    }
    for (RuleVersion rule : engine.program().rules()) {
      long cutNs = engine.cutNs(rule.index());
      long byNs = LateNews.OTHERS_ERROR_NS;
      if (cutNs > Presumption.BEGINNING_NS) {
        lateBounds.add(rule.name(), Presumption.BEGINNING_NS, Value.later(cutNs, byNs), byNs);
      }
    }
  }

  /** Allows for anything in the past of a version whose snapshot an earlier release made. */
  void forget(RuleVersion rule, boolean hadDoubt) {
    long cutNs = engine.cutNs(rule.index());
    if (cutNs > Presumption.BEGINNING_NS) {
      long latestNs = Value.later(cutNs, Protocol.MAX_ERROR_NS);
      lateBounds.add(rule.name(), Presumption.BEGINNING_NS, latestNs, Long.MAX_VALUE);
    }
    if (hadDoubt) {
      pastDoubts(rule).pass(cutNs, false);
      pastDoubts(rule).anyKey(Presumption.BEGINNING_NS, cutNs);
    }
  }
}
