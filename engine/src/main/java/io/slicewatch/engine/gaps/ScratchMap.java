package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Chore;
import io.slicewatch.rules.program.Program;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds a value for each binding while one step is under way. A parent's step may have millions, so
 * all but the first few wait off the heap.
 */
final class ScratchMap<V> {
  private static final int MOST_ON_HEAP = 256;

  private final TreeMap<Binding, V> few = new TreeMap<>();
  private final BindingMap rest;
  private final BiConsumer<V, ByteWriter> writer;
  private final BiFunction<Binding, ByteReader, V> reader;

  ScratchMap(
      Room room,
      Program program,
      BiConsumer<V, ByteWriter> writer,
      BiFunction<Binding, ByteReader, V> reader) {
    this.rest = new BindingMap(room, program, new int[0]);
    this.writer = writer;
    this.reader = reader;
  }

  boolean isEmpty() {
    return few.isEmpty() && rest.size() == 0;
  }

  boolean has(Binding binding) {
    return few.containsKey(binding) || rest.has(binding);
  }

  void put(Binding binding, V value) {
    if (few.containsKey(binding) || (few.size() < MOST_ON_HEAP && !rest.has(binding))) {
      few.put(binding, value);
    } else {
      ByteWriter out = new ByteWriter(128);
      writer.accept(value, out);
      rest.put(binding, out.toArray(), 0);
    }
  }

  @Nullable V remove(Binding binding) {
    byte[] bytes = rest.get(binding);
    if (bytes == null) {
      return few.remove(binding);
    }
    rest.remove(binding);
    rest.trim();
    return reader.apply(binding, new ByteReader(bytes, 0, bytes.length));
  }

  /** Takes out every entry, each after those whose bindings are inside its own. */
  Chore drain(BiConsumer<Binding, V> taker) {
    return mayGoOn -> {
      while (!isEmpty() && mayGoOn.getAsBoolean()) {
        Map.Entry<Binding, V> near = few.firstEntry();
        Binding next = rest.firstDueBy(0);
        if (next == null || (near != null && near.getKey().mask() <= next.mask())) {
          next = few.firstKey();
        }
        taker.accept(next, Objects.requireNonNull(remove(next)));
      }
      return isEmpty();
    };
  }

  void clear() {
    few.clear();
    rest.clear();
  }
}
