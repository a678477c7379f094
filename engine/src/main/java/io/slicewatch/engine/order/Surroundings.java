package io.slicewatch.engine.order;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.paths.RuleFamily;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events before and after a filter's pass that may race with it. With wide bounds they are many
 * times the pass's own, and each lies around many passes, yet few have a key that a pass touches.
 *
 * <p>So they are {@linkplain Sketch sketched} once, and the sketches are kept from pass to pass.
 * The filter scans their hashes, {@linkplain #want wants} the few events that may matter, and has
 * those {@linkplain #show decoded} among its matches. It is good until the program changes.
 */
public final class Surroundings {
  /** Picks matches by their hashes. */
  public interface Chooser {
    /**
     * Makes the marks of the wanted ones other than 0.
     *
     * @param isAhead whether the run is after the pass
     */
    void mark(SketchRun run, boolean isAhead, int[] marks);
  }

  /** A few cohorts may take turns, each with sketches of its own. */
  private static final int KEPT_PASSES = 3;

  // It keeps one sketch for so many events, within these limits.
  private static final int EVENTS_PER_SKETCH = 1024;
  private static final int FEW_SKETCHES = 8;
  private static final int MOST_SKETCHES = 128;

  private static final int[] NO_MARKS = new int[MOST];

  /** The part of a sketch that the pass uses. */
  private static final class Stretch {
    final Sketch sketch;
    final long afterNs;
    final long untilNs;
    final boolean isAhead;
    final @Nullable Batch[] batches;

    // By the numbers of events.
    final BitSet wanted = new BitSet();
    final BitSet shown = new BitSet();

    Stretch(Sketch sketch, long afterNs, long untilNs, boolean isAhead, @Nullable Batch[] batches) {
      this.sketch = sketch;
      this.afterNs = afterNs;
      this.untilNs = untilNs;
      this.isAhead = isAhead;
      this.batches = batches;
    }
  }

  private record Placed(SketchRun run, Stretch stretch) {}

  /** Events that were not wanted before. */
  public static final class Wish {
    private final List<BitSet> sets = new ArrayList<>();
    private int[] events = new int[16];

    private void add(BitSet wanted, int event) {
      events = sets.size() < events.length ? events : Arrays.copyOf(events, 2 * events.length);
      events[sets.size()] = event;
      sets.add(wanted);
      wanted.set(event);
    }

    public int events() {
      return sets.size();
    }

    /** Makes them unwanted again. Call it before any other is wanted. */
    public void withdraw() {
      for (int i = 0; i < sets.size(); i++) {
        sets.get(i).clear(events[i]);
      }
    }
  }

  private final List<Sketch> sketches = new ArrayList<>();
  private final List<Stretch> stretches = new ArrayList<>();
  private final List<@Nullable List<Placed>> runsByFamily = new ArrayList<>();
  private final int[] marks = new int[MOST];
  private long passes;
  private int matchCount;
  private int hashCount;
  private long sketchedEvents;

  /** Starts a pass, and wants the events that always matter: parents' events, and odd ones. */
  void start(HeldView view, Pass.Extent extent, BatchMatcher matcher, long[] members) {
    passes++;
    matchCount = 0;
    hashCount = 0;
    dropSlivers();
    cover(view, extent.afterNs(), extent.cutNs(), false, matcher, members);
    cover(view, extent.stopNs(), extent.lastNs(), true, matcher, members);
    sketches.removeIf(sketch -> sketch.usedIn <= passes - KEPT_PASSES);
    Wish always = new Wish();
    for (Stretch stretch : stretches) {
      for (SketchRun run : stretch.sketch.runs) {
        if (members[run.entrance.id] != 0) {
          place(run, stretch, always);
        }
      }
    }
  }

  /**
   * Each pass adds a sketch as long as itself, and looks at every sketch. After many short passes
   * the smallest go, so that their stretches are sketched again in a few pieces.
   */
  private void dropSlivers() {
    long events = 0;
    for (Sketch sketch : sketches) {
      events += sketch.events;
    }
    int most = Math.clamp(events / EVENTS_PER_SKETCH, FEW_SKETCHES, MOST_SKETCHES);
    if (sketches.size() > most) {
      sketches.sort(Comparator.comparingInt(sketch -> -sketch.events));
      sketches.subList(most / 4, sketches.size()).clear();
    }
  }

  private void place(SketchRun run, Stretch stretch, Wish always) {
    matchCount += run.size;
    hashCount += run.count();
    if (run.entrance.isWhole()) {
      listOf(run.entrance.family).add(new Placed(run, stretch));
      run.odd.stream().forEach(match -> want(run, stretch, match, always));
    } else {
      for (int match = 0; match < run.size; match++) {
        want(run, stretch, match, always);
      }
    }
  }

  private List<Placed> listOf(RuleFamily family) {
    while (runsByFamily.size() <= family.id) {
      runsByFamily.add(null);
    }
    List<Placed> runs = Objects.requireNonNullElseGet(runsByFamily.get(family.id), ArrayList::new);
    runsByFamily.set(family.id, runs);
    return runs;
  }

  private void cover(
      HeldView view, long afterNs, long untilNs, boolean isAhead, BatchMatcher matcher, long[] of) {
    for (long fromNs = afterNs; fromNs < untilNs; fromNs = stretches.getLast().untilNs) {
      Stretch known = findKnown(view, fromNs, untilNs, isAhead, of);
      if (known == null) {
        long toNs = untilNs;
        for (Sketch later : sketches) {
          toNs = later.afterNs > fromNs ? Math.min(toNs, later.afterNs) : toNs;
        }
        List<Batch> batches = view.batches(fromNs, toNs);
        sketches.add(Sketch.of(batches, fromNs, toNs, matcher, of));
        sketchedEvents += sketches.getLast().events;
        known =
            new Stretch(sketches.getLast(), fromNs, toNs, isAhead, batches.toArray(Batch[]::new));
      }
      known.sketch.usedIn = passes;
      stretches.add(known);
    }
  }

  private @Nullable Stretch findKnown(
      HeldView view, long afterNs, long untilNs, boolean isAhead, long[] members) {
    for (Sketch sketch : sketches.reversed()) {
      if (sketch.afterNs <= afterNs && sketch.untilNs > afterNs && sketch.hasEntrancesOf(members)) {
        long toNs = Math.min(untilNs, sketch.untilNs);
        @Nullable Batch[] batches =
            sketch.batchesByPart(view.batches(afterNs, toNs), afterNs, toNs);
        if (batches != null) {
          return new Stretch(sketch, afterNs, toNs, isAhead, batches);
        }
      }
    }
    return null;
  }

  /** Tells some matches how many more there are around them, and with which bounds. */
  void describeTo(PassMatches matches) {
    matches.sketched = matchCount;
    for (Stretch stretch : stretches) {
      matches.mostEarlyNs = Math.max(matches.mostEarlyNs, stretch.sketch.mostEarlyNs);
      matches.mostLateNs = Math.max(matches.mostLateNs, stretch.sketch.mostLateNs);
    }
  }

  /** Whether a family has matches here, other than its parents' events. */
  public boolean has(RuleFamily family) {
    return family.id < runsByFamily.size() && runsByFamily.get(family.id) != null;
  }

  /** Wants the events of those of a family's matches that a chooser marks. */
  public Wish want(RuleFamily family, Chooser chooser) {
    Wish wish = new Wish();
    for (Placed placed : listOf(family)) {
      SketchRun run = placed.run;
      Arrays.fill(marks, 0, run.count(), 0);
      chooser.mark(run, placed.stretch.isAhead, marks);
      if (run.isOfOneKey && marks[0] == 0) {
        continue;
      } else if (run.isOfOneKey) {
        Arrays.fill(marks, 1);
      }
      for (int match = nextMarked(0, run.size); match < run.size; ) {
        want(run, placed.stretch, match, wish);
        match = nextMarked(match + 1, run.size);
      }
    }
    return wish;
  }

  private int nextMarked(int from, int to) {
    int found = Arrays.mismatch(marks, from, to, NO_MARKS, from, to);
    return found < 0 ? to : from + found;
  }

  private static void want(SketchRun run, Stretch stretch, int match, Wish wish) {
    long timeNs = run.timesNs[match];
    if (timeNs > stretch.afterNs
        && timeNs <= stretch.untilNs
        && !stretch.wanted.get(run.events[match])) {
      wish.add(stretch.wanted, run.events[match]);
    }
  }

  /** Has a matcher add all the matches of the events that are newly wanted. */
  public void show(BatchMatcher matcher) {
    for (Stretch stretch : stretches) {
      BitSet fresh = (BitSet) stretch.wanted.clone();
      fresh.andNot(stretch.shown);
      stretch.shown.or(fresh);
      show(stretch, fresh, matcher);
    }
    matcher.flush();
  }

  private static void show(Stretch stretch, BitSet events, BatchMatcher matcher) {
    List<Sketch.Part> parts = stretch.sketch.parts;
    int index = 0;
    for (int event = events.nextSetBit(0); event >= 0; ) {
      while (parts.get(index).end() <= event) {
        index++;
      }
      int shift = parts.get(index).from() - (index == 0 ? 0 : parts.get(index - 1).end());
      int end = Math.min(events.nextClearBit(event), parts.get(index).end());
      matcher.add(Objects.requireNonNull(stretch.batches[index]), event + shift, end + shift);
      event = events.nextSetBit(end);
    }
  }

  /** Returns how many hashes there were around the last pass. */
  public int hashes() {
    return hashCount;
  }

  /** Returns how many events it has sketched in all. */
  public long sketchedEvents() {
    return sketchedEvents;
  }

  /** Lets go of the pass's batches. */
  public void endPass() {
    stretches.clear();
    runsByFamily.clear();
  }
}
