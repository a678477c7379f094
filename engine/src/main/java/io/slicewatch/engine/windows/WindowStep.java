package io.slicewatch.engine.windows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.StepFields;
import io.slicewatch.engine.Times;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Tags;
import java.util.function.BiPredicate;

/**
 * One event of one binding, through one route, and where it lies in each of the binding's windows.
 */
public final class WindowStep implements StepFields {
  final BindingWindows owner;
  final Route route;

  /** Its index in the block that it was fetched from. */
  final int event;

  final long timeNs;
  final long earliestNs;
  final long latestNs;

  /** Whether it was lost or late. */
  final boolean isDropped;

  /**
   * A late one. Earlier steps ignore it, since whether they see it depends on where a stretch ends.
   */
  final boolean isOutOfPlace;

  /** Its place among its owner's steps. */
  int place;

  /** By window, how many entries there are up to and including its own. */
  final long[] ends;

  /**
   * The windows in which it has an entry, and those that it may have entered without one, as bits.
   */
  int entered;

  int mayHaveEntered;

  /** The event's fields and the windows' values, as {@link Route#stepType} has them. */
  byte[] fields = {};

  private final int source;
  private final long sequence;
  private final long incarnation;
  private final long nameInTags;
  private final long tagNs;
  private final long tagGiver;

  WindowStep(BindingWindows owner, Route route, Sources sources, EventBlock block, int event) {
    this.owner = owner;
    this.route = route;
    this.event = event;
    this.timeNs = block.timeNs(event);
    long movedNs = timeNs - block.originalTimeNs(event);
    this.earliestNs = block.earliestNs(event) - movedNs;
    this.latestNs = block.latestNs(event) - movedNs;
    this.isDropped = block.flags(event) != 0;
    this.isOutOfPlace = block.isOutOfPlace(event);

    this.ends = new long[owner.logs.length];
    this.source = block.source(event);
    this.sequence = block.sequence(event);
    this.incarnation = sources.incarnation(source);
    this.nameInTags = sources.nameInTags(source);
    this.tagNs = block.tagNs(event);
    this.tagGiver = block.tagGiver(event);
  }

  @Override
  public byte[] fields() {
    return fields;
  }

  boolean isOf(Route other, EventBlock block, int event) {
    return timeNs == block.timeNs(event)
        && sequence == block.sequence(event)
        && source == block.source(event)
        && route.trigger() == other.trigger();
  }

  /** Whether some of the entries of a sum or a count add up to a total that passes a test. */
  public boolean hasExtreme(BiPredicate<Long, FieldType> test) {
    for (int window = 0; window < ends.length; window++) {
      WindowLog log = owner.logs[window];
      if (log.window.kind().mayBeAbsent()) {
        continue;
      }
      WindowRange range = new WindowRange(log);
      range.add(
          log.firstFrom(Times.plus(timeNs, -log.window.durationNs()), log.lastStart()),
          ends[window],
          false);
      FieldType type = log.window.type();
      if (test.test(range.value().low(), type) || test.test(range.value().high(), type)) {
        return true;
      }
    }
    return false;
  }

  /** Names its event in every engine. It is never 0. */
  long eventId() {
    return Positions.eventHash(Positions.eventHash(incarnation, sequence) ^ nameInTags, timeNs) | 1;
  }

  long errorNs() {
    return Math.max(timeNs - earliestNs, latestNs - timeNs);
  }

  /** Whether it is of this incarnation of a source, which keeps its events in order. */
  boolean sharesOrderWith(long other) {
    return incarnation == other && Sources.isOrdered(other);
  }

  boolean hasEntered(int window) {
    return (entered >>> window & 1) != 0;
  }

  /**
   * Whether bounds, a source or a tag show that this came before one that is later in the trace.
   */
  boolean precedes(WindowStep later) {
    return latestNs <= later.earliestNs
        || later.sharesOrderWith(incarnation)
        || (source == later.source && sequence == later.sequence)
        || Tags.proves(later.tagNs, later.tagGiver, timeNs, incarnation, nameInTags);
  }
}
