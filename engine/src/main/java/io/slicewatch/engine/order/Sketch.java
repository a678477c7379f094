package io.slicewatch.engine.order;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.paths.Entrance;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The matches of a stretch of time, with only their times and the hashes of their keys. It holds no
 * batch, so batches may go to disk and come back while it lasts.
 */
final class Sketch {
  /**
   * The events that one batch has in the stretch.
   *
   * @param batch its {@link Batch#identity}
   * @param from the index of the first in the batch
   * @param end the number after that of the last in the sketch
   */
  record Part(Object batch, long minNs, long maxNs, int from, int end) {}

  final long afterNs;
  final long untilNs;
  final List<Part> parts = new ArrayList<>();
  final List<SketchRun> runs = new ArrayList<>();

  // The widest bounds in the batches.
  int mostEarlyNs;
  int mostLateNs;

  /** How many events a matcher has been through. */
  int events;

  /** The number of the last pass that used it. */
  long usedIn;

  private final BitSet entrances = new BitSet();

  // By entrance, the runs that are being filled.
  private final @Nullable SketchRun[] lastRuns;
  private final @Nullable SketchRun[] busyRuns;

  private Sketch(long afterNs, long untilNs, long[] membersByEntrance) {
    this.afterNs = afterNs;
    this.untilNs = untilNs;
    this.lastRuns = new SketchRun[membersByEntrance.length];
    this.busyRuns = new SketchRun[membersByEntrance.length];
    for (int id = 0; id < membersByEntrance.length; id++) {
      entrances.set(id, membersByEntrance[id] != 0);
    }
  }

  /** Sketches the matches of the entrances that have members. */
  static Sketch of(
      List<Batch> batches, long afterNs, long untilNs, BatchMatcher matcher, long[] members) {
    Sketch sketch = new Sketch(afterNs, untilNs, members);
    matcher.start(members, sketch);
    int end = 0;
    for (Batch batch : batches) {
      int from = batch.firstAfter(afterNs);
      int to = batch.firstAfter(untilNs);
      end += to - from;
      sketch.parts.add(new Part(batch.identity, batch.minNs, batch.maxNs, from, end));
      if (from < to) {
        sketch.mostEarlyNs = Math.max(sketch.mostEarlyNs, batch.mostEarlyNs);
        sketch.mostLateNs = Math.max(sketch.mostLateNs, batch.mostLateNs);
        matcher.add(batch, from, to);
      }
    }
    matcher.flush();
    return sketch;
  }

  /** Returns an entrance's run that has room for more matches. */
  SketchRun runFor(Entrance entrance, int parentCount, int more) {
    SketchRun run = lastRuns[entrance.id];
    if (run == null || run.size + more > MOST) {
      // An entrance that has filled one run is likely to fill another.
      int expected = run == null ? more : MOST;
      run = start(SketchRun.mixed(entrance, parentCount), expected, lastRuns);
    }
    run.reserve(run.size + more);
    return run;
  }

  /** Names an entrance's busy key, unless it has one. */
  void suggestBusyKey(Entrance entrance, int hash) {
    if (busyRuns[entrance.id] == null) {
      start(SketchRun.ofOneKey(entrance, hash), MOST, busyRuns);
    }
  }

  /** Returns a run of that key with room for more matches, or null if there is no such key. */
  @Nullable SketchRun busyRunFor(Entrance entrance, int more) {
    SketchRun run = busyRuns[entrance.id];
    return run == null || run.size + more <= MOST
        ? run
        : start(SketchRun.ofOneKey(entrance, run.own[0]), MOST, busyRuns);
  }

  private SketchRun start(SketchRun run, int matches, @Nullable SketchRun[] byEntrance) {
    run.reserve(matches);
    byEntrance[run.entrance.id] = run;
    runs.add(run);
    return run;
  }

  boolean hasEntrancesOf(long[] membersByEntrance) {
    boolean hasAll = true;
    for (int id = 0; id < membersByEntrance.length; id++) {
      hasAll &= membersByEntrance[id] == 0 || entrances.get(id);
    }
    return hasAll;
  }

  /**
   * Returns the batch of each part that reaches into a stretch, or null unless those are just the
   * batches that the stretch has now.
   */
  @Nullable Batch @Nullable [] batchesByPart(List<Batch> batches, long fromNs, long toNs) {
    @Nullable Batch[] found = new Batch[parts.size()];
    int next = 0;
    for (int index = 0; index < found.length; index++) {
      Part part = parts.get(index);
      if (part.maxNs > fromNs && part.minNs <= toNs) {
        if (next == batches.size() || !batches.get(next).identity.equals(part.batch)) {
          return null;
        }
        found[index] = batches.get(next++);
      }
    }
    return next == batches.size() ? found : null;
  }
}
