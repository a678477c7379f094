package io.slicewatch.engine.order;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxTest {
  /** Rule 0 uses type a, and rule 1 uses type b. */
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile(
              """
              event a(k: key)
              event b(k: key)
              rule on_a per k { state s { on a fail "a" } }
              rule on_b per k { state s { on b fail "b" } }
              """));

  /** U+FF5E is after U+1F600 in UTF-16, and before it in UTF-8. */
  private static final List<String> NAMES = List.of("", "a", "ab", "b", "\uFF5E", "\uD83D\uDE00");

  private record Event(int rule, long timeNs, String source, long incarnation, long sequence) {
    static final Comparator<Event> TRACE_ORDER =
        Comparator.comparingLong(Event::timeNs)
            .thenComparing(event -> event.source.getBytes(UTF_8), Arrays::compareUnsigned)
            .thenComparingLong(Event::incarnation)
            .thenComparingLong(Event::sequence);
  }

  private static int typeOf(int rule) {
    return PROGRAM.rule(rule).route(0).type().index();
  }

  /** Records what each rule is given, and checks that it stays between cuts. */
  private final class Recorder implements TraceSink {
    final long[] cutsNs = {Long.MIN_VALUE, Long.MIN_VALUE};
    final List<List<Object>> seen = List.of(new ArrayList<>(), new ArrayList<>());
    final Crowds crowds = new Crowds();
    int passes;

    @Override
    public Crowds crowds() {
      return crowds;
    }

    @Override
    public long cutNs(int rule) {
      return cutsNs[rule];
    }

    @Override
    public void apply(EventBlock block, BitSet rules) {
      for (int i = 0; i < block.size(); i++) {
        int rule = block.type(i) == typeOf(0) ? 0 : 1;
        if (rules.get(rule)) {
          assertThat(block.timeNs(i) > cutsNs[rule]).isTrue();
          long sequence = Long.parseLong(Keys.unpack(block.bytes(i), block.offset(i)));
          assertThat(sequence == block.sequence(i)).isTrue();
          int source = block.source(i);
          String name = sources.name(source);
          seen.get(rule)
              .add(new Event(rule, block.timeNs(i), name, sources.incarnation(source), sequence));
        }
      }
    }

    @Override
    public void apply(GapNotice notice, BitSet rules) {
      rules.stream().forEach(rule -> seen.get(rule).add(notice));
    }

    @Override
    public void advance(BitSet rules, long timeNs) {
      passes++;
      rules.stream().forEach(rule -> cutsNs[rule] = timeNs);
    }
  }

  /** Answers reads only when told to. */
  static final class SlowSpill implements Spill {
    final Map<Long, byte[]> pages = new HashMap<>();
    final Queue<Runnable> reads = new ArrayDeque<>();
    long written;

    @Override
    public long write(byte[] page) {
      pages.put(written, page);
      return written++;
    }

    @Override
    public void read(long handle, int length, Consumer<byte[]> done) {
      byte[] page = Objects.requireNonNull(pages.get(handle));
      reads.add(() -> done.accept(page));
    }

    @Override
    public void free(long handle) {
      assertThat(pages.remove(handle)).isNotNull();
    }
  }

  private final Sources sources = new Sources();
  private final SlowSpill spill = new SlowSpill();
  private final Inbox inbox = new Inbox(PROGRAM, sources, spill);
  private final Recorder recorder = new Recorder();
  private final SourceNames names = new SourceNames();
  private final Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
  private long offset;

  private void add(List<Event> events, GapNotice... notices) {
    for (Event event : events) {
      int ref = NAMES.indexOf(event.source) * 2 + (event.incarnation < 0 ? 0 : 1);
      names.put(ref, event.source, event.incarnation);
      byte[] key = Keys.pack(Long.toString(event.sequence));
      router.route(
          typeOf(event.rule), 0, event.timeNs, 0, ref, event.sequence, key, 0, key.length, -1);
    }
    Arrays.stream(notices).forEach(router::route);
    inbox.add(0, offset++, Objects.requireNonNull(router.take(0)));
    router.clear();
  }

  private void advance(long maxBytes, long... frontiersNs) {
    while (inbox.advance(recorder, rule -> frontiersNs[rule]) || !spill.reads.isEmpty()) {
      while (!spill.reads.isEmpty()) {
        spill.reads.remove().run();
      }
    }
    inbox.release(recorder::cutNs, maxBytes);
  }

  private static Event event(Random random, int rule, long timeNs, long sequence) {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    return new Event(rule, timeNs, name, random.nextBoolean() ? -7 : 7, sequence);
  }

  private static Event event(int rule, long timeNs) {
    return new Event(rule, timeNs, "a", 7, timeNs);
  }

  private void assertSeenInOrder(List<Event> events) {
    for (int rule = 0; rule < 2; rule++) {
      int wanted = rule;
      List<Event> expected =
          events.stream().filter(event -> event.rule == wanted).sorted(Event.TRACE_ORDER).toList();
      assertThat(recorder.seen.get(rule).equals(expected)).as("rule %d", rule).isTrue();
    }
  }

  /** From times that are all equal to times that use all 63 bits, with bursts at every scale. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 12, 24, 40, 62})
  void sortsIntoTheOrderOfTheTraceWhateverTheSpreadOfTimes(int bits) {
    Random random = new Random(bits);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 60_000; i++) {
      long timeNs = random.nextLong(1L << random.nextInt(bits + 1));
      events.add(event(random, random.nextInt(2), timeNs, i));
    }
    Collections.shuffle(events, random);
    for (int i = 0; i < events.size(); i += 500) {
      add(events.subList(i, i + 500));
      inbox.release(recorder::cutNs, 200_000);
    }
    advance(0, Long.MAX_VALUE, Long.MAX_VALUE);

    assertSeenInOrder(events);
    assertThat(spill.written).isPositive();
    assertThat(spill.pages).isEmpty();
  }

  @Test
  void aStalledRuleWaitsOnDiskWhileTheOtherRunsAndThenSharesItsPassesAgain() {
    Random random = new Random(1);
    List<Event> all = new ArrayList<>();
    List<Event> overdue = new ArrayList<>();
    long maxBytes = 50_000;
    for (long tickNs = 0; tickNs < 200_000; tickNs += 1000) {
      List<Event> batch = new ArrayList<>();
      for (int i = 0; i < 400; i++) {
        Event event = event(random, i % 2, tickNs + 1 + random.nextInt(3000), all.size());
        (i % 20 == 1 ? overdue : batch).add(event);
        all.add(event);
      }
      add(batch);
      advance(maxBytes, tickNs, 0);
      assertThat(recorder.cutNs(0)).isEqualTo(tickNs);
      assertThat(inbox.memoryBytes()).isLessThanOrEqualTo(maxBytes);
    }
    assertThat(recorder.seen.get(1)).isEmpty();
    assertThat(inbox.lowestOffset(0)).isZero();
    int waiting = all.size() / 2 - overdue.size();
    assertThat(spill.pages.values().stream().mapToInt(page -> new Batch(page, null).count).sum())
        .isBetween(waiting * 10 / 11, waiting);
    assertThat(inbox.spilledBytes())
        .isEqualTo(spill.pages.values().stream().mapToLong(page -> page.length).sum());

    add(overdue);
    advance(maxBytes, 300_000, 300_000);
    assertSeenInOrder(all);
    assertThat(inbox.lowestOffset(0)).isEqualTo(Long.MAX_VALUE);
    assertThat(spill.pages).isEmpty();

    recorder.passes = 0;
    advance(maxBytes, 400_000, 400_000);
    assertThat(recorder.passes).isOne();
  }

  @Test
  void whileAllRulesAreStalledWhatAReaderAheadHasPassedGoesToDiskFirst() {
    long[] passedNs = {0};
    inbox.setLatecomers(
        new Inbox.Latecomers() {
          @Override
          public long passedNs() {
            return passedNs[0];
          }

          @Override
          public void take(EventBlock events) {}

          @Override
          public void take(GapNotice notice) {}
        });
    for (long tickNs = 1000; tickNs < 100_000; tickNs += 1000) {
      add(LongStream.range(tickNs, tickNs + 1000).mapToObj(ns -> event(0, ns)).toList());
      passedNs[0] = tickNs - 1000;
      advance(100_000, 0, 0);

      assertThat(spill.pages.values()).allMatch(page -> new Batch(page, null).maxNs <= passedNs[0]);
    }
    assertThat(spill.pages).isNotEmpty();
  }

  /** Each batch overlaps two before it, and instants have events of several batches. */
  @Test
  void theBatchesOfAStallGoToDiskAsTheyAre() {
    Random random = new Random(1);
    List<Event> all = new ArrayList<>();
    for (long tickNs = 0; tickNs < 10_000; tickNs += 100) {
      int first = all.size();
      while (all.size() < first + 1000) {
        all.add(event(random, all.size() % 2, tickNs + 1 + random.nextInt(300), all.size()));
      }
      add(all.subList(first, all.size()));
      advance(150_000, 0, 0);
    }
    assertThat(spill.pages.values())
        .hasSizeGreaterThan(80)
        .allMatch(page -> new Batch(page, null).count == 1000);

    advance(150_000, 20_000, 20_000);
    assertSeenInOrder(all);
    assertThat(spill.pages).isEmpty();
  }

  @Test
  void batchesThatAllSpanALongStretchAreTakenInBoundedWindows() {
    for (int batch = 0; batch < 10; batch++) {
      long firstNs = batch + 1L;
      add(LongStream.range(0, 20_000).mapToObj(i -> event(0, firstNs + 10 * i)).toList());
    }

    assertThat(inbox.advance(recorder, _ -> 1_000_000)).isTrue();
    assertThat(recorder.seen.getFirst()).hasSizeBetween(10_000, 65_536);
    advance(Long.MAX_VALUE, 1_000_000, 1_000_000);
    assertThat(recorder.seen.getFirst()).hasSize(200_000);
  }

  @Test
  void runsOnDiskThatAllSpanALongStretchAreTakenInWindowsThatFitTheMemory() {
    for (int run = 0; run < 100; run++) {
      long firstNs = run + 1L;
      add(LongStream.range(0, 2000).mapToObj(i -> event(0, firstNs + 100 * i)).toList());
      advance(0, 0, 0);
    }

    inbox.advance(recorder, _ -> 1_000_000);
    while (!spill.reads.isEmpty()) {
      spill.reads.remove().run();
    }
    assertThat(inbox.advance(recorder, _ -> 1_000_000)).isTrue();
    assertThat(recorder.seen.getFirst()).hasSizeBetween(1000, 4096);
    advance(0, 1_000_000, 1_000_000);
    assertThat(recorder.seen.getFirst()).hasSize(200_000);
  }

  @Test
  void aCrowdedInstantIsTakenInPiecesInTheOrderOfTheTrace() {
    Random random = new Random(1);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      events.add(event(random, i % 100 == 0 ? 1 : 0, i % 50 == 1 ? random.nextInt(40) : 20, i));
    }
    Collections.shuffle(events, random);
    inbox.limitCrowds(1 << 20, 1);
    for (int i = 0; i < events.size(); i += 500) {
      add(events.subList(i, i + 500));
      inbox.release(recorder::cutNs, 200_000);
    }
    GapNotice opened =
        new GapNotice.Opened(20, new Gap(1, "a", List.of("a"), 20, Gap.Reason.SILENT));
    GapNotice ended = new GapNotice.Ended(20, 1, 20, true);
    add(List.of(), opened, ended);

    List<Object> seen = recorder.seen.getFirst();
    for (int calls = 0; recorder.cutNs(0) < 50 || recorder.cutNs(1) < 50; calls++) {
      assertThat(calls).isLessThan(1000);
      int before = seen.size();
      inbox.advance(recorder, _ -> 50);
      assertThat(seen.size() - before).isLessThan(10_000);
      while (!spill.reads.isEmpty()) {
        spill.reads.remove().run();
      }
    }

    List<Object> between = seen.subList(seen.indexOf(opened) + 1, seen.indexOf(ended));
    assertThat(between)
        .hasSize((int) events.stream().filter(e -> e.rule == 0 && e.timeNs == 20).count());
    recorder.seen.forEach(all -> all.removeIf(each -> each instanceof GapNotice));
    assertSeenInOrder(events);
    assertThat(recorder.crowds.isAnyInside()).isFalse();
  }

  @Test
  void aWindowOfLargeEventsIsBoundedByItsBytes() {
    byte[] key = Keys.pack("0");
    byte[] large = Arrays.copyOf(key, 100_000);
    names.put(0, "a", 7);
    for (int timeNs = 1; timeNs <= 200; timeNs++) {
      router.route(typeOf(0), 0, timeNs, 0, 0, 0, large, 0, large.length, -1);
      add(List.of());
      inbox.release(recorder::cutNs, 1 << 20);
    }

    inbox.advance(recorder, _ -> 1000);

    assertThat(spill.reads).hasSizeBetween(1, 21);
    advance(1 << 20, 1000, 1000);
    assertThat(recorder.seen.getFirst()).hasSize(200);
  }

  @Test
  void noticesTakeTheirPlacesAroundTheEventsOfTheirInstant() {
    Gap gap = new Gap(1, "a", List.of("a"), 20, Gap.Reason.SILENT);
    GapNotice opened = new GapNotice.Opened(20, gap);
    GapNotice ended = new GapNotice.Ended(30, 1, 30, true);
    add(List.of(event(0, 40), event(0, 30)), ended);
    add(List.of(event(0, 20), event(0, 10)), opened);

    advance(0, 29, 0);
    advance(0, 50, 50);

    assertThat(recorder.seen.get(0))
        .containsExactly(event(0, 10), opened, event(0, 20), event(0, 30), ended, event(0, 40));
    assertThat(recorder.seen.get(1)).containsExactly(opened, ended);
  }

  @Test
  void aReplayAppliesNothingTwiceAndStartsAtTheFirstBatchThatIsStillNeeded() {
    recorder.cutsNs[0] = 20;
    recorder.cutsNs[1] = 10;
    add(List.of(event(0, 5), event(1, 10)));
    add(List.of(event(0, 20), event(1, 11), event(0, 35)));
    add(List.of(event(0, 21)));

    advance(Long.MAX_VALUE, 30, 30);

    assertThat(recorder.seen.get(0)).containsExactly(event(0, 21));
    assertThat(recorder.seen.get(1)).containsExactly(event(1, 11));
    assertThat(inbox.lowestOffset(0)).isOne();
  }

  @Test
  void aDamagedPageStopsItsRuleInsteadOfSkippingEvents() {
    add(List.of(event(1, 10)));
    advance(0, 50, 0);
    spill.pages.values().forEach(page -> page[page.length - 1] ^= 1);

    advance(0, 60, 60);

    assertThat(inbox.isDamaged()).isTrue();
    assertThat(recorder.cutNs(1)).isZero();
    assertThat(inbox.lowestOffset(0)).isZero();
  }
}
