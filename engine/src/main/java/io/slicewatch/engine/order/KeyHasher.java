package io.slicewatch.engine.order;

import io.slicewatch.rules.program.KeyHash;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds and hashes some keys of one event at a time.
 *
 * <p>Field f has <em>place</em> f + 1 in the arrays. Place 0 has a hash of 0, which combines with
 * any other to give that one.
 */
final class KeyHasher {
  /**
   * A field to hash, and the fields between the last such field and it. They are a linked list,
   * since the compiler's loop over an array costs more than the two turns that it would take.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record KeyField(int place, FieldType @Nullable [] before, @Nullable KeyField next) {}

  private record Wanted(List<FieldType> types, BitSet fields) {}

  long[] hashes = {0};

  /** Where a key starts, above where it ends. */
  long[] spans = {0};

  private final KeyHash hasher;
  private long[] hashByField = {};

  /** Types that are alike share their lists, so that thousands of them stay in the cache. */
  private final Map<Wanted, KeyField> prepared = new HashMap<>();

  KeyHasher(KeyHash hasher) {
    this.hasher = hasher;
  }

  /** Returns the place of the key that gives the top half of a route's positions, or 0. */
  static int leadingPlace(Route route) {
    return route.leadingFields().length == 0 ? 0 : route.leadingFields()[0] + 1;
  }

  /** Returns what {@link #hash} takes for some of a type's fields. */
  @Nullable KeyField prepare(FieldType[] types, BitSet fields) {
    if (hashes.length <= types.length) {
      hashes = new long[types.length + 1];
      spans = new long[types.length + 1];
      hashByField = new long[types.length];
    }
    return prepared.computeIfAbsent(
        new Wanted(List.of(types).subList(0, fields.length()), fields), _ -> list(types, fields));
  }

  private static @Nullable KeyField list(FieldType[] types, BitSet fields) {
    KeyField first = null;
    for (int field = fields.length() - 1; field >= 0; field = fields.previousSetBit(field - 1)) {
      FieldType[] before = Arrays.copyOfRange(types, fields.previousSetBit(field - 1) + 1, field);
      first = new KeyField(field + 1, before.length == 0 ? null : before, first);
    }
    return first;
  }

  /** Takes an event. One that was lost or late has {@code keysOnly}. */
  void hash(@Nullable KeyField first, byte[] bytes, int fieldsAt, boolean keysOnly) {
    int at = fieldsAt;
    for (KeyField field = first; field != null; field = field.next) {
      at = field.before == null ? at : skip(field.before, bytes, at, keysOnly);
      int length = Keys.length(bytes, at);
      hashes[field.place] = hasher.of(bytes, at, length);
      spans[field.place] = (long) at << Integer.SIZE | (at + length);
      at += length;
    }
  }

  static int skip(FieldType[] fields, byte[] bytes, int offset, boolean keysOnly) {
    int at = offset;
    for (FieldType type : fields) {
      at += type == FieldType.KEY || !keysOnly ? Values.length(type, bytes, at) : 0;
    }
    return at;
  }

  /** Returns {@link Route#firstPosition} for the event that was taken last. */
  long firstPosition(Route route, long eventHash) {
    for (int field : route.leadingFields()) {
      hashByField[field] = hashes[field + 1];
    }
    return route.firstPosition(hashByField, eventHash);
  }
}
