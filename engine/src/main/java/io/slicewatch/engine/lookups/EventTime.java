package io.slicewatch.engine.lookups;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.wire.Tags;

/**
 * When an event happened, and what can prove its order among others.
 *
 * @param incarnation its source's
 * @param nameInTags see {@link Sources#nameInTags}
 */
record EventTime(
    long stampNs,
    long earliestNs,
    long latestNs,
    long incarnation,
    long nameInTags,
    long tagNs,
    long tagGiver) {
  private static final long NO_SOURCE = Sources.unordered(0);

  /** A late event's place says nothing, so only its bounds can order it. */
  static EventTime of(EventBlock block, int event, boolean isLate, Sources sources) {
    long movedNs = block.timeNs(event) - block.originalTimeNs(event);
    return new EventTime(
        block.originalTimeNs(event),
        block.earliestNs(event) - movedNs,
        block.latestNs(event) - movedNs,
        isLate ? NO_SOURCE : sources.incarnation(block.source(event)),
        sources.nameInTags(block.source(event)),
        block.tagNs(event),
        isLate ? Tags.NOBODY : block.tagGiver(event));
  }

  /**
   * Whether bounds, a source or a tag show that this came before one that is later in the trace.
   */
  boolean precedes(EventTime later) {
    return latestNs <= later.earliestNs
        || (incarnation == later.incarnation && Sources.isOrdered(incarnation))
        || Tags.proves(later.tagNs, later.tagGiver, stampNs, incarnation, nameInTags);
  }

  /** Widens the bounds, so that not even an event of the same instant is ordered with this one. */
  EventTime withTies() {
    return new EventTime(
        stampNs, earliestNs - 1, latestNs + 1, incarnation, nameInTags, tagNs, tagGiver);
  }

  /** Stands for this and a later one, in either order. It precedes only what both do. */
  EventTime orLater(EventTime later, long fromNs) {
    return new EventTime(
        later.stampNs,
        fromNs,
        Math.max(latestNs, later.latestNs),
        incarnation == later.incarnation && Sources.isOrdered(incarnation)
            ? incarnation
            : NO_SOURCE,
        Tags.NOBODY,
        Tags.NONE,
        Tags.NOBODY);
  }

  void write(ByteWriter out) {
    out.writeLong(stampNs);
    out.writeVarint(stampNs - earliestNs);
    out.writeVarint(latestNs - stampNs);
    out.writeLong(incarnation);
    out.writeLong(nameInTags);
    out.writeVarint(tagGiver - Tags.NOBODY);
    if (tagGiver != Tags.NOBODY) {
      out.writeSigned(stampNs - tagNs);
    }
  }

  static EventTime read(ByteReader in) {
    long stampNs = in.readLong();
    long earliestNs = stampNs - in.readVarint();
    long latestNs = stampNs + in.readVarint();
    long incarnation = in.readLong();
    long nameInTags = in.readLong();
    long tagGiver = in.readVarint() + Tags.NOBODY;
    long tagNs = tagGiver == Tags.NOBODY ? Tags.NONE : stampNs - in.readSigned();
    return new EventTime(stampNs, earliestNs, latestNs, incarnation, nameInTags, tagNs, tagGiver);
  }
}
