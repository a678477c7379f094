package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Crowds;
import io.slicewatch.engine.order.PassFilter;
import io.slicewatch.engine.order.TraceSink;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives an engine what an inbox has put in order.
 *
 * @param crowds for an inbox that limits crowds, and otherwise null
 */
public record EngineSink(Engine engine, @Nullable Crowds crowds, boolean isBehind)
    implements TraceSink {
  public EngineSink(Engine engine) {
    this(engine, null);
  }

  public EngineSink(Engine engine, @Nullable Crowds crowds) {
    this(engine, crowds, false);
  }

  @Override
  public long cutNs(int rule) {
    return engine.cutNs(rule);
  }

  @Override
  public Lookahead lookahead() {
    return engine.lookups();
  }

  @Override
  public @Nullable PassFilter filter() {
    return engine.sieve();
  }

  @Override
  public void apply(EventBlock block, BitSet rules) {
    engine.apply(block, rules);
  }

  @Override
  public void apply(GapNotice notice, BitSet rules) {
    engine.apply(notice, rules);
  }

  @Override
  public void advance(BitSet rules, long timeNs) {
    engine.advance(rules, timeNs);
  }
}
