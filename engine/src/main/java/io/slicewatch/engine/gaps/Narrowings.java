package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.gaps.GapNotice.Narrowed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of those of a rule's closed gaps whose keys have become known. To fit, the largest
 * filters are halved, which only adds doubt. One may stay over the usual size.
 */
final class Narrowings {
  /** Every shard keeps them for every rule. A large filter is extra, and its lane sizes that. */
  private static final int MOST_BYTES = 2 * KeyHashes.USUAL_BYTES;

  /** No gap is in two of them. */
  private final List<Narrowed> all = new ArrayList<>();

  /** Takes the keys of those of a notice's gaps that pass a test, and tells whether any does. */
  boolean add(Narrowed notice, Predicate<Long> isWanted) {
    List<Long> ids =
        notice.gapIds().stream().filter(isWanted).filter(id -> find(id) == null).toList();
    if (!ids.isEmpty()) {
      add(new Narrowed(notice.atNs(), ids, notice.keys()));
    }
    return !ids.isEmpty();
  }

  private void add(Narrowed more) {
    Narrowed large = all.stream().filter(each -> each.keys().isLarge()).findFirst().orElse(null);
    all.add(more);
    if (large != null && more.keys().isLarge()) {
      Narrowed lesser = more.keys().sizeBytes() < large.keys().sizeBytes() ? more : large;
      replace(lesser, lesser.gapIds(), lesser.keys().within(KeyHashes.USUAL_BYTES));
    }
    while (usual().mapToInt(each -> each.keys().sizeBytes()).sum() > MOST_BYTES) {
      Narrowed largest =
          usual().max(Comparator.comparingInt(each -> each.keys().sizeBytes())).orElseThrow();
      replace(largest, largest.gapIds(), largest.keys().halved());
    }
  }

  private Stream<Narrowed> usual() {
    return all.stream().filter(each -> !each.keys().isLarge());
  }

  /** Two gaps have become one, whose keys are known only if those of both were. */
  void merged(long firstId, long secondId, long id) {
    Narrowed first = find(firstId);
    Narrowed second = find(secondId);
    if (first != null && first.equals(second)) {
      List<Long> ids = new ArrayList<>(first.gapIds());
      ids.add(id);
      replace(first, ids, first.keys());
    }
    forget(firstId);
    forget(secondId);
    if (first != null && second != null && !first.equals(second)) {
      add(new Narrowed(second.atNs(), List.of(id), first.keys().plus(second.keys())));
    }
  }

  void forget(long gapId) {
    Narrowed known = find(gapId);
    if (known != null) {
      replace(known, known.gapIds().stream().filter(id -> id != gapId).toList(), known.keys());
    }
  }

  private void replace(Narrowed known, List<Long> gapIds, KeyHashes keys) {
    if (gapIds.isEmpty()) {
      all.remove(known);
    } else {
      all.set(all.indexOf(known), new Narrowed(known.atNs(), gapIds, keys));
    }
  }

  private @Nullable Narrowed find(long gapId) {
    return all.stream().filter(each -> each.gapIds().contains(gapId)).findFirst().orElse(null);
  }

  boolean mayConcern(long gapId, Binding binding) {
    Narrowed known = find(gapId);
    return known == null || known.keys().mayConcern(binding);
  }

  List<Narrowed> all() {
    return all;
  }
}
