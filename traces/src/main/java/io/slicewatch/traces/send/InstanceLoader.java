package io.slicewatch.traces.send;

import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds a rule at one instant, and gives it the instances that were open then. It is a bridge whose
 * events all have that time, so the rule takes them before anything that has happened since.
 */
public final class InstanceLoader implements AutoCloseable {
  /** The most that a bridge may state. A snapshot of a database is taken at about that instant. */
  private static final Duration ERROR = Duration.ofMillis(900);

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final long PROMISE_EVERY_MS = 200;

  /**
   * A bridge that gets no further is a gap. With a nanosecond for each promise, this lasts days.
   */
  private static final long ROOM_FOR_PROMISES_NS = 1_000_000;

  private final InstanceFile file;
  private final Emitter emitter;
  private final ScheduledExecutorService promises = Executors.newSingleThreadScheduledExecutor();
  private long asOfNs;

  public InstanceLoader(InstanceFile file, EmitterBuilder builder) {
    this.file = file;
    this.emitter =
        builder
            .declare(file.types())
            .ownTimes(ERROR)
            .maxEventBytes(Protocol.MAX_EVENT_BYTES)
            .start();
  }

  /** Has the rule wait at an instant, and gives that once it has come. */
  public long hold() throws IOException, InterruptedException {
    long earliestNs = await(emitter.connected(), PATIENCE);
    long fromNs = Math.max(earliestNs, emitter.clusterTimeNs()) + ERROR.toNanos();
    asOfNs = Math.ceilDiv(fromNs + ROOM_FOR_PROMISES_NS, 1_000_000) * 1_000_000;
    AtomicLong promiseNs = new AtomicLong(asOfNs - ROOM_FOR_PROMISES_NS);
    var _ =
        promises.scheduleWithFixedDelay(
            () ->
                emitter.promise(
                    Math.min(
                        emitter.clusterTimeNs(),
                        Math.min(promiseNs.getAndIncrement(), asOfNs - 1))),
            0,
            PROMISE_EVERY_MS,
            TimeUnit.MILLISECONDS);
    TimeUnit.NANOSECONDS.sleep(asOfNs - emitter.clusterTimeNs());
    return asOfNs;
  }

  /** Returns once the cluster has accepted every instance, and the rule goes on. */
  public void send() throws IOException, InterruptedException {
    List<EventType> types = file.types();
    for (InstanceFile.Row row : file.rows()) {
      while (!emitter.awaitRoom(PATIENCE)) {
        System.err.println("waiting for the cluster: " + emitter.stats().problem());
      }
      byte[] values = row.values();
      EmitStatus status =
          emitter.event(types.get(row.type())).at(asOfNs).values(values, 0, values.length).emit();
      if (status != EmitStatus.BUFFERED) {
        throw new IOException("line " + row.line() + " could not be sent: " + status);
      }
    }
    await(emitter.closeAsync(), Duration.ofDays(1));
    long refused = file.size() - emitter.stats().accepted();
    if (refused > 0) {
      throw new IOException("the cluster refused " + refused + " instances, and recorded a gap");
    }
  }

  private <T> T await(CompletableFuture<T> future, Duration limit)
      throws IOException, InterruptedException {
    try {
      return future.get(limit.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(
          "the cluster does not take the instances: " + emitter.stats().problem(), e);
    }
  }

  /** Lets the rule go on. */
  @Override
  public void close() {
    promises.shutdownNow();
    emitter.close();
  }
}
