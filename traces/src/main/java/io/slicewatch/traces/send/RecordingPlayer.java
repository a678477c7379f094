package io.slicewatch.traces.send;

import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import io.slicewatch.wire.BigEndian;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Plays a recording in real time, through one emitter for each source.
 *
 * <p>One thread emits everything, in the trace's order. So whenever it is about to emit an event,
 * every source can promise the instant before, and the cluster's frontier follows the playback
 * however far behind the clock a burst or an outage has put it. A full buffer is waited for.
 */
public final class RecordingPlayer {
  private static final long PROMISE_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long REPORT_EVERY_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int EVENTS_BETWEEN_TICKS = 1024;

  /** Past this many sources they share connections, to stay under a limit on open files. */
  private static final int MAX_OWN_CONNECTIONS = 256;

  /**
   * How a playback ended.
   *
   * @param unaccepted events that are not {@code lost} lines, and that the cluster did not accept
   */
  public record Result(long accepted, long unaccepted, long shiftNs) {}

  /** The cluster does not take the emitters' credentials, which no waiting will change. */
  public static final class NotAllowed extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotAllowed(String message) {
      super(message);
    }
  }

  private final Recording recording;
  private final Consumer<String> notes;
  private final List<Emitter> emitters = new ArrayList<>();
  private Emitter[] bySource = {};
  private long shiftNs;
  private long nowNs = Long.MIN_VALUE;
  private long emitted;
  private long promisedAtNs = System.nanoTime();
  private long reportedAtNs = System.nanoTime();

  /** Makes a player that tells {@code notes} of its progress and troubles every few seconds. */
  public RecordingPlayer(Recording recording, Consumer<String> notes) {
    this.recording = recording;
    this.notes = notes;
  }

  /**
   * Connects every source, plays, and closes them. It waits through any fault of the cluster.
   *
   * @param builders describes the emitter for a source's name: its cluster and credentials
   * @param givenShiftNs what to add to every time, or empty to make the earliest time now
   */
  public Result play(Function<String, EmitterBuilder> builders, OptionalLong givenShiftNs) {
    Map<Integer, List<EventType>> typesBySource = recording.typesBySource();
    if (typesBySource.isEmpty()) {
      return new Result(0, 0, givenShiftNs.orElse(0));
    }
    recording.prepare();
    bySource = new Emitter[recording.summary().sources()];
    typesBySource.forEach((source, types) -> {
      EmitterBuilder builder = builders.apply(recording.sources.name(source));
      builder.declare(types).recordedTimes().maxEventBytes(Math.max(64, recording.maxEventBytes()));
      if (typesBySource.size() > MAX_OWN_CONNECTIONS) {
        builder.sharedConnection();
      }
      bySource[source] = builder.start();
      emitters.add(bySource[source]);
    });
    long earliestNs = Long.MIN_VALUE;
    for (Emitter emitter : emitters) {
      earliestNs = Math.max(earliestNs, await(emitter.connected(), emitter) + 1);
    }
    long startNs = Math.max(earliestNs, emitters.getFirst().clusterTimeNs());
    shiftNs = givenShiftNs.orElse(startNs - recording.summary().firstNs());
    recording.play(this::emit);
    return close();
  }

  private void emit(
      int source,
      EventType type,
      long traceNs,
      boolean lost,
      byte[] bytes,
      int offset,
      int length,
      int traceOffset) {
    long timeNs = traceNs + shiftNs;
    Emitter emitter = bySource[source];
    if (timeNs > nowNs || emitted % EVENTS_BETWEEN_TICKS == 0) {
      tick(timeNs);
      while (timeNs > nowNs) {
        LockSupport.parkNanos(Math.min(timeNs - nowNs, PROMISE_EVERY_NS));
        tick(timeNs);
      }
    }
    while (!emitter.hasRoom()) {
      LockSupport.parkNanos(POLL_NS);
      tick(timeNs);
    }
    Event event = emitter.event(type).at(timeNs);
    if (lost) {
      event.keys(bytes, offset, length).emitAsLost();
      return;
    }
    if (traceOffset >= 0) {
      event.trace(
          BigEndian.getLong(bytes, traceOffset),
          BigEndian.getLong(bytes, traceOffset + Long.BYTES));
    }
    EmitStatus status = event.values(bytes, offset, length).emit();
    if (status != EmitStatus.BUFFERED) {
      throw failure("an emitter did not take an event (" + status + ")", emitter);
    }
    emitted++;
  }

  /** Reads the clock, and makes promises and reports if they are due. */
  private void tick(long nextEventNs) {
    nowNs = emitters.getFirst().clusterTimeNs();
    long monotonicNs = System.nanoTime();
    if (monotonicNs - promisedAtNs >= PROMISE_EVERY_NS) {
      promisedAtNs = monotonicNs;
      for (Emitter emitter : emitters) {
        emitter.promise(Math.min(nowNs, nextEventNs - 1));
      }
    }
    report(monotonicNs);
  }

  private void report(long monotonicNs) {
    if (monotonicNs - reportedAtNs < REPORT_EVERY_NS) {
      return;
    }
    reportedAtNs = monotonicNs;
    long accepted = 0;
    String problem = "";
    for (Emitter emitter : emitters) {
      EmitterStats stats = emitter.stats();
      accepted += stats.accepted();
      if (stats.problem().endsWith(" credentials")) {
        throw new NotAllowed(stats.problem());
      }
      problem = stats.problem().isEmpty() ? problem : "; waiting: " + stats.problem();
    }
    long lines = recording.summary().events() - recording.summary().lost();
    notes.accept(
        "sent %,d of %,d events, %,d accepted%s".formatted(emitted, lines, accepted, problem));
  }

  private Result close() {
    List<CompletableFuture<?>> closing = new ArrayList<>();
    emitters.forEach(emitter -> closing.add(emitter.closeAsync()));
    long accepted = 0;
    for (int i = 0; i < emitters.size(); i++) {
      await(closing.get(i), emitters.get(i));
      accepted += emitters.get(i).stats().accepted();
    }
    return new Result(accepted, emitted - accepted, shiftNs);
  }

  private <T> T await(CompletableFuture<T> future, Emitter emitter) {
    while (!future.isDone()) {
      LockSupport.parkNanos(POLL_NS);
      report(System.nanoTime());
    }
    if (future.isCompletedExceptionally()) {
      throw failure("the cluster refuses a source", emitter);
    }
    return future.join();
  }

  private static UncheckedIOException failure(String what, Emitter emitter) {
    return new UncheckedIOException(new IOException(what + ": " + emitter.stats().problem()));
  }
}
