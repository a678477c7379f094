package io.slicewatch.feeds.otlp;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Relays numbered senders side by side, and each one's requests in turn. Any thread may use it. */
final class NumberedSenders {
  private static final Logger LOG = LoggerFactory.getLogger(NumberedSenders.class);

  /** How many senders' records can be on their way to the cluster at once. */
  private static final int CALLERS = 128;

  /** The cluster is asked again where a sender stands that has been idle for this long. */
  private static final long REMEMBERED_NS = Duration.ofSeconds(30).toNanos();

  private static final long CONTESTED_NS = Duration.ofDays(1).toNanos();

  /** A sender, with the last work that it has been given. */
  private record Turn(NumberedSender sender, CompletableFuture<Receipt> work, long givenNs) {}

  private final NumberedSender.Shared shared;
  private final Nodes nodes;
  private final Map<String, Turn> turns = new ConcurrentHashMap<>();
  private final Executor callers =
      Executors.newFixedThreadPool(CALLERS, Thread.ofVirtual().factory());
  private volatile long settledUntilNs;

  NumberedSenders(
      OtlpSettings settings,
      Nodes nodes,
      LongSupplier clock,
      Function<List<OtlpRecord>, Receipt> unordered,
      Consumer<List<RelayBatch.Loss>> loses) {
    this.nodes = nodes;
    this.shared =
        new NumberedSender.Shared(
            settings, clock, unordered, loses, new RareWarning(LOG), new RareWarning(LOG));
  }

  /** Completes once the cluster has each of a sender's records, or a gap in its place. */
  CompletableFuture<Receipt> add(String name, List<OtlpRecord> records) {
    return turns.compute(
            name,
            (_, last) -> after(last != null ? last : first(name), sender -> sender.add(records)))
        .work;
  }

  /**
   * Has the idle senders give up on numbers that are late, and forgets those that have gone.
   *
   * @param settledUntilNs every request that arrived before this has been dealt with
   */
  void settle(long settledUntilNs) {
    this.settledUntilNs = settledUntilNs;
    turns
        .keySet()
        .forEach(name ->
            turns.computeIfPresent(
                name,
                (_, last) -> {
                  if (!last.work.isDone()) {
                    return last;
                  } else if (last.sender.awaitsNumbers()) {
                    return after(last, _ -> Receipt.COUNTED);
                  }
                  long keptNs = last.sender.isContested() ? CONTESTED_NS : REMEMBERED_NS;
                  return settledUntilNs - last.givenNs < keptNs ? last : null;
                }));
  }

  private Turn first(String name) {
    Relay relay = new Relay(nodes.forLog(Math.floorMod(name.hashCode(), CALLERS)));
    return new Turn(
        new NumberedSender(name, shared, relay),
        CompletableFuture.completedFuture(Receipt.COUNTED),
        0);
  }

  private Turn after(Turn last, Function<NumberedSender, Receipt> work) {
    return new Turn(
        last.sender,
        last.work.handleAsync(
            (_, _) -> {
              last.sender.giveUpOnLateNumbers(settledUntilNs);
              return work.apply(last.sender);
            },
            callers),
        shared.clock().getAsLong());
  }
}
