package io.slicewatch.engine.order;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.*;
import io.slicewatch.rules.program.Program;
import java.util.*;

/** The shard's side of LaneStages. It keeps no rows: each match steps a row of its usual shape. */
public final class ShardStages {
  final Sources sources = new Sources();
  final SourceRefs refs = new SourceRefs();
  final Families families;
  final BatchMatcher[] matchers;
  final Moves moves = new Moves();
  final RowShape[] shapeByEntrance;
  final RowShape[] openedByFamily;
  final boolean[] opens;
  final int[][] byEntrance = new int[32][1 << 16];
  final int[] counts = new int[32];
  BatchMatches matches;

  public ShardStages(Program program, List<PositionRange> ranges) {
    families = new Families(program);
    matchers = ranges.stream().map(range -> new BatchMatcher(families, range, sources)).toArray(BatchMatcher[]::new);
    shapeByEntrance = new RowShape[families.entranceCount()];
    openedByFamily = new RowShape[families.familyCount()];
    opens = new boolean[families.entranceCount()];
    for (int id = 0; id < opens.length; id++) {
      Entrance entrance = families.entrance(id);
      opens[id] = entrance.type == program.latestType("hold").index();
      shapeByEntrance[id] = openedByFamily[entrance.family.id] = entrance.family.empty;
    }
  }

  public void match(int range, byte[] bytes) {
    Batch batch = new Batch(bytes, refs);
    batch.learnNames(sources);
    matches = batch.matches(matchers[range]);
  }

  public void step() {
    BatchMatches matches = this.matches;
    RowImage row = new RowImage();
    for (int id = 0; id < opens.length; id++) if (!families.entrance(id).isReader()) step(matches, families.entrance(id), row);
  }

  /** Lists an entrance's matches, as the sieve does so that their branches can be predicted. */
  public void part() {
    Arrays.fill(counts, 0);
    for (int match = 0; match < matches.count; match++) byEntrance[matches.entrances[match]][counts[matches.entrances[match]]++] = match;
  }

  void step(BatchMatches matches, Entrance entrance, RowImage row) {
    for (int i = 0; i < counts[entrance.id]; i++) {
      int match = byEntrance[entrance.id][i];
      RowShape opened = openedByFamily[entrance.family.id];
      row.shape = opens[entrance.id] && (opened.timed != 0 || opened.members == 0) ? entrance.family.empty : opened;
      row.words[2] = row.words[4] = 1 << 20;
      moves.step(row, entrance, (1L << entrance.family.size()) - 1, matches.bytes(), matches.fieldsAt(match),
          matches.timesNs[match], matches.origin(match), true);
      if (opens[entrance.id] && opened != row.shape) openedByFamily[entrance.family.id] = row.shape;
    }
  }
}
