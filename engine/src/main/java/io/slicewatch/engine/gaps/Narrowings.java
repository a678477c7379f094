package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.gaps.GapNotice.Narrowed;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * The keys of those of a rule's closed gaps whose keys have become known. Forgetting only adds
 * doubt.
 */
final class Narrowings {
  private final SequencedMap<Long, Narrowed> byGap = new LinkedHashMap<>();

  void add(Narrowed notice) {
    byGap.putIfAbsent(notice.gapId(), notice);
    while (byGap.values().stream().mapToInt(each -> each.keys().size()).sum() > KeyHashes.MOST) {
      byGap.pollFirstEntry();
    }
  }

  /** Two gaps have become one, whose keys are known only if those of both were. */
  void merged(long firstId, long secondId, long id) {
    Narrowed first = byGap.remove(firstId);
    Narrowed second = byGap.remove(secondId);
    if (first != null && second != null) {
      KeyHashes both =
          new KeyHashes(IntStream.concat(first.keys().stream(), second.keys().stream()));
      byGap.putFirst(id, new Narrowed(second.atNs(), id, both));
    }
  }

  void forget(long gapId) {
    byGap.remove(gapId);
  }

  boolean isEmpty() {
    return byGap.isEmpty();
  }

  boolean mayConcern(long gapId, Binding binding) {
    Narrowed known = byGap.get(gapId);
    return known == null || known.keys().mayConcern(binding);
  }

  Collection<Narrowed> all() {
    return byGap.values();
  }
}
