package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.Delivery;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An emitter whose acknowledgements go into the history. One thread emits, and another calls {@link
 * #watch}.
 */
final class RecordedSource {
  /** The emitter's clock may be corrected between two readings. */
  private static final long CLOCK_STEP_NS = 1_000_000;

  private record Timed(long number, long sentMs) {}

  final Emitter emitter;
  final String name;
  private final History history;
  private long buffered;
  private volatile @Nullable Timed timed;

  RecordedSource(String name, Emitter emitter, History history) {
    this.name = name;
    this.emitter = emitter;
    this.history = history;
  }

  void awaitRoom() throws InterruptedException {
    while (!emitter.hasRoom()) {
      Thread.sleep(5);
    }
  }

  /** Begins an event, once there is room for it. */
  Event event(EventType type) throws InterruptedException {
    awaitRoom();
    return emitter.event(type);
  }

  TimeSpan emit(Event event) {
    return emit(event, CausalTag.NONE);
  }

  /** Emits an event that must be buffered, after its cause. */
  TimeSpan emit(Event event, long tag) {
    return time(
        tag,
        () -> {
          if (!offer(event.after(tag))) {
            throw new IllegalStateException(name + " dropped an event although it had room");
          }
        });
  }

  /** Bounds the effective time of the event that {@code emission} emits after this tag. */
  TimeSpan time(long tag, Runnable emission) {
    long earliestNs = Math.max(emitter.clusterTimeNs() - CLOCK_STEP_NS, tag + 1);
    emission.run();
    return new TimeSpan(earliestNs, emitter.tag());
  }

  /** Emits an event, and returns false if the buffer was full. */
  boolean offer(Event event) {
    long sentMs = timed == null ? System.currentTimeMillis() : 0;
    EmitStatus status = event.emit();
    if (status == EmitStatus.BUFFERED) {
      buffered++;
      if (sentMs != 0) {
        timed = new Timed(buffered, sentMs);
      }
    } else if (status != EmitStatus.DROPPED) {
      throw new IllegalStateException(name + " called a good event " + status);
    }
    return status == EmitStatus.BUFFERED;
  }

  /** Looks whether the event that is being timed has been answered for. The next is then timed. */
  void watch() {
    Timed event = timed;
    if (event != null) {
      EmitterStats stats = emitter.stats();
      if (stats.accepted() + stats.refused() >= event.number()) {
        history.add(new Entry.Acknowledged(name, event.sentMs(), System.currentTimeMillis()));
        timed = null;
      }
    }
  }

  void close(Duration limit) {
    Delivery delivery = emitter.close(limit);
    EmitterStats stats = emitter.stats();
    history.add(
        new Entry.Closed(name, buffered, stats.accepted(), stats.refused(), delivery.name()));
  }
}
