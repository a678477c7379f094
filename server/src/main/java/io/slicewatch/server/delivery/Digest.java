package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The verdicts of one notification, grouped by rule. It counts them all and keeps the first few, so
 * a storm takes no more room than a shower.
 */
final class Digest {
  private static final int KEPT_FOR_A_RULE = 100;
  private static final int KEPT_IN_ALL = 1000;

  /** One rule's verdicts. At least the first is kept. */
  static final class Group {
    final List<Verdict> kept = new ArrayList<>();
    long count;

    Verdict.Rule rule() {
      return kept.getFirst().rule();
    }
  }

  private final Map<String, Group> groups = new LinkedHashMap<>();
  private final long from;
  private long next;
  private int kept;

  Digest(long from) {
    this.from = from;
    this.next = from;
  }

  /** Adds the verdict that a batch is at. */
  void add(VerdictBatch batch) {
    Group group = groups.computeIfAbsent(batch.model().rule().name(), _ -> new Group());
    if (group.count++ == 0 || (group.kept.size() < KEPT_FOR_A_RULE && kept < KEPT_IN_ALL)) {
      group.kept.add(batch.verdict());
      kept++;
    }
  }

  void reach(long cursor) {
    next = Math.max(next, cursor);
  }

  /** The cursor at which it starts. */
  long from() {
    return from;
  }

  /** The cursor after it. */
  long next() {
    return next;
  }

  Collection<Group> groups() {
    return groups.values();
  }
}
