package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inbox's implementation of {@link Pass}, over the events of a {@link HeldView} in memory. */
final class FilteredPass implements Pass {
  private final Passes passes;
  private final TraceSink sink;
  private final HeldView view;
  private final SortedWindow window;
  private final Extent extent;

  /** It is null if there is memory for sorting every event that is shown. */
  private final @Nullable PassLoan loan;

  private final long rowBytes;

  FilteredPass(
      Passes passes,
      TraceSink sink,
      HeldView view,
      SortedWindow window,
      Extent extent,
      @Nullable PassLoan loan) {
    this.loan = loan;
    this.rowBytes = loan == null ? 0 : view.meanEventBytes(extent.afterNs(), extent.lastNs());
    this.passes = passes;
    this.sink = sink;
    this.view = view;
    this.window = window;
    this.extent = extent;
  }

  @Override
  public Extent extent() {
    return extent;
  }

  @Override
  public List<GapNotice> notices() {
    return passes.sortedNotices();
  }

  private long endNs(Batch batch) {
    return Math.min(extent.lastNs(), Times.plus(extent.horizonNs(), batch.mostEarlyNs));
  }

  private List<Batch> batches() {
    return view.batches(extent.afterNs(), extent.lastNs());
  }

  @Override
  public void match(BatchMatcher matcher, Surroundings surroundings, long[] membersByEntrance) {
    surroundings.start(view, extent, matcher, membersByEntrance);
    matcher.start(membersByEntrance);
    for (Batch batch : view.batches(extent.cutNs(), extent.stopNs())) {
      matcher.add(batch, batch.firstAfter(extent.cutNs()), batch.firstAfter(extent.stopNs()));
    }
    surroundings.show(matcher);
    surroundings.describeTo(matcher.matches);
  }

  @Override
  public boolean hasRoom(BitSet rules, long decoded, long given) {
    return loan == null
        || loan.cover(
            rules,
            decoded * (Holding.DECODED.eventBytes + rowBytes) + given * Holding.SORTED.eventBytes);
  }

  @Override
  public long events() {
    return view.events(extent.afterNs(), extent.lastNs());
  }

  @Override
  public int mostErrorNs() {
    int mostNs = 0;
    for (Batch batch : batches()) {
      mostNs = Math.max(mostNs, Math.max(batch.mostEarlyNs, batch.mostLateNs));
    }
    return mostNs;
  }

  @Override
  public int usualLateNs() {
    int[] boundsNs = batches().stream().mapToInt(batch -> batch.mostLateNs).sorted().toArray();
    return boundsNs.length == 0 ? 0 : boundsNs[(boundsNs.length - 1) / 2];
  }

  @Override
  public boolean isBehind() {
    return sink.isBehind();
  }

  @Override
  public Pass stoppingAt(long stopNs) {
    Extent shorter =
        new Extent(
            extent.afterNs(),
            extent.cutNs(),
            stopNs,
            extent.horizonNs(),
            extent.lastNs(),
            extent.isExact(),
            extent.isAtFrontier());
    return stopNs == extent.stopNs()
        ? this
        : new FilteredPass(passes, sink, view, window, shorter, loan);
  }

  @Override
  public EventBlock emptyBlock(int events) {
    return passes.around(events);
  }

  @Override
  public EventBlock wholeBlock(BitSet rules) {
    view.pick(window, extent.afterNs(), extent.lastNs(), this::endNs);
    return passes.fillAround(rules, extent.afterNs());
  }

  @Override
  public void fillWithLateEvents(BitSet rules) {
    for (Batch batch : batches()) {
      if (batch.hasLateEvents()) {
        int from = window.events.size();
        window.pick(batch, extent.cutNs(), extent.stopNs());
        window.events.keep(from, event -> (window.events.flags(event) & EventBlock.LATE) != 0);
      }
    }
    passes.fillAround(rules, extent.afterNs());
  }

  @Override
  public long give(BitSet rules, long stopNs) {
    if (extent.isExact()) {
      passes.apply(sink, rules, extent.cutNs(), stopNs);
      passes.around(0).clear();
      return stopNs;
    }
    Lookahead lookahead = Objects.requireNonNull(sink.lookahead());
    return passes.prepareAndApply(
        sink, lookahead, rules, extent.cutNs(), stopNs, extent.horizonNs());
  }

  @Override
  public void reached(BitSet rules, long timeNs) {
    for (Batch batch : view.batches(extent.cutNs(), timeNs)) {
      int from = batch.firstAfter(extent.cutNs());
      sink.passed(batch.firstAfter(timeNs) - from, event -> alone(batch, from + event), rules);
    }
    sink.reached(rules, timeNs);
  }

  private EventBlock alone(Batch batch, int event) {
    EventBlock block = new EventBlock(1);
    batch.unpack(event, event + 1, window.events);
    window.events.addTo(block, 0);
    window.clear();
    return block;
  }
}
