package io.slicewatch.cluster.lane;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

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

  private final long firstIncarnation;
  private final NavigableSet<Chain> chains =
      new TreeSet<>(comparingLong(Chain::untilNs).thenComparingInt(Chain::index));
  private int made;

  /** Takes a number that no other has had, since it does not know how far their chains have got. */
  RecordOrders(long seed) {
    firstIncarnation = Hashing.komihash5_0().hashLongToLong(seed) & -MOST_CHAINS;
  }

  /** Chains the records that are several events, and no later than a time. */
  Split split(Post.Part part, long latestNs) {
    long errorNs = requireNonNull(part.ownTimes()).errorNs();
    Map<Long, List<List<Post.Line>>> recordsByTime =
        objectsOf(part).stream()
            .collect(groupingBy(RecordOrders::effectiveNs, TreeMap::new, toList()));
    Map<Integer, Post.Part> byChain = new LinkedHashMap<>();
    List<Post.Line> left = new ArrayList<>();
    recordsByTime.forEach((timeNs, records) -> {
      boolean needsChains = timeNs <= latestNs && records.stream().anyMatch(all -> all.size() > 1);
      long earliestNs =
          records.stream().mapToLong(all -> all.getFirst().timeNs()).min().orElseThrow() - errorNs;
      Iterator<Chain> free = take(needsChains ? records.size() : 0, earliestNs).iterator();
      for (List<Post.Line> lines : records) {
        if (!free.hasNext()) {
          left.addAll(lines);
          continue;
        }
        Chain chain = free.next();
        chains.add(new Chain(timeNs + errorNs, chain.index, chain.nextSequence + lines.size()));
        byChain
            .computeIfAbsent(
                chain.index,
                index ->
                    part.with(new ArrayList<>())
                        .numbered(firstIncarnation + index, chain.nextSequence))
            .lines()
            .addAll(lines);
      }
    });
    return new Split(List.copyOf(byChain.values()), left);
  }

  /** The objects that one record wraps each have their own time, and so count as records here. */
  private static List<List<Post.Line>> objectsOf(Post.Part part) {
    List<List<Post.Line>> objects = new ArrayList<>();
    for (Post.Line line : part.lines()) {
      if (objects.isEmpty() || !line.isOfOneObjectWith(objects.getLast().getFirst())) {
        objects.add(new ArrayList<>());
      }
      objects.getLast().add(line);
    }
    return objects;
  }

  /**
   * Takes up to so many chains that ended before a time. The latest that fit keep a batch in few
   * parts. They come in the order of their incarnations, which is how the trace sorts events of one
   * time, so such records stay in the log's order.
   */
  private List<Chain> take(int count, long timeNs) {
    List<Chain> taken = new ArrayList<>();
    NavigableSet<Chain> free = chains.headSet(new Chain(timeNs, -1, 0), false);
    while (taken.size() < count && (!free.isEmpty() || made < MOST_CHAINS)) {
      taken.add(free.isEmpty() ? new Chain(0, made++, 0) : free.removeLast());
    }
    taken.sort(comparingInt(Chain::index));
    return taken;
  }

  private static long effectiveNs(List<Post.Line> record) {
    return Math.max(record.getFirst().timeNs(), record.getFirst().tagNs() + 1);
  }
}
