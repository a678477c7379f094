package io.slicewatch.engine.order;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.order.KeyPlan.Way;

/** Adds to a {@link Sketch} the matches that a {@link BatchMatcher} has picked. */
final class SketchWriter {
  private static final int NOT_ACCEPTED = EventBlock.LOST | EventBlock.LATE;

  /** With fewer matches, two of one key do not show that it is busy. */
  private static final int LEAST_SAMPLED = 64;

  private final EventHeads heads;
  private final KeyColumns keys;
  private final long[] spare = new long[MOST];

  // The matches of a busy key as indexes of the heads, and the others as in add.
  private final int[] busyEvents = new int[MOST + 1];
  private final int[] otherPicks = new int[MOST + 1];
  private final int[] otherEvents = new int[MOST + 1];

  SketchWriter(EventHeads heads, KeyColumns keys) {
    this.heads = heads;
    this.keys = keys;
  }

  /** Takes so many matches, as indexes of the keys' columns and of the heads. */
  void add(Sketch sketch, Way way, int[] picks, int[] events, int count) {
    boolean hasOneHash = way.own == 0 && way.parents.length == 0;
    if (count < LEAST_SAMPLED || !hasOneHash) {
      addMixed(sketch, way, picks, events, count);
      return;
    }
    long[] hashes = keys.hashes(way.keys, spare);
    long first = hashes[picks[0]];
    long middle = hashes[picks[count / 2]];
    long last = hashes[picks[count - 1]];
    if (first == middle || first == last || middle == last) {
      sketch.suggestBusyKey(way.entrance, (int) (middle == last ? last : first));
    }
    SketchRun busy = sketch.busyRunFor(way.entrance, count);
    if (busy == null) {
      addMixed(sketch, way, picks, events, count);
      return;
    }
    int busyHash = busy.own[0];
    int others = 0;
    for (int i = 0; i < count; i++) {
      int difference = (int) hashes[picks[i]] ^ busyHash;
      busyEvents[i - others] = events[i];
      otherPicks[others] = picks[i];
      otherEvents[others] = events[i];
      others += (difference | -difference) >>> 31;
    }
    addEvents(sketch, busy, busyEvents, count - others);
    addMixed(sketch, way, otherPicks, otherEvents, others);
  }

  private void addMixed(Sketch sketch, Way way, int[] picks, int[] events, int count) {
    if (count == 0) {
      return;
    }
    SketchRun run = sketch.runFor(way.entrance, way.parents.length, count);
    for (int parent = 0; parent < way.parents.length; parent++) {
      copy(keys.hashes(way.parents[parent], spare), picks, count, run.parents[parent], run.size);
    }
    copy(keys.hashes(way.keys, spare), picks, count, way.own == 0 ? run.own : run.wide, run.size);
    if (way.own != 0) {
      copy(keys.hashes(way.own), picks, count, run.own, run.size);
    }
    addEvents(sketch, run, events, count);
  }

  private static void copy(long[] hashes, int[] picks, int count, int[] into, int at) {
    for (int i = 0; i < count; i++) {
      into[at + i] = (int) hashes[picks[i]];
    }
  }

  private void addEvents(Sketch sketch, SketchRun run, int[] events, int count) {
    int at = run.size;
    for (int i = 0, first = sketch.events; i < count; i++) {
      run.events[at + i] = first + events[i];
      run.timesNs[at + i] = heads.timesNs[events[i]];
    }
    boolean mayBeOdd = (heads.allFlags & NOT_ACCEPTED) != 0 || sketch.afterNs < 0;
    for (int i = 0; mayBeOdd && i < count; i++) {
      run.odd.set(at + i, (heads.flags(events[i]) & NOT_ACCEPTED) != 0 || run.timesNs[at + i] < 0);
    }
    run.size += count;
  }
}
