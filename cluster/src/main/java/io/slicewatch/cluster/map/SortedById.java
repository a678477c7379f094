package io.slicewatch.cluster.map;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Unchanging lists that are kept in the order of their items' IDs. */
record SortedById<T>(ToLongFunction<T> idOf) {
  static final SortedById<Member> MEMBERS = new SortedById<>(Member::id);
  static final SortedById<LogChain> LOGS = new SortedById<>(LogChain::id);
  static final SortedById<Change> CHANGES = new SortedById<>(Change::number);
  static final SortedById<ShardCopy> SHARDS = new SortedById<>(ShardCopy::id);

  @Nullable T find(List<T> items, long id) {
    int index = indexOf(items, id);
    return index < 0 ? null : items.get(index);
  }

  /** Adds, replaces and removes items. If that changes nothing, it returns the very same list. */
  List<T> edit(List<T> items, List<T> put, List<Long> removed) {
    if (removed.isEmpty() && missingFrom(items, put).isEmpty()) {
      return items;
    }
    List<T> edited = new ArrayList<>(items);
    for (T item : put) {
      int index = indexOf(edited, idOf.applyAsLong(item));
      if (index >= 0) {
        edited.set(index, item);
      } else {
        edited.add(-index - 1, item);
      }
    }
    for (long id : removed) {
      int index = indexOf(edited, id);
      if (index >= 0) {
        edited.remove(index);
      }
    }
    return Collections.unmodifiableList(edited);
  }

  /** Those of {@code wanted} that {@code items} lacks, or holds with other contents. */
  List<T> missingFrom(List<T> items, List<T> wanted) {
    return wanted.stream()
        .filter(item -> !item.equals(find(items, idOf.applyAsLong(item))))
        .toList();
  }

  /** The IDs that are in the first list and not in the second. */
  List<Long> removed(List<T> before, List<T> after) {
    return before.stream().map(idOf::applyAsLong).filter(id -> indexOf(after, id) < 0).toList();
  }

  private int indexOf(List<T> items, long id) {
    int low = 0;
    int high = items.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long found = idOf.applyAsLong(items.get(middle));
      if (found == id) {
        return middle;
      } else if (found < id) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }
}
