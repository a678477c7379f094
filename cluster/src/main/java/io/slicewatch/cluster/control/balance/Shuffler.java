package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Makes one random move, of the kinds that the balancer makes, to test that moves are safe. */
public final class Shuffler {
  private static final long ONE_KEY = 1L << Integer.SIZE;

  private final MovePlan plan;
  private final SplittableRandom random;
  private final List<Range> ranges;

  public Shuffler(MovePlan plan, long choice) {
    this.plan = plan;
    this.random = new SplittableRandom(choice);
    this.ranges = Range.of(plan.map());
  }

  /** Half of the time it cuts where the shard says its work is, which may be inside a key. */
  public void split() {
    for (Range range : shuffled(ranges)) {
      long width = range.positions().last() - range.positions().first();
      List<Long> halves = Cuts.ofWork(range, plan.loads.of(range.positions()), 2);
      long position = halves.isEmpty() ? range.positions().last() : halves.getLast();
      if (width != 0 && (random.nextBoolean() || !range.canSplitAfter(position))) {
        long offset = random.nextBoolean() ? random.nextLong() : random.nextLong(ONE_KEY);
        position = range.positions().first() + Long.remainderUnsigned(offset, width);
      }
      if (range.canSplitAfter(position) && canReplace(range)) {
        plan.cut(range, List.of(position));
        plan.note("split shard %s after %016x, as asked".formatted(range.name(), position));
        return;
      }
    }
  }

  public void merge() {
    for (int i : shuffled(IntStream.range(1, ranges.size()).boxed().toList())) {
      Range lower = ranges.get(i - 1);
      Range upper = ranges.get(i);
      if (canReplace(lower)
          && canReplace(upper)
          && plan.checksEveryRule(lower)
          && plan.checksEveryRule(upper)) {
        plan.merge(lower, upper);
        plan.note("merge shards %s and %s, as asked".formatted(lower.name(), upper.name()));
        return;
      }
    }
  }

  public void moveShard() {
    for (Range range : shuffled(ranges)) {
      List<ShardCopy> copies = shuffled(range.copies());
      for (Member node : shuffled(plan.nodes)) {
        if (plan.isFree(range)
            && node.id() != copies.get(0).node()
            && plan.canPair(node.id(), copies.get(1).node())) {
          plan.move(range, copies.get(0), node.id());
          plan.note("move shard %s to node %d, as asked".formatted(range.name(), node.id()));
          return;
        }
      }
    }
  }

  public void moveLog() {
    LogChain log = shuffled(plan.map().logs()).getFirst();
    List<Member> nodes = shuffled(plan.nodes);
    for (Member backup : nodes) {
      int primary = nodes.getFirst().id();
      if (plan.canPair(primary, backup.id())) {
        plan.moveLog(log, primary, backup.id(), ", as asked");
        return;
      }
    }
  }

  private boolean canReplace(Range range) {
    return plan.hasAPair()
        && plan.isFree(range)
        && plan.hostsOf(range).stream().allMatch(plan.budget::canLoad);
  }

  private <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}
