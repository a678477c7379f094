package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One rule's steps that fail on the events known so far, and cannot be reported yet: their time has
 * not come, or an overdue source could still change them.
 */
final class PendingFailures {
  private static final int MAX_SUSPECTS = 16_384;
  private static final int SUSPECT_BYTES = 600;

  /** A deadline, or with a route the one event of a block. */
  record Suspect(Binding binding, @Nullable Route route, @Nullable EventBlock event, long timeNs) {}

  private final PriorityQueue<Suspect> byTime =
      new PriorityQueue<>(Comparator.comparingLong(Suspect::timeNs));

  boolean isFull() {
    return byTime.size() >= MAX_SUSPECTS;
  }

  void add(Suspect suspect) {
    if (!isFull()) {
      byTime.add(suspect);
    }
  }

  /** Returns a suspect with its own copy of an event, whose block is about to be reused. */
  static Suspect of(Binding binding, Route route, EventBlock block, int event) {
    RoutedType type = route.type();
    byte[] bytes = block.bytes(event);
    int from = block.offset(event);
    int to = type.locateFields(bytes, from, false, new int[type.fieldTypes().length]);
    int traceOffset = block.traceOffset(event);
    if (traceOffset >= 0) {
      from = Math.min(from, traceOffset);
      to = Math.max(to, traceOffset + EventBlock.TRACE_ID_BYTES);
    }
    EventBlock copy = new EventBlock(1);
    GatheredEvents.show(block, event, Arrays.copyOfRange(bytes, from, to), from, copy);
    return new Suspect(binding, route, copy, block.timeNs(event));
  }

  /** Removes and visits the suspects up to a time. */
  void takeUntil(long timeNs, Consumer<Suspect> visitor) {
    while (!byTime.isEmpty() && byTime.element().timeNs <= timeNs) {
      visitor.accept(byTime.remove());
    }
  }

  long bytes() {
    return (long) SUSPECT_BYTES * byTime.size();
  }
}
