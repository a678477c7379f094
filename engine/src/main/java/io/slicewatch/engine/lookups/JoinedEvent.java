package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.Route;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One event on its way through a rule's look-ups. */
final class JoinedEvent {
  final JoinLayout layout;
  final Route input;

  /** Its index in the block that it came in. */
  final int index;

  /** Its place in the trace, which for a late event is after its time. */
  final long placeNs;

  final EventTime time;
  final int source;
  final long sequence;

  /** Whether it was lost or refused. */
  final boolean isDropped;

  /** Whether it was refused when some of the time at which it may have happened had been judged. */
  final boolean isLate;

  final int ownBytes;

  /** Its {@link Cells}, as the accepted events in the trace's order give them. */
  final byte[][] cells;

  /** The other lists of cells that it may truly have had. */
  List<byte[][]> others = List.of();

  /** No event before this time, of those that a gap may hide, can bear on its cells. */
  long sinceNs = Long.MAX_VALUE;

  /** Whether a dropped event may be among its possible matches, or among theirs. */
  boolean mayRestOnDrop;

  /** The size of the largest of its own numbers that the rule uses. */
  double largest;

  /** If it is late, see {@link LateSlices}. */
  Collection<Binding> lateSlices = LateSlices.ALL;

  /** Its encoding as the joined type, if the rule's steps get it. */
  byte @Nullable [] fields;

  JoinedEvent(
      JoinLayout layout,
      Route input,
      EventBlock block,
      int event,
      Sources sources,
      byte[][] cells,
      int ownBytes) {
    this.layout = layout;
    this.input = input;
    this.index = event;
    this.placeNs = block.timeNs(event);
    this.source = block.source(event);
    this.sequence = block.sequence(event);
    this.isDropped = block.flags(event) != 0;
    this.isLate = block.flags(event) == EventBlock.LATE || block.isOutOfPlace(event);
    this.time = EventTime.of(block, event, isLate, sources);
    this.cells = cells;
    this.ownBytes = ownBytes;
  }

  boolean isOf(EventBlock block, int event) {
    return placeNs == block.timeNs(event)
        && sequence == block.sequence(event)
        && source == block.source(event);
  }

  /** Whether the rule's steps use a field that it looks up. */
  boolean needsMatch() {
    return layout.lookedUp.length > 0;
  }

  /** Whether the rule's steps may get it, if it has these cells. */
  boolean mayBeSeenWith(byte[][] possible) {
    return !Cells.anyIs(Cells.MISSING, possible, layout.lookedUp);
  }

  /** Whether a race or a drop may have changed what the rule's steps make of it. */
  boolean isUnsure() {
    for (int i = 0; i < others.size(); i++) {
      byte[][] other = others.get(i);
      if (mayBeSeenWith(cells)
          ? !Cells.areEqual(Cells.pick(cells, layout.lookedUp), Cells.pick(other, layout.lookedUp))
          : mayBeSeenWith(other)) {
        return true;
      }
    }
    return false;
  }

  /** The size of the largest number that the rule uses of it, or of any of its possible matches. */
  double largestWithMatches() {
    return others.stream().mapToDouble(layout::largestLookedUp).reduce(largest, Math::max);
  }

  /** What is left of its bindings that it can change, if all that it looks up is unknown. */
  List<Binding> ownBindings() {
    byte[][] own = cells.clone();
    Cells.put(Cells.allOf(Cells.UNKNOWN, layout.lookedUp.length), own, layout.lookedUp);
    return layout.triggers.stream()
        .filter(JoinLayout.BoundCells::writes)
        .map(trigger -> trigger.binding(own))
        .toList();
  }

  /** The bindings that races and drops let it have through some triggers, less any unknown keys. */
  Set<Binding> possibleBindings(Predicate<JoinLayout.BoundCells> triggers) {
    Set<Binding> bindings = new LinkedHashSet<>();
    for (int i = -1; i < others.size(); i++) {
      byte[][] possible = i < 0 ? cells : others.get(i);
      for (JoinLayout.BoundCells trigger : layout.triggers) {
        if (mayBeSeenWith(possible) && triggers.test(trigger)) {
          bindings.add(trigger.binding(possible));
        }
      }
    }
    return bindings;
  }
}
