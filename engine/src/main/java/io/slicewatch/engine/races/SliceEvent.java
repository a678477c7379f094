package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Tag;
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
    Tag tag,
    long incarnation,
    long nameInTags,
    boolean isLost,
    int levels,
    byte[] bytes,
    int offset,
    int place,
    StoredErrors met,
    boolean isSpread,
    Links.Causes causes) {

  static final int STORED = -1;

  // Stored flags. Formats 1 and 2 have only the first.
  private static final int LOST = 1;
  private static final int HAS_GIVERS = 2;

  static SliceEvent of(Route route, Sources sources, EventBlock block, int event) {
    return new SliceEvent(
        route,
        block.timeNs(event),
        new Span(block.earliestNs(event), block.latestNs(event)),
        new Tag(block.tagNs(event), block.tagGiver(event)),
        sources.incarnation(block.source(event)),
        sources.nameInTags(block.source(event)),
        block.flags(event) != 0,
        route.rule().levels().length,
        block.stepBytes(event, route),
        block.stepOffset(event, route),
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

  /** When a timer that this event starts counts from, as far as a row can tell. */
  Span timerStart() {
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
        || sharesOrderWith(later)
        || Tags.proves(later.tag.timeNs(), later.tag.giver(), timeNs, incarnation, nameInTags);
  }

  /** Whether a source or a tag shows that, for two events of a block. */
  static boolean isProved(Sources sources, EventBlock block, int earlier, int later) {
    long incarnation = sources.incarnation(block.source(earlier));
    long name = sources.nameInTags(block.source(earlier));
    return (incarnation == sources.incarnation(block.source(later))
            && Sources.isOrdered(incarnation))
        || Tags.proves(
            block.tagNs(later), block.tagGiver(later), block.timeNs(earlier), incarnation, name);
  }

  /** This event, for a child that has had it already but whose parents have not. */
  SliceEvent forLevels(int count) {
    return with(Math.min(levels, count), met, causes);
  }

  /** This event, meeting stored times with errors. See {@link StoredTimes}. */
  SliceEvent meeting(StoredErrors errors) {
    return with(levels, errors, causes);
  }

  SliceEvent after(Links.Causes known) {
    return with(levels, met, known);
  }

  private SliceEvent with(int newLevels, StoredErrors newMet, Links.Causes newCauses) {
    return new SliceEvent(
        route,
        timeNs,
        span,
        tag,
        incarnation,
        nameInTags,
        isLost,
        newLevels,
        bytes,
        offset,
        place,
        newMet,
        isSpread,
        newCauses);
  }

  void write(ByteWriter out) {
    int[] offsets = new int[route.stepType().fieldTypes().length];
    int end = route.stepType().locateFields(bytes, offset, isLost, offsets);
    out.writeVarint(route.rule().routes().indexOf(route));
    out.writeLong(timeNs);
    out.writeVarint(timeNs - span.firstNs());
    out.writeVarint(span.lastNs() - timeNs);
    out.writeVarint(tag.timeNs());
    out.writeLong(incarnation);
    out.writeByte(HAS_GIVERS | (isLost ? LOST : 0));
    out.writeLong(tag.giver());
    out.writeLong(nameInTags);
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
    long tagNs = in.readVarint();
    long incarnation = in.readLong();
    int flags = in.readByte();
    boolean hasGivers = (flags & HAS_GIVERS) != 0;
    return new SliceEvent(
        route,
        timeNs,
        span,
        new Tag(tagNs, hasGivers ? in.readLong() : Tags.NOBODY),
        incarnation,
        hasGivers ? in.readLong() : Tags.NOBODY,
        (flags & LOST) != 0,
        in.readCount(),
        in.readBytes(),
        0,
        STORED,
        errors.apply(in),
        false,
        Links.Causes.NONE);
  }
}
