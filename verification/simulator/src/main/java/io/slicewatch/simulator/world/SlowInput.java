package io.slicewatch.simulator.world;

import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Piece;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.ShardMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Makes one copy of a shard work for its input before it has it. The work is done in slices, so the
 * copy still answers, as a real one does between its turns. A repeat costs nothing.
 */
final class SlowInput {
  private static final long SLICE_NS = 100_000_000;

  private record Waiting(long bytes, Runnable handOver) {}

  private final FakeContext context;
  private final Host host;
  private final Costs costs;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Map<Integer, Long> endByLane = new HashMap<>();
  private long paidBytes;
  private long cpuNs;

  SlowInput(FakeContext context, Host host, Costs costs) {
    this.context = context;
    this.host = host;
    this.costs = costs;
  }

  /** Takes a message if it is input that must wait, and tells whether it did. */
  boolean holds(Message message, Runnable handOver) {
    List<Delivery> deliveries =
        switch (message) {
          case ShardMessage.Input input -> input.deliveries();
          case Piece piece -> List.of(piece.delivery());
          default -> List.of();
        };
    if (deliveries.isEmpty()) {
      return false;
    }
    long bytes = deliveries.stream().filter(this::isNew).mapToLong(Costs::dataBytes).sum();
    costs.countInput(context.self(), bytes);
    if (costs.inputNsPerByte() == 0 && waiting.isEmpty()) {
      return false;
    }
    waiting.add(new Waiting(bytes, handOver));
    if (waiting.size() == 1) {
      work();
    }
    return true;
  }

  private boolean isNew(Delivery delivery) {
    long endOffset = endByLane.getOrDefault(delivery.lane(), Long.MIN_VALUE);
    endByLane.put(delivery.lane(), Math.max(endOffset, delivery.toOffset()));
    return delivery.toOffset() > endOffset;
  }

  private void work() {
    long priceNs = costs.inputNsPerByte();
    long leftBytes = waiting.element().bytes - paidBytes;
    long bytes = priceNs == 0 ? leftBytes : Math.min(leftBytes, Math.ceilDiv(SLICE_NS, priceNs));
    host.schedule(
        bytes * priceNs,
        () -> {
          cpuNs += bytes * priceNs;
          paidBytes += bytes;
          if (context.ended()) {
            return;
          } else if (bytes == leftBytes) {
            paidBytes = 0;
            waiting.remove().handOver.run();
          }
          if (!waiting.isEmpty()) {
            work();
          }
        });
  }

  long cpuNs() {
    return cpuNs;
  }
}
