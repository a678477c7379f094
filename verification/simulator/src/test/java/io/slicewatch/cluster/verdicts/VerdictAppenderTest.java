package io.slicewatch.cluster.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for repeats with far more verdicts than memory, on a log that counts its reads. */
class VerdictAppenderTest implements Log, Actor {
  private static final Verdict.Rule RULE = new Verdict.Rule("r", 0, "", "", "", false);
  private static final int SHARDS = 3;
  private static final int BATCH = 1000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Context context = world.addHost(0).spawn(Address.shard(0, 1), _ -> this);
  private final List<byte[]> entries = new ArrayList<>();
  private final VerdictRuns runs = new VerdictRuns();
  private final BitSet stored = new BitSet();
  private final Map<Long, byte[]> unconfirmed = new HashMap<>();
  private VerdictAppender appender = lead(1);
  private long nextNumber;
  private int committed;
  private int reads;

  @Test
  void shardsAtDifferentLagsAndTwinsFarBehindNeverCostAReadOfTheLog() {
    appender = lead(32 << 20);
    int each = 200_000;

    for (int copy = 0; copy < 2; copy++) {
      for (int first = 0; first < each; first += BATCH) {
        for (int shard = 0; shard < SHARDS; shard++) {
          publish(shard * each + first, BATCH, number -> number % each + number / each * 50_000L);
        }
        settle();
      }
    }

    assertThat(stored.cardinality()).isEqualTo(SHARDS * each);
    assertThat(reads).isZero();
  }

  /** With 1 MiB the index holds 25 pages, of which 4 in memory, so it also has to forget. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void eachVerdictIsStoredOnceWhateverItsTimeAndThroughFailovers(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int perInstant = List.of(1, 500, 1_000_000).get(seed % 3);
    IntToLongFunction timeNs = number -> number % 997 == 0 ? number / 2 : number / perInstant;
    int total = 200_000;
    int[] done = new int[2];
    appender = lead(1 << 20);

    while (Math.min(done[0], done[1]) < total) {
      int copy = done[0] < total && (done[1] == total || random.nextInt(4) > 0) ? 0 : 1;
      int count = Math.min(total - done[copy], random.nextInt(1, 3 * BATCH));
      publish(done[copy], count, timeNs);
      done[copy] += count;
      if (random.nextInt(5) == 0) {
        settle();
      }
      if (random.nextInt(150) == 0) {
        settle();
        appender = lead(1 << 20);
      }
    }
    settle();

    assertThat(stored.cardinality()).isEqualTo(total);
    assertThat(reads).isPositive();
  }

  @Test
  void aBatchThatNeedsMoreThanTheIndexMayKeepHasItReadBackOnce() {
    appender = lead(1 << 30);
    int total = 420_000;
    for (int first = 0; first < total; first += 60 * BATCH) {
      publish(first, 60 * BATCH, _ -> 7);
      settle();
    }
    appender = lead(1 << 20);

    publish(total - 1, 2, _ -> 7);
    settle();

    assertThat(stored.cardinality()).isEqualTo(total + 1);
    assertThat(reads).isOne();
  }

  @Test
  void aClaimOutlivesAFailoverAndARepeatInItsBatch() {
    publish(0, 1, _ -> 7);
    BatchBuilder builder = new BatchBuilder();
    builder.add(verdict(0, 7));
    builder.add(verdict(1, 7), verdict(2, 7).id());
    publish(builder.take());
    settle();
    appender = lead(1 << 20);
    builder.add(verdict(2, 7));
    builder.add(verdict(3, 7));

    appender.publish(Address.shard(0, 2), new Publish(0, builder.take()));
    world.runFor(Duration.ofSeconds(1));

    assertThat(stored.stream()).containsExactly(0, 1, 3);
  }

  /** A new release replays what an earlier one reported, and may then only suspect it. */
  @Test
  void aViolationOfAnEarlierReleaseIsNotFollowedByItsSuspect() {
    publish(0, 1, _ -> 7);
    settle();
    appender = lead(1 << 20);
    BatchBuilder builder = new BatchBuilder();
    builder.add(Verdicts.suspect(verdict(0, 7), "upgrade: a round may be unseen", List.of()));

    appender.publish(Address.shard(0, 2), new Publish(0, builder.take()));
    world.runUntil(() -> entries.size() > 1, Duration.ofSeconds(1));

    assertThat(entries).hasSize(1);
  }

  @Test
  void norIsOneThatClaimsItsSuspectUnderAGap() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(verdict(0, 7), verdict(1, 7).id());
    publish(builder.take());
    settle();
    builder.add(Verdicts.suspect(verdict(0, 7), "upgrade: a round may be unseen", List.of()));

    appender.publish(Address.shard(0, 2), new Publish(0, builder.take()));
    world.runUntil(() -> entries.size() > 1, Duration.ofSeconds(1));

    assertThat(entries).hasSize(1);
  }

  private VerdictAppender lead(long memoryBytes) {
    return new VerdictAppender(context, this, runs, memoryBytes, () -> false);
  }

  private void publish(int first, int count, IntToLongFunction timeNs) {
    BatchBuilder builder = new BatchBuilder();
    IntStream.range(first, first + count)
        .forEach(number -> builder.add(verdict(number, timeNs.applyAsLong(number))));
    publish(builder.take());
  }

  private void publish(byte[] batch) {
    unconfirmed.put(nextNumber, batch);
    appender.publish(context.self(), new Publish(nextNumber++, batch));
  }

  private static Verdict verdict(int number, long timeNs) {
    VerdictId id = new VerdictId(number, new SplittableRandom(number).nextLong());
    return new Verdict(
        id, Verdict.Kind.VIOLATION, RULE, Map.of(), timeNs, timeNs, "", List.of(), "", List.of());
  }

  /** Sends again what was dropped, as a relay does, until all is confirmed. */
  private void settle() {
    for (int tries = 0; !world.runUntil(unconfirmed::isEmpty, Duration.ofSeconds(1)); tries++) {
      assertThat(tries).isLessThan(20);
      unconfirmed.forEach(
          (number, batch) -> appender.publish(context.self(), new Publish(number, batch)));
    }
  }

  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {
    byte[] batch = unconfirmed.remove(((Published) message).number());
    for (VerdictBatch verdict = new VerdictBatch(Objects.requireNonNull(batch)); verdict.next(); ) {
      if (!stored.get((int) verdict.idHigh())) {
        throw new AssertionError(verdict.idHigh() + " was confirmed before it was committed");
      }
    }
  }

  @Override
  public long append(byte[] entry) {
    entries.add(entry);
    context.schedule(1_000_000, this::commitNext);
    return entries.size() - 1L;
  }

  private void commitNext() {
    byte[] batch = entries.get(committed);
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
      if (stored.get((int) verdict.idHigh())) {
        throw new AssertionError(verdict.idHigh() + " was stored twice");
      }
      stored.set((int) verdict.idHigh());
    }
    runs.add(VerdictRun.of(committed++, batch, 0), Long.MAX_VALUE);
    appender.advance();
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<List<byte[]>> done) {
    reads++;
    List<byte[]> page =
        List.copyOf(entries.subList((int) offset, (int) Math.min(offset + 7, committed)));
    context.schedule(100_000, () -> done.accept(page));
  }

  @Override
  public long uncommittedBytes() {
    return entries.subList(committed, entries.size()).stream().mapToLong(one -> one.length).sum();
  }

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isInTouch() {
    return true;
  }

  @Override
  public long committedEnd() {
    return committed;
  }
}
