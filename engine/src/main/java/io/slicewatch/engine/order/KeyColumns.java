package io.slicewatch.engine.order;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.order.KeyHasher.KeyField;
import io.slicewatch.rules.program.KeyHash;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Does what a {@link KeyHasher} does, for a few hundred events of one type, a key at a time. It
 * hashes a key only when asked.
 */
final class KeyColumns {
  /** One key of each event. */
  static final class KeyColumn {
    final int[] starts = new int[MOST];
    final int[] ends = new int[MOST];
    private final long[] hashes = new long[MOST];
    private boolean isHashed;
  }

  private final KeyHash hasher;
  private @Nullable KeyColumn[] byPlace = {};
  private byte[] bytes = {};
  private int count;

  KeyColumns(KeyHash hasher) {
    this.hasher = hasher;
  }

  KeyColumn at(int place) {
    byPlace = place < byPlace.length ? byPlace : Arrays.copyOf(byPlace, place + 1);
    KeyColumn key = byPlace[place];
    if (key == null) {
      key = new KeyColumn();
      byPlace[place] = key;
    }
    return key;
  }

  /** Finds the keys of the events from an index of {@link EventHeads#parted} on. */
  void find(@Nullable KeyField first, byte[] rows, EventHeads heads, int from, int events) {
    bytes = rows;
    count = events;
    KeyColumn before = null;
    for (KeyField field = first; field != null; field = field.next()) {
      KeyColumn key = at(field.place());
      if (before == null) {
        startAtFields(key, heads, from);
      } else {
        System.arraycopy(before.ends, 0, key.starts, 0, count);
      }
      FieldType[] between = field.before();
      if (between != null) {
        skip(between, key, heads, from);
      }
      measure(key);
      before = key;
    }
  }

  private void startAtFields(KeyColumn key, EventHeads heads, int from) {
    for (int i = 0; i < count; i++) {
      key.starts[i] = heads.fieldsAt[heads.parted[from + i]];
    }
  }

  private void skip(FieldType[] fields, KeyColumn key, EventHeads heads, int from) {
    for (int i = 0; i < count; i++) {
      int flags = heads.flags(heads.parted[from + i]);
      boolean keysOnly = (flags & (EventBlock.LOST | EventBlock.LATE)) != 0;
      key.starts[i] = KeyHasher.skip(fields, bytes, key.starts[i], keysOnly);
    }
  }

  private void measure(KeyColumn key) {
    key.isHashed = false;
    byte[] rows = bytes;
    int[] starts = key.starts;
    int[] ends = key.ends;
    for (int i = 0, events = count; i < events; i++) {
      ends[i] = starts[i] + Keys.length(rows, starts[i]);
    }
  }

  /** Returns each event's hash of one key. */
  long[] hashes(int place) {
    KeyColumn key = at(place);
    if (!key.isHashed) {
      key.isHashed = true;
      hash(key.starts, key.ends, key.hashes);
    }
    return key.hashes;
  }

  private void hash(int[] starts, int[] ends, long[] into) {
    byte[] rows = bytes;
    for (int i = 0, events = count; i < events; i++) {
      into[i] = hasher.of(rows, starts[i], ends[i] - starts[i]);
    }
  }

  /** Returns each event's combined hash of some keys, which may be in {@code spare}. */
  long[] hashes(int[] places, long[] spare) {
    if (places.length == 0) {
      Arrays.fill(spare, 0, count, 0);
      return spare;
    }
    long[] combined = hashes(places[0]);
    for (int i = 1; i < places.length; i++) {
      combine(combined, hashes(places[i]), spare);
      combined = spare;
    }
    return combined;
  }

  private void combine(long[] former, long[] last, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = Binding.combine(former[i], last[i]);
    }
  }
}
