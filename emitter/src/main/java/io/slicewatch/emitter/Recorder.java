package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.RefusedTimes;
import io.slicewatch.emitter.sender.SourceClock;
import io.slicewatch.emitter.sender.Totals;
import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.wire.BigEndian;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceKind;
import io.slicewatch.wire.Tags;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The work of {@code emit}: decides whether an event is kept or is a drop, and writes it. */
final class Recorder {
  static final EventType NO_TYPE = EventType.named("null");

  private static final List<String> FULL = List.of("its buffer is full, so it is dropping events");
  private static final List<String> FUTURE =
      List.of("it dropped an event whose time or tag is over 1 s ahead of the cluster");

  private final LaneSession session;
  private final SourceClock clock;
  private final Ring ring;
  private final @Nullable RefusedTimes refusedTimes;
  private final boolean takesAnyType;
  private final int maxEventBytes;
  private final boolean ownTimes;
  private final @Nullable StrayEvents strays;
  private volatile TypeIndex types;
  private volatile BiFunction<Event, Boolean, EmitStatus> onceClosed =
      (event, lost) -> EmitStatus.CLOSED;

  Recorder(
      LaneSession session,
      List<EventType> types,
      int maxEventBytes,
      boolean ownTimes,
      @Nullable StrayEvents strays) {
    this.session = session;
    this.clock = session.clock();
    this.ring = session.ring();
    this.refusedTimes = session.refusedTimes();
    this.maxEventBytes = maxEventBytes;
    this.ownTimes = ownTimes;
    this.strays = strays;
    this.types = new TypeIndex(types);
    this.takesAnyType = session.spool().kind() == SourceKind.BRIDGE_OF_ANY_TYPE;
  }

  /** Names what takes the events that come after the ring is closed. */
  void onceClosed(BiFunction<Event, Boolean, EmitStatus> handler) {
    onceClosed = handler;
  }

  EmitStatus record(Event event, boolean lost) {
    EmitStatus status = write(event, lost);
    return status == EmitStatus.BUFFERED ? status : recordElsewhere(event, lost, status);
  }

  private EmitStatus recordElsewhere(Event event, boolean lost, EmitStatus first) {
    EmitStatus status = first == EmitStatus.CLOSED ? onceClosed.apply(event, lost) : first;
    boolean isStray = status == EmitStatus.CLOSED || status == EmitStatus.UNDECLARED;
    if (isStray && strays != null && !NO_TYPE.equals(event.values.type())) {
      if (ownTimes && event.ownNs != SourceClock.NONE && event.ownNs < clock.tag()) {
        // It would have had the effective time of the event before it.
        event.after(clock.tag() - 1);
      }
      strays.report(event);
    }
    return status;
  }

  /** Records another emitter's stray as a drop of this one's only type, unless it is closed. */
  boolean dropStray(Event event) {
    event.values.fail("its emitter", "did not declare it, or is closed");
    return write(event, false) != EmitStatus.CLOSED;
  }

  /** Completes once the cluster has answered for everything so far, strays included. */
  CompletableFuture<Totals> flush() {
    CompletableFuture<Totals> flushed = session.flush();
    if (strays == null) {
      return flushed;
    }
    CompletableFuture<Totals> all = strays.flush().thenCompose(answered -> flushed);
    CompletableFuture<?> unused = all.whenComplete((totals, failure) -> flushed.cancel(false));
    return all;
  }

  /** Returns how many events it could not take at all. */
  long strayCount() {
    return strays == null ? 0 : strays.count();
  }

  /** Closes the source. Until its strays are known, it keeps the rules waiting for them. */
  CompletableFuture<Totals> close() {
    ring.close();
    return strays == null ? session.close() : strays.close().thenCompose(closed -> session.close());
  }

  /** Declares a type that the source did not start with. Returns its index, or -1 if it cannot. */
  private synchronized int add(EventType type) {
    if (types.of(type) < 0 && types.size() < Protocol.MAX_EVENT_TYPES) {
      TypeIndex wider = types.with(type);
      if (session.spool().addType(type.schema())) {
        types = wider;
      }
    }
    return types.of(type);
  }

  private EmitStatus write(Event event, boolean lost) {
    int index = types.of(event.values.type());
    if (index < 0 && takesAnyType && !NO_TYPE.equals(event.values.type())) {
      index = add(event.values.type());
    }
    if (index < 0) {
      if (!session.hasComplaint()) {
        session.complain(List.of("it did not declare", event.values.type()));
      }
      if (NO_TYPE.equals(event.values.type())) {
        // It may have been meant as any of the source's types.
        dropUntimed(event, index, clock.moment(), DropReason.MALFORMED);
      }
      return EmitStatus.UNDECLARED;
    }
    if (refusedTimes != null) {
      refusedTimes.write();
    }
    FieldValues values = event.values;
    long moment = clock.moment();
    if (ownTimes == (event.ownNs == SourceClock.NONE)) {
      values.fail("at()", ownTimes ? "is needed with ownTimes()" : "needs ownTimes()");
      // Only the first reason tells the lane that a drop's own time is made up.
      return dropUntimed(event, index, moment, ownTimes ? DropReason.FUTURE : DropReason.MALFORMED);
    }
    long stamp = clock.stamp(moment, event.ownNs, event.tag);
    if (stamp == SourceClock.FUTURE) {
      if (refusedTimes != null) {
        refusedTimes.add(Math.max(event.ownNs, event.tag));
      }
      return dropUntimed(event, index, moment, DropReason.FUTURE);
    }
    long origin = clock.origin(stamp, moment, event.ownNs, event.tag);
    if (lost || !ring.hasRoom()) {
      return drop(event, index, stamp, origin, DropReason.OVERFLOW);
    } else if (!values.gatherAll(maxEventBytes)) {
      return drop(event, index, stamp, origin, DropReason.MALFORMED);
    }
    int kind = Records.EVENT;
    int from = values.from();
    if ((event.traceHigh | event.traceLow) != 0) {
      kind = Records.TRACED;
      from -= Protocol.TRACE_ID_BYTES;
      BigEndian.putLong(values.bytes(), from, event.traceHigh);
      BigEndian.putLong(values.bytes(), from + Long.BYTES, event.traceLow);
    }
    int shape = Records.shape(kind, index);
    if (event.cause.giver != Tags.NOBODY) {
      shape |= Records.HAS_GIVER;
      from = putGiver(event, from);
    }
    return switch (ring.append(
        shape, stamp, origin, event.cause.timeNs, values.bytes(), from, values.to())) {
      case STORED -> EmitStatus.BUFFERED;
      case BLIND -> EmitStatus.DROPPED;
      case CLOSED -> EmitStatus.CLOSED;
    };
  }

  /** Puts the giver of an event's tag before its body, and returns where that then starts. */
  private static int putGiver(Event event, int bodyAt) {
    BigEndian.putLong(event.values.bytes(), bodyAt - Long.BYTES, event.cause.giver);
    return bodyAt - Long.BYTES;
  }

  /** Drops an event whose own time or tag cannot be used. */
  private EmitStatus dropUntimed(Event event, int index, long moment, DropReason reason) {
    long stamp = clock.stampOfDrop(moment, event.ownNs);
    event.forgetTag();
    long origin = clock.origin(stamp, moment, SourceClock.NONE, SourceClock.NONE);
    return drop(event, index, stamp, origin, reason);
  }

  private EmitStatus drop(Event event, int index, long stamp, long origin, DropReason reason) {
    FieldValues values = event.values;
    boolean keyed = index >= 0 && values.gatherKeys(maxEventBytes);
    int shape = Records.shape(keyed ? Records.LOST : Records.KEYLESS, index, reason);
    int from = keyed ? values.from() : values.to();
    if (keyed && event.cause.giver != Tags.NOBODY) {
      shape |= Records.HAS_GIVER;
      from = putGiver(event, from);
    }
    Ring.Outcome outcome =
        ring.hasRoom()
            ? ring.append(
                shape, stamp, origin, event.cause.timeNs, values.bytes(), from, values.to())
            : ring.appendOverflow(
                shape, stamp, origin, event.cause.timeNs, values.bytes(), from, values.to());
    if (outcome == Ring.Outcome.CLOSED) {
      return EmitStatus.CLOSED;
    } else if (reason == DropReason.OVERFLOW) {
      if (!ring.hasRoom() && !session.hasComplaint()) {
        session.complain(FULL);
      }
      return EmitStatus.DROPPED;
    } else if (reason == DropReason.FUTURE && !(ownTimes && event.ownNs == SourceClock.NONE)) {
      session.complain(FUTURE);
      return EmitStatus.FUTURE;
    }
    if (!session.hasComplaint()) {
      session.complain(
          List.of(
              "it dropped",
              event.values.type(),
              "because",
              values.problemField(),
              values.problem()));
    }
    return EmitStatus.MALFORMED;
  }
}
