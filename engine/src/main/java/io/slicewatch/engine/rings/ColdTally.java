package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.tiles.SavedTile;

/**
 * Adds up the digests that one {@link ColdSnapshot} of a whole engine wrote, and checks that its
 * tiles have as many rows left as its sums say. It opens no file: each was checked as it was made.
 */
public final class ColdTally extends ColdPieces {
  private final long[] digestByRule;

  /** What the kinds have beyond the tiles so far. */
  private long rows;

  public ColdTally(EngineCore engine, long[] digestByRule) {
    super(engine);
    this.digestByRule = digestByRule;
  }

  @Override
  void source(int source, long uses) {}

  @Override
  void startSet() {
    finish();
  }

  @Override
  void kind(Kind kind) {
    rows += kind.rows();
    for (int part = 0; part < kind.digests().length; part++) {
      int rule = kind.shape().parts().get(part).rule();
      digestByRule[rule] +=
          RingCuts.of(engine, rule) == RingCuts.STOPPED ? 0 : kind.digests()[part];
    }
  }

  @Override
  void bytes(ByteReader in) {
    in.skip(in.readCount());
  }

  @Override
  void rows(ByteReader in) {
    throw new IllegalArgumentException("a snapshot of a whole engine has the rows of a part");
  }

  @Override
  void tile(SavedTile.Entry entry) {
    rows -= entry.liveRows();
  }

  @Override
  public void finish() {
    if (rows != 0) {
      throw new IllegalArgumentException("a snapshot's tiles have other rows than its sums");
    }
  }
}
