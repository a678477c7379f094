package io.slicewatch.cluster.map;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Lists that are kept in the order of their items' IDs. */
final class SortedById {
  private SortedById() {}

  static <T> @Nullable T find(List<T> items, ToLongFunction<T> idOf, long id) {
    int low = 0;
    int high = items.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      T item = items.get(middle);
      long found = idOf.applyAsLong(item);
      if (found == id) {
        return item;
      } else if (found < id) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }
}
