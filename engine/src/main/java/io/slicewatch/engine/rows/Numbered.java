package io.slicewatch.engine.rows;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Objects that rows name by small numbers, which are used again once they are free. */
final class Numbered<T> {
  private final IntStack free = new IntStack();
  private @Nullable Object[] objects = {};
  private int limit;

  /** Returns a number for the caller to {@link #put} an object under. */
  int reserve() {
    if (free.size() > 0) {
      return free.pop();
    }
    if (limit == objects.length) {
      objects = Arrays.copyOf(objects, 2 * limit + 4);
    }
    return limit++;
  }

  void put(int number, T object) {
    objects[number] = object;
  }

  @SuppressWarnings("unchecked") // Only put stores objects.
  T get(int number) {
    return (T) requireNonNull(objects[number]);
  }

  void remove(int number) {
    objects[number] = null;
    free.push(number);
  }

  /** Returns a number above all that are in use. */
  int limit() {
    return limit;
  }

  int size() {
    return limit - free.size();
  }

  void forEach(Consumer<T> visitor) {
    for (int number = 0; number < limit; number++) {
      if (objects[number] != null) {
        visitor.accept(get(number));
      }
    }
  }
}
