package io.slicewatch.cluster.lane;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order among the events of one record, in a log whose records have none.
 *
 * <p>Shards know that two events are in order if they have one source. A source for each record
 * would fill their tables, so records share a <em>chain</em> if their bounds do not overlap, which
 * puts them in order anyway. A log needs as many chains as it has records within one bound.
 */
final class RecordOrders {
  /** Beyond this, a record's events race with each other. */
  private static final int MOST_CHAINS = 1024;

  /**
   * A source.
   *
   * @param untilNs none of its events can have happened later
   */
  private record Chain(long untilNs, int index, long nextSequence) {}

  /** A part's lines, by source. Those that are left have no order. */
  record Split(List<Post.Part> ordered, List<Post.Line> left) {}

  private final long seed;
  private final NavigableSet<Chain> chains =
      new TreeSet<>(comparingLong(Chain::untilNs).thenComparingInt(Chain::index));

  /** Takes a number that no other has had, since it does not know how far their chains have got. */
  RecordOrders(long seed) {
    this.seed = seed;
  }

  /** Chains the records that are several events, and no later than a time. */
  Split split(Post.Part part, long latestNs) {
    long errorNs = requireNonNull(part.ownTimes()).errorNs();
    List<List<Post.Line>> records =
        new ArrayList<>(
            part.lines().stream()
                .collect(groupingBy(Post.Line::number, LinkedHashMap::new, toList()))
                .values());
    records.sort(comparingLong(RecordOrders::effectiveNs));
    Map<Integer, Post.Part> byChain = new LinkedHashMap<>();
    List<Post.Line> left = new ArrayList<>();
    for (List<Post.Line> lines : records) {
      Chain chain =
          lines.size() > 1 && effectiveNs(lines) <= latestNs
              ? takeChainBefore(lines.getFirst().timeNs() - errorNs)
              : null;
      if (chain == null) {
        left.addAll(lines);
        continue;
      }
      chains.add(
          new Chain(effectiveNs(lines) + errorNs, chain.index, chain.nextSequence + lines.size()));
      long incarnation = Hashing.komihash5_0().hashLongLongToLong(seed, chain.index);
      byChain
          .computeIfAbsent(
              chain.index,
              _ -> part.with(new ArrayList<>()).numbered(incarnation, chain.nextSequence))
          .lines()
          .addAll(lines);
    }
    return new Split(List.copyOf(byChain.values()), left);
  }

  /** The latest one that fits keeps a batch in few parts. */
  private @Nullable Chain takeChainBefore(long timeNs) {
    Chain free = chains.lower(new Chain(timeNs, -1, 0));
    if (free != null) {
      chains.remove(free);
      return free;
    }
    return chains.size() < MOST_CHAINS ? new Chain(0, chains.size(), 0) : null;
  }

  private static long effectiveNs(List<Post.Line> record) {
    return Math.max(record.getFirst().timeNs(), record.getFirst().tagNs() + 1);
  }
}
