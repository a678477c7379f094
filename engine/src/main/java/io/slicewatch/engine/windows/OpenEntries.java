package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.gaps.SpillingMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The entries of a map that a stretch of events uses, as objects on the heap. Those of a few dozen
 * events are read together, so that their misses in the processor's cache overlap.
 */
public final class OpenEntries<T extends OpenEntries.Opened> {
  /** The entries of so many events are best read together. */
  public static final int BATCH_EVENTS = 64;

  /** One entry on the heap. */
  public interface Opened {
    /** Takes in the stored value. This is not called if there is none. */
    void read(byte[] value);
  }

  private final SpillingMap map;
  private final Function<Binding, T> empty;
  private final Function<Binding, T> adder;
  private Map<Binding, T> byKey = new HashMap<>();
  private List<Binding> keys = new ArrayList<>();
  private List<T> all = new ArrayList<>();
  private int read;

  /** Takes a map, and what makes the object of a key that has no value. */
  public OpenEntries(SpillingMap map, Function<Binding, T> empty) {
    this.map = map;
    this.empty = empty;
    this.adder =
        key -> {
          keys.add(key);
          all.add(empty.apply(key));
          return all.getLast();
        };
  }

  /** Returns a key's entry, which lacks its stored value until {@link #readAdded}. */
  public T add(Binding key) {
    return byKey.computeIfAbsent(key, adder);
  }

  /** Reads the entries that are new since the last call, and returns them. */
  public List<T> readAdded() {
    int first = read;
    map.warm(keys.subList(first, keys.size()));
    for (; read < keys.size(); read++) {
      byte[] value = map.get(keys.get(read));
      if (value != null) {
        all.get(read).read(value);
      }
    }
    return all.subList(first, read);
  }

  /** Returns one key's entry, ready for use. */
  public T get(Binding key) {
    T entry = add(key);
    readAdded();
    return entry;
  }

  /** Returns one key's entry, to be read only. One that was not open is not kept. */
  public T peek(Binding key) {
    T entry = byKey.get(key);
    if (entry == null) {
      entry = empty.apply(key);
      Optional.ofNullable(map.get(key)).ifPresent(entry::read);
    }
    return entry;
  }

  /** Visits the entries that have been read. */
  public void forEach(Consumer<T> visitor) {
    all.subList(0, read).forEach(visitor);
  }

  /** Has each entry stored, and forgets them. By now most have left the cache again. */
  public void close(Consumer<T> saver) {
    map.forEachWarmed(keys, i -> saver.accept(all.get(i)));
    forget();
  }

  public void forget() {
    if (!all.isEmpty()) {
      byKey = HashMap.newHashMap(all.size());
      keys = new ArrayList<>();
      all = new ArrayList<>();
      read = 0;
    }
  }
}
