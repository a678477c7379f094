package io.slicewatch.engine.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RouterTest {
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile(
              """
              event hold(account: key, hold: key)
              event close(account: key)
              event probe(account: key)
              event capture(hold: key)
              rule by_hold per hold { state s { on hold -> t } state t { on capture -> done } }
              rule by_hold_too per hold { state s { on hold -> t } state t { on hold fail "twice" } }
              rule by_both per account, hold {
                state s { on hold -> t } state t { on close or capture -> done } }
              rule closed per account { state s { on close -> t } state t { on probe fail "closed" } }
              """));

  private final SourceNames names = new SourceNames();

  RouterTest() {
    names.put(0, "source", 1);
  }

  private static void route(Router router, String type, long sequence, String... keys) {
    ByteWriter fields = new ByteWriter(64);
    for (String key : keys) {
      byte[] packed = Keys.pack(key);
      fields.writeRaw(packed, 0, packed.length);
    }
    int index = PROGRAM.typesNamed(type).getFirst().index();
    router.route(index, 0, 1, 0, 0, sequence, fields.array(), 0, fields.size(), -1);
  }

  private static int[] counts(Router router, int ranges) {
    int[] counts =
        IntStream.range(0, ranges)
            .mapToObj(router::take)
            .mapToInt(bytes -> bytes == null ? 0 : new Batch(bytes, null).count)
            .toArray();
    router.clear();
    return counts;
  }

  private static PositionRange rangeOf(String rule, Map<String, String> keys) {
    return Binding.of(PROGRAM.rulesNamed(rule).getFirst(), keys)
        .range(PROGRAM, PROGRAM.rulesNamed(rule).getFirst());
  }

  @Test
  void anEventGoesOnceToEachRangeThatItTouchesThoughRangesOverlap() {
    Random random = new Random(1);
    List<PositionRange> ranges = new ArrayList<>(List.of(PositionRange.ALL));
    for (int i = 0; i < 40; i++) {
      long first = random.nextLong();
      long last = first + (random.nextLong() >>> 4);
      ranges.add(new PositionRange(first, Long.compareUnsigned(last, first) < 0 ? -1L : last));
    }
    Router router = new Router(PROGRAM, ranges, names);
    for (int i = 0; i < 500; i++) {
      PositionRange hold = rangeOf("by_hold", Map.of("hold", "h" + i));
      PositionRange holdToo = rangeOf("by_hold_too", Map.of("hold", "h" + i));
      PositionRange both = rangeOf("by_both", Map.of("account", "a" + i, "hold", "h" + i));
      route(router, "hold", i, "a" + i, "h" + i);

      assertThat(counts(router, ranges.size()))
          .isEqualTo(
              ranges.stream()
                  .mapToInt(
                      r -> r.overlaps(hold) || r.overlaps(holdToo) || r.overlaps(both) ? 1 : 0)
                  .toArray());
    }
  }

  @Test
  void aSplitInsideAKeySharesItsReadersAndRepeatsItsOtherEvents() {
    PositionRange account = rangeOf("closed", Map.of("account", "hot"));
    long middle = account.first() + (1L << 31);
    Router router =
        new Router(
            PROGRAM,
            List.of(PositionRange.ALL.below(middle), PositionRange.ALL.from(middle)),
            names);

    for (int i = 0; i < 1000; i++) {
      route(router, "probe", i, "hot");
    }
    int[] readers = counts(router, 2);
    route(router, "close", 1000, "hot");

    assertThat(readers[0]).isBetween(400, 600).isEqualTo(1000 - readers[1]);
    assertThat(counts(router, 2)).containsExactly(1, 1);
  }

  @Test
  void aSourceIsSpelledOutUntilEveryReceiverHasMetIt() {
    Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
    route(router, "close", 0, "a");
    BitSet first = new BitSet();

    assertThat(namesASource(router.take(0, List.of(first)))).isTrue();
    assertThat(namesASource(router.take(0, List.of(first)))).isFalse();
    assertThat(namesASource(router.take(0, List.of(first, new BitSet())))).isTrue();
  }

  @Test
  void sourcesThatHaveComeAndGoneAreForgotten() {
    SourceNames many = new SourceNames();
    for (int ref = 0; ref < 200_000; ref++) {
      many.put(ref, "job", ref);
      many.forgetIfMany();
      assertThat(many.size()).isLessThanOrEqualTo(65_536);
    }
    many.put(7, "job", 7);

    assertThat(many.incarnation(7)).isEqualTo(7);
  }

  @Test
  void aSourceWithAHighNumberIsSpelledOutInEveryBatchAndTakesNoRoomInTables() {
    Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
    int close = PROGRAM.typesNamed("close").getFirst().index();
    byte[] key = Keys.pack("a");
    Sources sources = new Sources();
    SourceRefs refs = new SourceRefs();
    List<Batch> batches = new ArrayList<>();
    for (String name : List.of("first", "second")) {
      int number = names.put(Integer.MAX_VALUE - 1, name, 5);
      router.route(close, 0, 30, 0, number, 0, key, 0, key.length, -1);
      batches.add(new Batch(Objects.requireNonNull(router.take(0)), refs));
      batches.getLast().learnNames(sources);
      router.clear();
      names.forgetIfMany();
    }
    Unpacked events = new Unpacked();
    batches.forEach(batch -> batch.unpack(0, 1, events));

    assertThat(sources.name(events.source(0))).isEqualTo("first");
    assertThat(sources.name(events.source(1))).isEqualTo("second");
  }

  private static boolean namesASource(byte @Nullable [] batch) {
    return new Batch(Objects.requireNonNull(batch), null).names().hasMore();
  }

  @Test
  void aLateEventKeepsItsOriginalTimeAndATracedOneItsTraceId() {
    Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
    byte[] key = Keys.pack("a");
    byte[] traced = Arrays.copyOf(key, key.length + EventBlock.TRACE_ID_BYTES);
    traced[traced.length - 1] = 42;
    int close = PROGRAM.typesNamed("close").getFirst().index();
    router.route(close, EventBlock.LATE, 20, 10, 0, 1, key, 0, key.length, -1);
    router.route(close, 0, 30, 0, 0, Long.MAX_VALUE, traced, 0, key.length, key.length);

    Batch batch = new Batch(Objects.requireNonNull(router.take(0)), null);
    EventBlock block = new EventBlock(2);
    Unpacked events = new Unpacked();
    batch.unpack(1, 2, events);
    batch.unpack(0, 1, events);
    events.addTo(block, 1);
    events.addTo(block, 0);

    assertThat(block.flags(0)).isEqualTo(EventBlock.LATE);
    assertThat(block.originalTimeNs(0)).isEqualTo(10);
    assertThat(block.sequence(1)).isEqualTo(Long.MAX_VALUE);
    assertThat(block.bytes(1)[block.traceOffset(1) + 15]).isEqualTo((byte) 42);
    assertThat(Keys.unpack(block.bytes(0), block.offset(0))).isEqualTo("a");
    assertThat(Keys.unpack(block.bytes(1), block.offset(1))).isEqualTo("a");
  }
}
