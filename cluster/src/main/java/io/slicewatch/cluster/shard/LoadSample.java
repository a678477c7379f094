package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.shard.ShardLoad.HotKey;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A sample of a copy's recent steps, from which come its best split and its hot keys.
 *
 * <p>It keeps every n-th event, and halves both the sample and the rate when the sample is full. So
 * it costs the same at any load, and needs no list of keys.
 */
final class LoadSample {
  private static final int MAX_EVENTS = 256;
  private static final int HALVINGS = 3;
  private static final int MIN_STEPS = 16;
  private static final double HOT_SHARE = 0.1;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private record Key(String parameter, String value) {}

  /** One event's steps in this copy. */
  private record Sampled(long[] positions, List<Key> keys) {}

  /** What the sample says. See {@link ShardLoad}. */
  record Summary(
      long split,
      List<Long> cuts,
      long hotPosition,
      double hotPositionShare,
      List<HotKey> hotKeys) {}

  private final Home home;
  private final List<Sampled> events = new ArrayList<>();
  private int stride = 1;
  private int untilNext;

  LoadSample(Home home) {
    this.home = home;
  }

  void offer(Program program, EventBlock block, BitSet rules) {
    int event = untilNext;
    for (; event < block.size(); event += stride) {
      events.add(sample(program, block, event, rules));
      if (events.size() == MAX_EVENTS) {
        for (int i = 0; i < MAX_EVENTS / 2; i++) {
          events.set(i, events.get(2 * i + home.context.random().nextInt(2)));
        }
        events.subList(MAX_EVENTS / 2, MAX_EVENTS).clear();
        // An odd stride does not fall into step with traffic that alternates.
        stride = stride * 2 + 1;
      }
    }
    untilNext = event - block.size();
  }

  private Sampled sample(Program program, EventBlock block, int event, BitSet rules) {
    EventType type = program.type(block.type(event));
    byte[] bytes = block.bytes(event);
    int[] offsets = new int[type.fieldTypes().length];
    type.locateFields(bytes, block.offset(event), block.flags(event) != 0, offsets);
    long incarnation = home.sources.incarnation(block.source(event));
    long eventHash = Positions.eventHash(incarnation, block.sequence(event));
    long[] hashes = new long[offsets.length];
    long[] positions = new long[type.routes().length];
    int steps = 0;
    BitSet keyFields = new BitSet();
    for (Route route : type.routes()) {
      if (route.kind() == Route.Kind.EVERYWHERE
          || !rules.get(route.rule().index())
          || !route.appliesAt(block.timeNs(event))) {
        continue;
      }
      for (int field : route.leadingFields()) {
        hashes[field] = program.hashKey(bytes, offsets[field], Keys.length(bytes, offsets[field]));
      }
      long first = route.firstPosition(hashes, eventHash);
      if (home.range.overlaps(first, route.lastPosition(first))) {
        positions[steps++] = home.range.contains(first) ? first : home.range.first();
        keyFields.set(route.leadingFields()[0]);
      }
    }
    List<Key> keys =
        keyFields.stream()
            .mapToObj(field ->
                new Key(
                    type.schema().fields().get(field).name(), Keys.unpack(bytes, offsets[field])))
            .toList();
    return new Sampled(Arrays.copyOf(positions, steps), keys);
  }

  /** Sums up the sample, and starts a new one. */
  Summary summarize(double eventsPerSecond) {
    long[] positions =
        events.stream()
            .flatMapToLong(event -> Arrays.stream(event.positions))
            .map(position -> position ^ Long.MIN_VALUE)
            .sorted()
            .map(position -> position ^ Long.MIN_VALUE)
            .toArray();
    long hotPosition = home.range.first();
    int most = 0;
    for (int i = 0, run = 0; i < positions.length; i++) {
      run = i > 0 && positions[i] == positions[i - 1] ? run + 1 : 1;
      if (run > most) {
        most = run;
        hotPosition = positions[i];
      }
    }
    double share = positions.length < MIN_STEPS ? 0 : (double) most / positions.length;
    Summary summary =
        new Summary(
            split(positions, home.range),
            cuts(positions, home.range, HALVINGS),
            hotPosition,
            share,
            hotKeys(eventsPerSecond));
    stride = Math.max(1, stride / 2) | 1;
    untilNext = Math.min(untilNext, stride);
    events.clear();
    return summary;
  }

  private List<HotKey> hotKeys(double eventsPerSecond) {
    Map<Key, Integer> counts = new HashMap<>();
    events.forEach(event -> event.keys.forEach(key -> counts.merge(key, 1, Integer::sum)));
    return counts.entrySet().stream()
        .filter(each -> each.getValue() >= Math.max(MIN_STEPS, HOT_SHARE * events.size()))
        .map(each ->
            new HotKey(
                each.getKey().parameter,
                each.getKey().value,
                eventsPerSecond * each.getValue() / events.size()))
        .sorted(
            Comparator.comparingDouble(HotKey::eventsPerSecond)
                .reversed()
                .thenComparing(HotKey::key))
        .toList();
  }

  /** The splits that halve sorted positions, and then each half, a number of times. */
  private static List<Long> cuts(long[] sorted, PositionRange range, int halvings) {
    long cut = halvings == 0 ? range.last() : split(sorted, range);
    if (cut == range.last()) {
      return List.of();
    }
    int below = (int) Arrays.stream(sorted).filter(p -> Long.compareUnsigned(p, cut) <= 0).count();
    List<Long> cuts =
        new ArrayList<>(cuts(Arrays.copyOf(sorted, below), range.below(cut + 1), halvings - 1));
    cuts.add(cut);
    cuts.addAll(
        cuts(Arrays.copyOfRange(sorted, below, sorted.length), range.from(cut + 1), halvings - 1));
    return cuts;
  }

  /**
   * The last position of the lower half, for the split that best halves sorted positions, or the
   * range's last if there is none. It falls inside a leading key only if the middle of them does.
   */
  static long split(long[] sorted, PositionRange range) {
    int best = 0;
    for (int i = 1; i < sorted.length; i++) {
      boolean better = Math.abs(2 * i - sorted.length) < Math.abs(2 * best - sorted.length);
      best = sorted[i] != sorted[i - 1] && better ? i : best;
    }
    if (best == 0 || sorted.length < MIN_STEPS) {
      return range.last();
    }
    long below = sorted[best - 1];
    long above = sorted[best];
    long middle = below + ((above - below - 1) >>> 1);
    if (below >>> 32 == above >>> 32) {
      return middle;
    }
    return middle >>> 32 == above >>> 32 ? (middle & ~LOW_HALF) - 1 : middle | LOW_HALF;
  }
}
