package io.slicewatch.engine.order;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.order.DiskBacklog.Page;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain HeldEvents held events} of some types, from which it measures and picks windows.
 */
final class HeldView {
  private static final int ROUGH_PARTS = 16;

  private record Ending(long maxNs, int events) {}

  private final List<Batch> batches;
  private final @Nullable DiskBacklog backlog;
  private final @Nullable BitSet types;
  final Holding holding;
  final StepWeights weights;

  HeldView(
      List<Batch> batches,
      @Nullable DiskBacklog backlog,
      @Nullable BitSet types,
      StepWeights weights,
      Holding holding) {
    this.holding = holding;
    this.weights = weights;
    this.batches = batches;
    this.backlog = backlog;
    this.types = types;
  }

  /** Returns the same events, weighed in another form. */
  HeldView as(Holding form) {
    return new HeldView(batches, backlog, types, weights, form);
  }

  /**
   * Returns nearly the last time up to {@code untilNs} that passes a test which only later ones
   * fail. Each test looks at every batch, so it stops within a sixteenth of the way.
   */
  static long lastTime(long passingNs, long untilNs, LongPredicate test) {
    if (test.test(untilNs)) {
      return untilNs;
    }
    long lowNs = passingNs;
    for (long highNs = untilNs; lowNs + 1 < highNs; ) {
      // A rule that has yet to start has a cut so low that a sixteenth of the way is ages.
      if (passingNs > 0 && highNs - lowNs < (lowNs - passingNs) / ROUGH_PARTS) {
        break;
      }
      long middleNs = lowNs + ((highNs - lowNs) >>> 1);
      if (test.test(middleNs)) {
        lowNs = middleNs;
      } else {
        highNs = middleNs;
      }
    }
    return lowNs;
  }

  private List<Page> pages(long afterNs, long untilNs) {
    return backlog == null ? List.of() : backlog.pages(afterNs, untilNs, types);
  }

  private int events(Batch batch) {
    return types == null ? batch.count : batch.tally().events(types);
  }

  private int events(Batch batch, long afterNs, long untilNs) {
    if (batch.maxNs <= afterNs || batch.minNs > untilNs) {
      return 0;
    }
    return Math.min(events(batch), batch.firstAfter(untilNs) - batch.firstAfter(afterNs));
  }

  /** Returns about how many events a stretch has. */
  long events(long afterNs, long untilNs) {
    long events = count(batches, afterNs, untilNs);
    for (Page page : pages(afterNs, untilNs)) {
      events +=
          page.loaded == null ? page.tally.events(types) : events(page.loaded, afterNs, untilNs);
    }
    return events;
  }

  /** Returns the mean size of the events in and near a stretch that has been loaded. */
  long meanEventBytes(long afterNs, long untilNs) {
    long bytes = 0;
    long events = 0;
    for (Batch batch : batches(afterNs, untilNs)) {
      bytes += batch.bytes.length;
      events += batch.count;
    }
    return bytes / Math.max(1, events);
  }

  /**
   * Returns about how much memory it takes to load and hold a stretch. A page that reaches beyond
   * it counts only once it is loaded, so ask again after that.
   *
   * @param loaders how many times what outlasts a pass counts: the events' bytes, and sketches
   */
  long weight(long afterNs, long untilNs, int loaders) {
    boolean isSketch = holding == Holding.SKETCHED;
    long eventBytes = (long) holding.eventBytes * (isSketch ? loaders : 1);
    long bytes = 0;
    // A sketch copies no event, and those in memory have been paid for as input.
    for (Batch batch : batches) {
      bytes += weight(batch, afterNs, untilNs, eventBytes, isSketch ? 0 : loaders);
    }
    for (Page page : pages(afterNs, untilNs)) {
      if (page.minNs > afterNs && page.maxNs <= untilNs) {
        bytes += weight(page, eventBytes, loaders);
      } else if (page.loaded != null) {
        bytes += weight(page.loaded, afterNs, untilNs, eventBytes, loaders);
      }
    }
    return bytes;
  }

  private long weight(Batch batch, long afterNs, long untilNs, long eventBytes, int loaders) {
    int events = events(batch, afterNs, untilNs);
    if (events == 0) {
      return 0;
    }
    long stepBytes = weights.mostBytes() > 0 ? batch.tally().stepBytes(weights, events) : 0;
    return (eventBytes + (long) loaders * batch.bytes.length / batch.count) * events + stepBytes;
  }

  private long weight(Page page, long eventBytes, int loaders) {
    int events = page.tally.events(types);
    long stepBytes = weights.mostBytes() > 0 ? page.tally.stepBytes(weights, events) : 0;
    return (long) loaders * page.length + eventBytes * events + stepBytes;
  }

  boolean outweighs(long afterNs, long untilNs, long bytes) {
    return bytes != Long.MAX_VALUE && weight(afterNs, untilNs, 1) > bytes;
  }

  /**
   * Returns where a window that starts after {@code afterNs} should end to hold {@code events}
   * events. It outweighs {@code bytes} only if it is one instant. Once that stretch is loaded, it
   * may have to be {@linkplain #narrowed narrowed}.
   */
  long windowEndNs(long afterNs, long limitNs, int events, long bytes) {
    // Each window has surroundings to read, so a stretch that one may hold is not cut.
    boolean isOne =
        hasFewerThan(events)
            || (backlog == null && count(batches, afterNs, limitNs) <= 2L * events);
    long endNs = isOne ? limitNs : endOfEnoughBatches(afterNs, limitNs, events);
    return Math.max(afterNs + 1, lastTime(afterNs, endNs, ns -> !outweighs(afterNs, ns, bytes)));
  }

  private boolean hasFewerThan(int events) {
    return backlog == null && batches.stream().mapToLong(this::events).sum() <= events;
  }

  /**
   * Returns where a loaded stretch should end to hold at most twice {@code events} events, and to
   * weigh at most {@code bytes}. It holds more only if they are at one instant.
   */
  long narrowed(long afterNs, long loadedNs, int events, long bytes) {
    if (hasFewerThan(events)) {
      return loadedNs;
    }
    long untilNs =
        backlog == null
            ? loadedNs
            : Math.max(
                afterNs + 1, lastTime(afterNs, loadedNs, ns -> !outweighs(afterNs, ns, bytes)));
    List<Batch> overlapping = batches(afterNs, untilNs);
    long firstNs = untilNs;
    for (Batch batch : overlapping) {
      firstNs = Math.min(firstNs, Math.max(afterNs + 1, batch.minNs));
    }
    long endNs = untilNs;
    // Batches that overlap much in time all end late, long after there are enough events.
    while (endNs > firstNs && count(overlapping, afterNs, endNs) > 2L * events) {
      endNs = firstNs + ((endNs - firstNs) >>> 1);
    }
    return endNs;
  }

  /** Returns how far a stretch can go towards a time, with at most so many events in memory. */
  long lastWithAtMost(int events, long afterNs, long untilNs) {
    return lastTime(afterNs, untilNs, ns -> count(batches, afterNs, ns) <= events);
  }

  private long count(List<Batch> some, long afterNs, long untilNs) {
    long events = 0;
    for (Batch batch : some) {
      events += events(batch, afterNs, untilNs);
    }
    return events;
  }

  private long endOfEnoughBatches(long afterNs, long limitNs, int events) {
    List<Ending> endings = new ArrayList<>();
    for (Batch batch : batches) {
      if (batch.maxNs > afterNs && batch.maxNs < limitNs) {
        endings.add(new Ending(batch.maxNs, events(batch)));
      }
    }
    if (backlog != null) {
      backlog.forFirstPages(
          afterNs,
          limitNs,
          types,
          events,
          page -> endings.add(new Ending(page.maxNs, page.tally.events(types))));
    }
    endings.sort(Comparator.comparingLong(Ending::maxNs));
    long counted = 0;
    for (Ending ending : endings) {
      counted += ending.events;
      if (counted >= events) {
        return Math.min(ending.maxNs, limitNs);
      }
    }
    return limitNs;
  }

  /** Whether any of the events are. */
  boolean isOnDisk() {
    return backlog != null;
  }

  /** Starts to fetch a stretch from disk, and tells whether all of it is in memory. */
  boolean load(long afterNs, long untilNs) {
    return backlog == null || backlog.load(pages(afterNs, untilNs));
  }

  /** Returns the batches that may have events in a stretch that has been loaded. */
  List<Batch> batches(long afterNs, long untilNs) {
    List<Batch> overlapping = new ArrayList<>(batches);
    overlapping.removeIf(batch -> batch.maxNs <= afterNs || batch.minNs > untilNs);
    pages(afterNs, untilNs).forEach(page -> overlapping.add(page.batch()));
    return overlapping;
  }

  /** Picks from a stretch that has been loaded, for each batch up to a time of its own in that. */
  void pick(SortedWindow window, long afterNs, long untilNs, ToLongFunction<Batch> endNs) {
    batches.forEach(batch -> window.pick(batch, afterNs, endNs.applyAsLong(batch), types));
    for (Page page : pages(afterNs, untilNs)) {
      window.pick(page.batch(), afterNs, endNs.applyAsLong(page.batch()), types);
    }
  }

  /** Returns the widest bounds among the events that may have happened in a stretch. */
  Bounds bounds(long afterNs, long untilNs) {
    Bounds widest = Bounds.NONE;
    for (Batch batch : batches) {
      Bounds bounds =
          types == null
              ? new Bounds(batch.mostEarlyNs, batch.mostLateNs)
              : batch.tally().bounds(types);
      widest =
          bounds.reach(batch.minNs, batch.maxNs, afterNs, untilNs) ? widest.union(bounds) : widest;
    }
    long mostNs = Protocol.MAX_ERROR_NS;
    for (Page page : pages(Times.plus(afterNs, -mostNs), Times.plus(untilNs, mostNs))) {
      Bounds bounds = page.tally.bounds(types);
      widest =
          bounds.reach(page.minNs, page.maxNs, afterNs, untilNs) ? widest.union(bounds) : widest;
    }
    return widest;
  }

  /** Events up to the time that this returns race with none that is after a cut. */
  long lookBackNs(long cutNs) {
    long earliestNs = Times.plus(cutNs, -bounds(cutNs, cutNs).earlyNs());
    return Times.plus(earliestNs, -bounds(earliestNs, cutNs).lateNs());
  }

  /** Events after the time that this returns truly happened after a horizon. */
  long lookOnNs(long horizonNs) {
    return Times.plus(horizonNs, bounds(horizonNs, horizonNs).earlyNs());
  }

  /**
   * Returns the next events of an instant that is all on disk: about as many as take {@code bytes}.
   *
   * @param reached the last event that is not wanted, or null for the first piece
   */
  Piece piece(long timeNs, @Nullable TracePlace reached, Comparator<TracePlace> order, long bytes) {
    List<Page> left = new ArrayList<>(pages(timeNs - 1, timeNs));
    left.removeIf(page -> reached != null && order.compare(page.last, reached) <= 0);
    left.sort(Comparator.comparing(page -> page.last, order));
    long counted = 0;
    for (Page page : left) {
      counted += weight(page, holding.eventBytes, 1);
      if (counted >= bytes && page.last.timeNs() == timeNs) {
        List<Page> needed =
            left.stream().filter(each -> order.compare(each.first, page.last) <= 0).toList();
        return new Piece(timeNs, needed, reached, page.last, order);
      }
    }
    return new Piece(timeNs, left, reached, null, order);
  }

  /** The events of an instant that are after one place, up to and including another. */
  final class Piece {
    private final long timeNs;
    private final List<Page> pages;
    private final @Nullable TracePlace after;
    private final @Nullable TracePlace last;
    private final Comparator<TracePlace> order;

    private Piece(
        long timeNs,
        List<Page> pages,
        @Nullable TracePlace after,
        @Nullable TracePlace last,
        Comparator<TracePlace> order) {
      this.timeNs = timeNs;
      this.pages = pages;
      this.after = after;
      this.last = last;
      this.order = order;
    }

    /** Null if the piece ends the instant. */
    @Nullable TracePlace last() {
      return last;
    }

    /** Picks the events and lets go of the pages that they use up, or starts to fetch them. */
    boolean pickIfLoaded(SortedWindow window) {
      if (backlog != null && !backlog.load(pages)) {
        return false;
      }
      for (Page page : pages) {
        int from = window.events.size();
        window.pick(page.batch(), timeNs - 1, timeNs, types);
        window.events.keep(from, event -> holds(TracePlace.of(window.events, event)));
        if (page.maxNs == timeNs && holds(page.last)) {
          page.loaded = null;
        }
      }
      return true;
    }

    private boolean holds(TracePlace place) {
      return (after == null || order.compare(place, after) > 0)
          && (last == null || order.compare(place, last) <= 0);
    }
  }
}
