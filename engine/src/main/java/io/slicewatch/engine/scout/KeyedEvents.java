package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.Arrays;

/** The events of one type in a chunk of a block, with a column of hashes for each key. */
final class KeyedEvents {
  /** A chunk's events are threaded and fetched together, before any of them is looked at. */
  static final int CHUNK = 1024;

  /** Their indexes in the block. */
  int[] events = {};

  /** A field that is no key has an empty column. */
  final long[][] hashesByField;

  int size;

  /** The index in the block of the chunk's first event. */
  int first;

  private final Program program;
  private final FieldType[] fields;
  private int[] offsets = {};

  KeyedEvents(Program program, RoutedType type) {
    this.program = program;
    this.fields = type.fieldTypes();
    this.hashesByField = new long[fields.length][0];
  }

  void add(int event, int chunkFirst) {
    if (size == events.length) {
      int capacity = Math.max(8, 2 * size);
      events = Arrays.copyOf(events, capacity);
      offsets = new int[capacity];
      Arrays.setAll(hashesByField, f -> new long[fields[f] == FieldType.KEY ? capacity : 0]);
    }
    first = chunkFirst;
    events[size++] = event;
  }

  /** Fills the columns, and notes the length of each event's fields by its place in the chunk. */
  void hash(EventBlock block, int[] lengths) {
    for (int i = 0; i < size; i++) {
      offsets[i] = block.offset(events[i]);
    }
    for (int field = 0; field < fields.length; field++) {
      if (fields[field] == FieldType.KEY) {
        hashKeys(block, hashesByField[field]);
      } else {
        skip(block, fields[field]);
      }
    }
    for (int i = 0; i < size; i++) {
      lengths[events[i] - first] = offsets[i] - block.offset(events[i]);
    }
  }

  private void hashKeys(EventBlock block, long[] hashes) {
    for (int i = 0; i < size; i++) {
      byte[] bytes = block.bytes(events[i]);
      int length = Values.length(FieldType.KEY, bytes, offsets[i]);
      hashes[i] = program.hashKey(bytes, offsets[i], length);
      offsets[i] += length;
    }
  }

  private void skip(EventBlock block, FieldType type) {
    for (int i = 0; i < size; i++) {
      offsets[i] += Values.length(type, block.bytes(events[i]), offsets[i]);
    }
  }

  /** Returns by field the hashes of an event that has only its keys. */
  long[] hashLost(EventBlock block, int event) {
    long[] hashes = new long[fields.length];
    byte[] bytes = block.bytes(event);
    for (int field = 0, at = block.offset(event); field < fields.length; field++) {
      if (fields[field] == FieldType.KEY) {
        int length = Values.length(FieldType.KEY, bytes, at);
        hashes[field] = program.hashKey(bytes, at, length);
        at += length;
      }
    }
    return hashes;
  }

  void clear() {
    size = 0;
  }
}
