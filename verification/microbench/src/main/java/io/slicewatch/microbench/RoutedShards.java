package io.slicewatch.microbench;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;

/**
 * Engines that get their events as a node's shards do: routed by key, through inboxes, with the
 * error bounds of real clocks, and up to a frontier that moves ten times a second.
 */
final class RoutedShards {
  private static final int SHARDS = 4;
  private static final long ERROR_NS = 10_000_000;
  private static final long TICK_NS = 100_000_000;

  final List<Engine> engines = new ArrayList<>();
  private final List<Inbox> inboxes = new ArrayList<>();
  private final Router router;
  private long ticks;
  private long frontierNs = Long.MIN_VALUE;
  private boolean hasNewFrontier;

  RoutedShards(Program program, Sources sources, SourceNames names, VerdictSink sink) {
    List<PositionRange> ranges = new ArrayList<>();
    long width = Long.divideUnsigned(-1, SHARDS) + 1;
    for (int shard = 0; shard < SHARDS; shard++) {
      ranges.add(new PositionRange(shard * width, (shard + 1) * width - 1));
      engines.add(Engine.create(program, ranges.getLast(), sources, sink));
      inboxes.add(new Inbox(program, sources, null));
    }
    router = new Router(program, ranges, names);
  }

  /** Does a lane's part of the work, for events that lie one after another up to an offset. */
  void route(EventBlock block, int endOffset) {
    int last = block.size() - 1;
    for (int event = 0; event <= last; event++) {
      int offset = block.offset(event);
      router.setTiming(ERROR_NS, ERROR_NS, block.tagNs(event));
      router.route(
          block.type(event),
          0,
          block.timeNs(event),
          0,
          block.source(event),
          block.sequence(event),
          block.bytes(event),
          offset,
          (event == last ? endOffset : block.offset(event + 1)) - offset,
          -1);
    }
    if (block.timeNs(last) - ERROR_NS > frontierNs + TICK_NS) {
      endTick(block.timeNs(last) - ERROR_NS);
    }
  }

  private void endTick(long newFrontierNs) {
    for (int shard = 0; shard < SHARDS; shard++) {
      byte[] batch = router.take(shard);
      if (batch != null) {
        inboxes.get(shard).add(0, ticks, batch);
      }
    }
    router.clear();
    ticks++;
    frontierNs = newFrontierNs;
    hasNewFrontier = true;
  }

  /** Does the shards' part: ordering, races and steps. */
  void advance() {
    for (int shard = 0; hasNewFrontier && shard < SHARDS; shard++) {
      Engine engine = engines.get(shard);
      Inbox inbox = inboxes.get(shard);
      while (inbox.advance(new EngineSink(engine), _ -> frontierNs)) {}
      inbox.release(engine::cutNs, Long.MAX_VALUE);
    }
    hasNewFrontier = false;
  }
}
