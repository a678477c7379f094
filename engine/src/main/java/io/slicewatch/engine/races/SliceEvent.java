package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Tags;
import java.util.Arrays;
import java.util.function.Function;

/**
 * An event as one rule sees it.
 *
 * @param span when it truly happened
 * @param met the badly timed stored times that it may meet
 * @param isLost whether it was dropped, so that {@code bytes} has only its keys
 * @param place its index in the block that it came in, or {@link #STORED} if it was kept from
 *     before
 * @param levels how many of a binding's levels have yet to take it, counted from the first
 * @param isSpread whether it is a reader that only one of its binding's shards is sure to get
 */
record SliceEvent(
    Route route,
    long timeNs,
    Span span,
    long tagNs,
    long incarnation,
    boolean isLost,
    int levels,
    byte[] bytes,
    int offset,
    int place,
    StoredErrors met,
    boolean isSpread,
    Links.Causes causes) {

  static final int STORED = -1;

  static SliceEvent of(Route route, Sources sources, EventBlock block, int event) {
    return new SliceEvent(
        route,
        block.timeNs(event),
        new Span(block.earliestNs(event), block.latestNs(event)),
        block.tagNs(event),
        sources.incarnation(block.source(event)),
        block.flags(event) != 0,
        route.rule().levels().length,
        block.bytes(event),
        block.offset(event),
        event,
        StoredErrors.NONE,
        route.isReader() && !block.hasOwnTag(event),
        Links.Causes.NONE);
  }

  int trigger() {
    return route.trigger();
  }

  /** How far a deadline that this event starts may be off, as a row would remember it. */
  int errorNs() {
    long widestNs = Math.max(timeNs - span.firstNs(), span.lastNs() - timeNs);
    return ErrorGrade.errorNs(ErrorGrade.of((int) widestNs));
  }

  /** When a timer that this event starts at a level counts from. */
  Span timerStart(int level) {
    return Span.around(timeNs, Math.max(errorNs(), met.inTimerNs(level)));
  }

  /** When a timer that this event starts counts from, as far as a row can tell. */
  Span timerStartInRow() {
    return Span.around(timeNs, errorNs());
  }

  /** Whether both are of one source, which keeps its events in order. */
  boolean sharesOrderWith(SliceEvent other) {
    return incarnation == other.incarnation && Sources.isOrdered(incarnation);
  }

  /** Whether this is known to have come before an event that is later in the trace. */
  boolean precedes(SliceEvent later) {
    return plainlyPrecedes(later) || later.causes.follow(this);
  }

  /** Whether the two alone show that. */
  boolean plainlyPrecedes(SliceEvent later) {
    return span.lastNs() <= later.span.firstNs()
        || isProved(
            timeNs,
            hasSharedTime(timeNs, tagNs, span.firstNs()),
            incarnation,
            later.tagNs,
            later.incarnation);
  }

  /**
   * Whether an event came before one that is later in the trace, whatever the clocks say. A tag
   * that is merely later proves nothing, since it may come from a third source with a fast clock.
   */
  static boolean isProved(
      long timeNs,
      boolean hasSharedTime,
      long incarnation,
      long laterTagNs,
      long laterIncarnation) {
    return (incarnation == laterIncarnation && Sources.isOrdered(incarnation))
        || (laterTagNs == timeNs && !hasSharedTime)
        || (laterTagNs >= timeNs && Tags.isSignedBy(laterTagNs, incarnation));
  }

  /**
   * Whether an inexact event has the time that its tag gives every event that it lifts. A tag with
   * that time may come from any of them.
   */
  static boolean hasSharedTime(long timeNs, long tagNs, long earliestNs) {
    return timeNs == tagNs + 1 && earliestNs < timeNs;
  }

  /** This event, for a child that has had it already but whose parents have not. */
  SliceEvent forLevels(int count) {
    int fewer = Math.min(levels, count);
    return new SliceEvent(
        route,
        timeNs,
        span,
        tagNs,
        incarnation,
        isLost,
        fewer,
        bytes,
        offset,
        place,
        met,
        isSpread,
        causes);
  }

  /** This event, meeting stored times with errors. See {@link StoredTimes}. */
  SliceEvent meeting(StoredErrors errors) {
    return new SliceEvent(
        route,
        timeNs,
        span,
        tagNs,
        incarnation,
        isLost,
        levels,
        bytes,
        offset,
        place,
        errors,
        isSpread,
        causes);
  }

  SliceEvent after(Links.Causes known) {
    return new SliceEvent(
        route,
        timeNs,
        span,
        tagNs,
        incarnation,
        isLost,
        levels,
        bytes,
        offset,
        place,
        met,
        isSpread,
        known);
  }

  void write(ByteWriter out) {
    int[] offsets = new int[route.type().fieldTypes().length];
    int end = route.type().locateFields(bytes, offset, isLost, offsets);
    out.writeVarint(route.rule().routes().indexOf(route));
    out.writeLong(timeNs);
    out.writeVarint(timeNs - span.firstNs());
    out.writeVarint(span.lastNs() - timeNs);
    out.writeVarint(tagNs);
    out.writeLong(incarnation);
    out.writeByte(isLost ? 1 : 0);
    out.writeVarint(levels);
    out.writeBytes(Arrays.copyOfRange(bytes, offset, end));
    met.write(out);
  }

  static SliceEvent read(ByteReader in, RuleVersion rule) {
    return read(in, rule, StoredErrors::read);
  }

  static SliceEvent read(
      ByteReader in, RuleVersion rule, Function<ByteReader, StoredErrors> errors) {
    Route route = rule.routes().get(in.readCount());
    long timeNs = in.readLong();
    Span span = new Span(timeNs - in.readVarint(), timeNs + in.readVarint());
    return new SliceEvent(
        route,
        timeNs,
        span,
        in.readVarint(),
        in.readLong(),
        in.readByte() != 0,
        in.readCount(),
        in.readBytes(),
        0,
        STORED,
        errors.apply(in),
        false,
        Links.Causes.NONE);
  }
}
