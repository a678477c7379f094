package io.slicewatch.engine.order;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.*;
import io.slicewatch.rules.program.Program;
import java.util.*;

/** The shard's side of LaneStages, for commit ccd6ff20. Each match steps a row of its usual shape. */
public final class ShardStages {
  final Sources sources = new Sources();
  final SourceRefs refs = new SourceRefs();
  final Families families;
  final BatchMatcher[] matchers;
  final Moves moves = new Moves();
  final RowShape[] shapeByEntrance;
  final RowShape[] openedByFamily;
  final boolean[] opens;
  final long[] parted = new long[1 << 16];
  BatchMatches matches;

  public ShardStages(Program program, List<PositionRange> ranges) {
    families = new Families(program);
    matchers = ranges.stream().map(range -> new BatchMatcher(families, range, sources)).toArray(BatchMatcher[]::new);
    shapeByEntrance = new RowShape[families.entranceCount()];
    openedByFamily = new RowShape[families.familyCount()];
    opens = new boolean[families.entranceCount()];
    for (int id = 0; id < opens.length; id++) {
      Entrance entrance = families.entrance(id);
      opens[id] = program.type(entrance.type).name().startsWith("hold");
      shapeByEntrance[id] = openedByFamily[entrance.family.id] = entrance.family.empty;
    }
  }

  public void match(int range, byte[] bytes) {
    Batch batch = new Batch(bytes, refs);
    batch.learnNames(sources);
    matches = batch.matches(matchers[range]);
    if (Boolean.getBoolean("sizes")) weigh(batch);
  }

  long all, repeated, deflated, deflateNs;

  /** With -Dsizes=true: what a 2-byte reference for each repeated account, or Deflate, would save. */
  void weigh(Batch batch) {
    Set<java.nio.ByteBuffer> seen = new HashSet<>();
    for (int match = 0; match < matches.count; match++) {
      if (match > 0 && matches.event(match) == matches.event(match - 1)) continue;
      if (!seen.add(java.nio.ByteBuffer.wrap(batch.bytes, matches.fieldsAt(match), 16))) repeated += 14;
    }
    long start = System.nanoTime();
    java.util.zip.Deflater deflater = new java.util.zip.Deflater(1);
    deflater.setInput(batch.bytes);
    deflater.finish();
    deflated += deflater.deflate(new byte[2 * batch.bytes.length]);
    deflater.end();
    deflateNs += System.nanoTime() - start;
    if ((all += batch.bytes.length) > 40_000_000) {
      System.out.printf("references save %.1f%%, Deflate %.1f%% at %.1f ns a byte%n", 100.0 * repeated / all, 100 - 100.0 * deflated / all, (double) deflateNs / all);
      all = repeated = deflated = deflateNs = 0;
    }
  }

  public void step() {
    BatchMatches matches = this.matches;
    RowImage row = new RowImage();
    for (int from = 0, to; from < matches.count; from = to) {
      Entrance entrance = families.entrance((int) (parted[from] >>> 32));
      for (to = from; to < matches.count && parted[to] >>> 32 == entrance.id; ) to++;
      if (!entrance.isReader()) step(matches, entrance, row, from, to);
    }
  }

  /** Puts each entrance's matches together, as the sieve does so that their branches can be predicted. */
  public void part() {
    for (int match = 0; match < matches.count; match++) parted[match] = (long) matches.entrances[match] << 32 | match;
    Arrays.sort(parted, 0, matches.count);
  }

  public void forgetMoves(Program program) {
    families.setProgram(program);
  }

  void step(BatchMatches matches, Entrance entrance, RowImage row, int from, int to) {
    for (int i = from; i < to; i++) {
      int match = (int) parted[i];
      RowShape opened = openedByFamily[entrance.family.id];
      row.shape = opens[entrance.id] && (opened.timed != 0 || opened.members == 0) ? entrance.family.empty : opened;
      row.words[2] = row.words[4] = 1 << 20;
      moves.step(row, entrance, (1L << entrance.family.size()) - 1, matches.bytes(), matches.fieldsAt(match),
          matches.timesNs[match], matches.origin(match), true);
      if (opens[entrance.id] && opened != row.shape) openedByFamily[entrance.family.id] = row.shape;
    }
  }
}
