package io.slicewatch.emitter;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds an event type's index among those that an emitter declared. It is a hash table in two
 * arrays, because a map's nodes and boxed values would each cost {@code emit} a cache miss.
 */
final class TypeIndex {
  private final @Nullable EventType[] slots;
  private final int[] indexes;
  private final List<EventType> types;

  TypeIndex(List<EventType> types) {
    this.types = types;
    slots = new EventType[4 * Integer.highestOneBit(types.size() + 1)];
    indexes = new int[slots.length];
    for (int index = 0; index < types.size(); index++) {
      int slot = slotOf(types.get(index));
      slots[slot] = types.get(index);
      indexes[slot] = index + 1;
    }
  }

  /** Returns a type's place among the declarations, or -1. */
  int of(EventType type) {
    return indexes[slotOf(type)] - 1;
  }

  int size() {
    return types.size();
  }

  TypeIndex with(EventType added) {
    return new TypeIndex(Stream.concat(types.stream(), Stream.of(added)).toList());
  }

  private int slotOf(EventType type) {
    int slot = type.hashCode() & (slots.length - 1);
    while (slots[slot] != null && !type.equals(slots[slot])) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
