package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.feed.EventSample;
import io.slicewatch.cluster.feed.SampledStep;
import io.slicewatch.cluster.feed.WorkProfile;
import io.slicewatch.cluster.shard.ShardLoad.HotKey;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** A sample of a copy's recent steps, which shows where to split its range, and its hot keys. */
final class LoadSample {
  private static final int MAX_EVENTS = 256;
  private static final int MIN_STEPS = 16;
  private static final double HOT_SHARE = 0.1;

  private record Key(String parameter, String value) {}

  /** One event's steps in this copy. */
  private record Sampled(long[] positions, List<Key> keys) {}

  /** What the sample says. See {@link ShardLoad}. */
  record Summary(List<Long> work, List<HotKey> hotKeys) {}

  private final ShardSite site;
  private final EventSample<Sampled> sample;

  LoadSample(ShardSite site) {
    this.site = site;
    this.sample = new EventSample<>(MAX_EVENTS, site.context.random());
  }

  void offer(Program program, EventBlock block, BitSet rules) {
    int size = block.size();
    for (int event = sample.skip(size); event < size; event += 1 + sample.skip(size - event - 1)) {
      sample.add(sample(program, block, event, rules));
    }
  }

  /** Does the same for events that are given one at a time, by index. */
  void offer(Program program, int size, IntFunction<EventBlock> alone, BitSet rules) {
    for (int event = sample.skip(size); event < size; event += 1 + sample.skip(size - event - 1)) {
      sample.add(sample(program, alone.apply(event), 0, rules));
    }
  }

  private Sampled sample(Program program, EventBlock block, int event, BitSet rules) {
    RoutedType type = program.type(block.type(event));
    byte[] bytes = block.bytes(event);
    long incarnation = site.sources.incarnation(block.source(event));
    long hash = Positions.eventHash(incarnation, block.sequence(event));
    boolean keysOnly = block.flags(event) != 0;
    List<SampledStep> steps =
        SampledStep.of(
            program, type, block.timeNs(event), hash, bytes, block.offset(event), keysOnly);
    steps.removeIf(step ->
        !rules.get(step.route().rule().index())
            || !site.range.overlaps(step.first(), step.route().lastPosition(step.first())));
    return new Sampled(
        steps.stream()
            .mapToLong(
                step -> site.range.contains(step.first()) ? step.first() : site.range.first())
            .toArray(),
        steps.stream()
            .filter(step -> step.keyOffset() >= 0)
            .map(step ->
                new Key(
                    type.schema().fields().get(step.route().leadingFields()[0]).name(),
                    Keys.unpack(bytes, step.keyOffset())))
            .distinct()
            .toList());
  }

  /** Sums up the sample, and starts a new one. */
  Summary summarize(double eventsPerSecond) {
    List<Sampled> events = sample.take(MAX_EVENTS);
    List<Long> steps =
        events.stream()
            .flatMap(each -> Arrays.stream(each.positions).boxed())
            .collect(Collectors.toList());
    Collections.shuffle(steps, site.context.random());
    List<Long> work = List.copyOf(steps.subList(0, Math.min(steps.size(), MAX_EVENTS)));
    return new Summary(work, hotKeys(events, eventsPerSecond));
  }

  private static List<HotKey> hotKeys(List<Sampled> events, double eventsPerSecond) {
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

  /** The last position of the lower half of some, or the range's last if no split halves them. */
  static long split(long[] positions, PositionRange range) {
    WorkProfile work = WorkProfile.of(positions);
    List<Long> cuts = work.cuts(2);
    return cuts.isEmpty() || work.samples() < MIN_STEPS ? range.last() : cuts.getFirst();
  }
}
