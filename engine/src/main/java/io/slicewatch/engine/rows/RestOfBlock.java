package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** The events of a block that an interrupted rule has yet to finish. */
final class RestOfBlock implements BooleanSupplier {
  private final RuleRun run;
  private final RowStore store;
  private final MatchLoop loop;
  private final Interruptions interruptions;
  private final EventBlock block;
  private final BitSet only = new BitSet();
  private int next;

  /** Keeps the events from where the rule stopped. */
  RestOfBlock(
      RuleRun run, EventBlock whole, RowStore store, MatchLoop loop, Interruptions interruptions) {
    int event = run.takeStop();
    this.run = run;
    this.store = store;
    this.loop = loop;
    this.interruptions = interruptions;
    this.block = new EventBlock(whole.size() - event);
    only.set(run.index);
    block.addAll(whole, event, whole.size());
  }

  @Override
  public boolean getAsBoolean() {
    if (!loop.goOnWithDoubts(run)) {
      return false;
    } else if (next < block.size() && block.timeNs(next) >= run.untilNs) {
      // The rule has been stopped early, before the event that it was in the middle of.
      run.unfinished = null;
      run.hasShownEvent = false;
      run.stoppedAtTrigger = -1;
    }
    store.blocks++;
    loop.apply(block, next, only);
    next = run.takeStop();
    return !interruptions.has(run.index);
  }
}
