package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.program.Program;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Routes one lane's entries as its feed does, for one inbox outside the cluster. */
public final class RangeRouter {
  private final EntryRouter router;
  private final PositionRange range;
  private final List<BitSet> told = List.of(new BitSet());

  public RangeRouter(Program program, PositionRange range) {
    this.range = range;
    router = new EntryRouter(program, new EntryRouter.Shared(null));
    router.setRanges(List.of(range));
  }

  /** Where entries go in. */
  public LaneRecords records() {
    return router;
  }

  /** The batch for the entries since the last call, or null if they hold nothing for the range. */
  public byte @Nullable [] take() {
    byte[] batch = router.take(range, told);
    router.clear();
    return batch;
  }
}
