package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How doubt is kept, in memory and in snapshots. */
class StoredDoubtTest {
  private static final String RULE =
      """
      event a(k: key, n: int) event b(k: key)
      rule r per k {
        var v: int = 0
        state s { on a set v = n -> t }
        state t { on b -> done  after 10s fail "late" -> done }
      }
      """;

  /** Cut at 20 s, with gap 7 of b open since 0 s, an a at 1 s, and one that was lost at 15 s. */
  private static final String FIRST_FORMAT =
      """
      AQABLAEAGPridpO0AAAAAAAAAAAABwAAAARnb25lAAAAAQAAAAFiGPridpO0AAAAAQABNAEBGPridpO0AAAAAAAA
      AAAABwAAAARnb25lAAAAAQAAAAFiGPridpO0AAAAf/////////8BBAAAtJN24voY/v/fxK3ijoXOAQAAtJN24voY
      /////////3//////////fwAAAQEEBFWHHWoA1sUReuL6GACA4LqEvwMBAwMAAQQAgOiN3Yyf8foxAQH/////////
      //8B////////////AQEzAQEY+uJ6EcXWAGJXTrlVCGPpAAAAA2FwcAAAAAEAAAABYRj64noRxdYABxj64noRxdYA
      ALrRZXzi+hgAAQEEBETlTQQAyk7PduL6GICQ38BKVwGCpOX4++8eyT5fpj3jzmRSAK5aI3ni+hgAAAFy3MVtA4Ge
      xk4AAAAAAQFrBGhlbGQEbGF0ZQKAkN/ASgFzAXQAAWEDYXBwAAAAAXQEZG9uZQEBAWIAAA==
      """;

  /** The same, as the first release wrote it. */
  private static final String SECOND_FORMAT =
      """
      AgABLAEAGPridpO0AAAAAAAAAAAABwAAAARnb25lAAAAAQAAAAFiGPridpO0AAAAAQABNAEBGPridpO0AAAAAAAA
      AAAABwAAAARnb25lAAAAAQAAAAFiGPridpO0AAAAf/////////8BBAAAtJN24voY/v/fxK3ijoXOAQAAtJN24voY
      /////////3//////////fwEBBARVhx1qANbFEXri+hgAgOC6hL8DAQMDAAEEAIDojd2Mn/H6MQEB////////////
      Af///////////wEBMwEBGPriehHF1gBiV065VQhj6QAAAANhcHAAAAABAAAAAWEY+uJ6EcXWAAcY+uJ6EcXWAAC6
      0WV84voYAAEBBARE5U0EAMpOz3bi+hiAkN/ASlcBgqTl+PvvHsk+X6Y9485kUgCuWiN54voYAAABctzFbQOBnsZO
      AAAAAAEBawRoZWxkBGxhdGUCgJDfwEoBcwF0AAFhA2FwcAAAAAF0BGRvbmUBAQFiAAAA
      """;

  /** The chunks of a snapshot with a held-back violation, and a note of an ended instance. */
  private static final String FOURTH_FORMAT =
      """
      BQAAAAAAAAAAAAAAAAAAAAAAAP//////////AYCg3rznnvH6MdRq3gMAAAAA,
      BQQBygEAA4GABBUEROVNYEagS/ozxR91JJf+LKiwAM2lAQCU6Qp34voYCADKTs924voYgKjWuQeNAQJ1H8Uz+kug
      Rs0AsKgs/pckAJTpCnfi+hgAAAFyt4YWeii5CpsAAAAAAQFrBGhlbGQPb3BlbiBhZnRlciBsb2NrAoCo1rkHBXN0
      YXJ0CWZvcmJpZGRlbgAEbG9jawNhcHAAAAAJZm9yYmlkZGVuCWZvcmJpZGRlbgAEb3BlbgNhcHABAWsEaGVsZAAA
      AAGUOJwLMfsY1UQUmQAAAAA=,
      BQQCLAAEAQUFOXNONBoBAQBehEZ34voYACgfgnfi+hgAuBhtvOL6GAC4GG284voYQhyqbAAAAAA=,
      BQMDhQOCAgQAATkCABj64naTtAAAAAAAAAAAAAcAAAAEZ29uZQAAAAIAAAAGdW5sb2NrAAAABG9wZW4Y+uJ2k7QA
      AAABAAFJAgEY+uJ2k7QAAAAAAAAAAAAHAAAABGdvbmUAAAACAAAABnVubG9jawAAAARvcGVuGPridpO0AAAAf///
      //////8AAAAAAAAAAAEIAAC0k3bi+hj+/9/EreKOhc4BAAC0k3bi+hj/////////f/////////9/AAAAAAAAAIAA
      AQAByMs7e+L6GAAAAAAAAACAAQAAtJN24voYAcjLO3vi+hj/////////fwAAAAAAAACA/////////38AAAAAAAAA
      gAIAAAAAAAAAgAAAAAAAAACAAAAAAAAAAIAAAAAAAAAAgAAAAAAAAACAAAAAAAAAAIAAAAAAAAAAgAAAAAAAAACA
      AAAAAAAAAIAAAAAAAAAAgAAAAAAAAACAAAAAAAAAAIAAAAAAAAAAgAAAAAAAAACAAAAAAAAAAIAAAAAAAAAAgF1g
      81cAAAAA,
      BQEEALeGFnoouQqbAAECFYCo9vTZnfH6MYABA2FwcAAAAAAAAAAAAJABBETlTQDtD5EwAAAAAA==,
      BQIFASn4LA4AAAAA
      """;

  @Test
  void aViolationThatTheFourthFormatHeldBackIsReported() {
    List<Verdict> verdicts = new ArrayList<>();
    Program program =
        Program.of(
            RuleSet.compile(
                """
                event lock(k: key) event unlock(k: key) event open(k: key)
                rule r per k { expect no open after lock until unlock }
                """));
    try (Engine engine = Engine.create(program, PositionRange.ALL, new Sources(), verdicts::add)) {
      Restore restore = engine.restore();
      Arrays.stream(FOURTH_FORMAT.split(",", -1))
          .forEach(chunk -> restore.add(Base64.getMimeDecoder().decode(chunk)));
      restore.finish();
      engine.apply(new GapNotice.Dismissed(at(21), 7), BitSet.valueOf(new long[] {1}));

      assertThat(Tallyfin.summaries(verdicts)).containsExactly("r held 2 open after lock");
    }
  }

  @Test
  void aSnapshotTakesDoubtOutInPiecesThatCountInTheBudget() {
    Program program = Program.of(RuleSet.compile(RULE));
    BitSet rules = BitSet.valueOf(new long[] {1});
    Sources sources = new Sources();
    EventBlock drops = new EventBlock(20_000);
    while (!drops.isFull()) {
      byte[] key = Keys.pack("k" + drops.size());
      drops.markLost(
          drops.add(
              program.typesNamed("a").getFirst().index(),
              at(1),
              sources.intern("app", 0),
              drops.size(),
              key,
              0));
    }
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, _ -> {})) {
      engine.apply(drops, rules);
      engine.advance(rules, at(2));
      long usualBytes = engine.gaps().bytes();

      try (Snapshot snapshot = engine.snapshot(PositionRange.ALL)) {
        assertThat(engine.gaps().bytes()).isGreaterThan(usualBytes + (1 << 20));
        assertThat(engine.gaps().snapshot()).hasSizeLessThan(1_000);
        assertThat(snapshot.nextChunk()).isNotNull();
      }

      assertThat(engine.gaps().bytes()).isEqualTo(usualBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FIRST_FORMAT, SECOND_FORMAT})
  void anOlderFormatKeepsItsGapsCasesAndHeldBackViolations(String saved) {
    List<Verdict> verdicts = new ArrayList<>();
    Program program = Program.of(RuleSet.compile(RULE));
    BitSet rules = BitSet.valueOf(new long[] {1});
    try (Engine engine = Engine.create(program, PositionRange.ALL, new Sources(), verdicts::add)) {
      engine.advance(rules, at(20));
      engine.gaps().restore(Base64.getMimeDecoder().decode(saved), engine.range());
      engine.apply(new GapNotice.Ended(at(21), 7, at(21), true), rules);
      engine.advance(rules, at(99));

      assertThat(Tallyfin.summaries(verdicts)).containsExactly("r held 11 late", "r lost 25 late");
      assertThat(engine.holdsNothing(0)).isTrue();
    }
  }

  @Test
  void aBindingMapAgreesWithATreeMapAsItGrowsAndShrinks() {
    SplittableRandom random = new SplittableRandom(1);
    Room room = new Room();
    BindingMap map = new BindingMap(room, Tallyfin.PROGRAM, new int[] {1});
    Map<Binding, Long> dues = new TreeMap<>();
    for (int i = 0; i < 60_000; i++) {
      Binding binding = pair(random.nextInt(50), random.nextInt(400));
      if (random.nextInt(4) == 0) {
        map.remove(binding);
        dues.remove(binding);
      } else {
        dues.put(binding, random.nextLong(1_000_000));
        map.put(binding, valueFor(dues.get(binding)), dues.get(binding));
      }
    }
    Binding parent = pair(3, 0).project(1);

    assertThat(containing(map, parent))
        .isEqualTo(dues.keySet().stream().filter(binding -> binding.contains(parent)).toList());
    List<Long> inOrder = new ArrayList<>();
    for (Binding due = map.firstDueBy(1_000_000); due != null; due = map.firstDueBy(1_000_000)) {
      inOrder.add(map.firstDueNs());
      assertThat(map.get(due)).isEqualTo(valueFor(dues.getOrDefault(due, 0L)));
      map.remove(due);
    }
    assertThat(inOrder).isEqualTo(dues.values().stream().sorted().toList());
    assertThat(room.usedBytes()).isLessThan(20_000);
    map.trim();
    assertThat(room.usedBytes()).isZero();
  }

  @Test
  void aBindingMapThatEntriesPassThroughKeepsItsSize() {
    Room room = new Room();
    BindingMap map = new BindingMap(room, Tallyfin.PROGRAM, new int[] {1});
    int live = 50_000;
    long fullBytes = 0;
    for (int i = 0; i < 4 * live; i++) {
      map.put(pair(i % 1000, i), valueFor(60L * i + 30), i);
      if (i >= live) {
        Binding oldest = pair((i - live) % 1000, i - live);
        assertThat(map.get(oldest)).isEqualTo(valueFor(60L * (i - live) + 30));
        map.remove(oldest);
      }
      fullBytes = i == 2 * live ? room.usedBytes() : fullBytes;
    }

    assertThat(room.usedBytes()).isLessThan(fullBytes * 5 / 4);
    assertThat(containing(map, pair(3, 0).project(1))).hasSize(live / 1000);
    map.clear();
    assertThat(room.usedBytes()).isZero();
  }

  private static byte[] valueFor(long dueNs) {
    byte[] value = new byte[(int) (dueNs % 60)];
    Arrays.fill(value, (byte) dueNs);
    return value;
  }

  private static Binding pair(int parent, int child) {
    byte[] first = Keys.pack("parent " + parent);
    byte[] second = Keys.pack("child " + child);
    byte[] keys = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, keys, first.length, second.length);
    return new Binding(3, keys);
  }

  private static List<Binding> containing(BindingMap map, Binding event) {
    List<Binding> found = new ArrayList<>();
    map.forEachContaining(event, found::add);
    return found.stream().sorted().toList();
  }
}
