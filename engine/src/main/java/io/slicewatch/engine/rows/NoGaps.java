package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.GapHooks;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.program.Route;

/** Hooks that take no account of gaps. */
final class NoGaps implements GapHooks {
  @Override
  public int interest(int rule) {
    return IDLE;
  }

  @Override
  public void lost(Route route, EventBlock block, int event) {}

  @Override
  public void notice(int rule, GapNotice notice) {}

  @Override
  public void beforeEvent(Route route, EventBlock block, int event) {}

  @Override
  public void beforeTimer(Instance instance) {}

  @Override
  public void raised(int rule, Binding binding, Verdict verdict, boolean owned) {}

  @Override
  public void advanced(int rule, long timeNs) {}

  @Override
  public byte[] snapshot(PositionRange part) {
    return new byte[0];
  }

  @Override
  public void restore(byte[] saved) {}

  @Override
  public long digest(int rule) {
    return 0;
  }
}
