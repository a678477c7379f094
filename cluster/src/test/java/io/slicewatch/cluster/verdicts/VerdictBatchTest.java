package io.slicewatch.cluster.verdicts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VerdictBatchTest {
  private static final long NOON_NS = 1_799_064_000_000_000_000L;
  private static final List<String> TEXTS =
      List.of(
          "",
          "a",
          "b",
          "say \"no\"",
          "back\\slash/",
          "\u0001\n\u007f",
          "né",
          "😀",
          "w".repeat(200));

  private final RandomGenerator random = new SplittableRandom(1);

  /** Of how many choices one strays from the usual story. */
  private int strayOneIn;

  @Test
  void verdictsAndTheirJsonSurviveABatchAndTheRemovalOfAnyOfThem() {
    BatchBuilder builder = new BatchBuilder();
    for (int round = 0; round < 300; round++) {
      strayOneIn = 2 << random.nextInt(8);
      List<Verdict> verdicts = Stream.generate(this::verdict).limit(1 + round % 60).toList();
      verdicts.forEach(builder::add);
      byte[] batch = builder.take();
      while (!verdicts.isEmpty()) {
        assertHolds(batch, verdicts);
        BitSet repeats = BitSet.valueOf(new long[] {random.nextLong()});
        batch = VerdictBatch.without(batch, repeats);
        verdicts =
            IntStream.range(0, verdicts.size())
                .filter(i -> !repeats.get(i))
                .mapToObj(verdicts::get)
                .toList();
      }
    }
  }

  @Test
  void aStormOfTwoStoriesTakesLittleMoreThanItsKeys() {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < 1000; i++) {
      Map<String, String> binding = Map.of("hold", new UUID(i, i).toString());
      Evidence deadline = new Evidence.Deadline(NOON_NS + i, "open", "done", List.of("release"));
      builder.add(
          new Verdict(
              new VerdictId(i, i),
              Verdict.Kind.VIOLATION,
              new Verdict.Rule(
                  "settled", 1, "payments", "page", "https://example.com/holds", false),
              binding,
              NOON_NS + i,
              NOON_NS + i,
              i % 2 == 0 ? "neither captured nor released" : "still open",
              List.of(deadline),
              "",
              List.of()));
    }
    assertThat(builder.take().length / 1000).isLessThan(VerdictBatch.HEADER_BYTES + 36 + 5);
  }

  private static void assertHolds(byte[] batch, List<Verdict> verdicts) {
    List<Verdict> read = new ArrayList<>();
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
      read.add(verdict.verdict());
    }
    ByteWriter lines = new ByteWriter(0);
    VerdictBatch.writeJson(batch, lines);

    assertThat(read).isEqualTo(verdicts);
    assertThat(new String(lines.toArray(), UTF_8))
        .isEqualTo(
            verdicts.stream().map(each -> each.toJson() + "\n").collect(Collectors.joining()));
  }

  private Verdict verdict() {
    long timeNs = time();
    List<Evidence> evidence = new ArrayList<>();
    for (int i = strays() ? 1 : 0; i < 3; i++) {
      evidence.add(
          (i == 2) == strays()
              ? new Evidence.Event(word(), text(), time(), word(), word(), map(), trace(i))
              : new Evidence.Deadline(timeNs, word(), word(), List.of(word())));
    }
    return new Verdict(
            new VerdictId(random.nextLong(), random.nextLong()),
            strays() ? Verdict.Kind.INCONCLUSIVE : Verdict.Kind.VIOLATION,
            new Verdict.Rule("rule", strays() ? 1 : 2, word(), "", "", strays()),
            map(),
            timeNs,
            time(),
            word(),
            evidence,
            word(),
            strays() ? List.of(new Verdict.Gap("g", word(), 0, Verdict.Gap.OPEN, "")) : List.of())
        .withSequence(
            timeNs % 3 == 0
                ? null
                : new Verdict.Sequence(Long.rotateLeft(timeNs % 5, 62), timeNs >>> 1));
  }

  private Map<String, String> map() {
    Map<String, String> map = new LinkedHashMap<>();
    for (int left = strays() ? random.nextInt(4) : 2; left > 0; left--) {
      map.put(word() + left, text());
    }
    return map;
  }

  private String trace(int entry) {
    return (entry == 0) == strays() ? "" : "t" + random.nextInt(2);
  }

  private long time() {
    return switch (random.nextInt(4)) {
      case 0 -> NOON_NS;
      case 1 -> NOON_NS + random.nextLong(1000) * 1_000_000;
      case 2 -> NOON_NS - random.nextLong(NOON_NS);
      default -> random.nextLong();
    };
  }

  private String word() {
    return strays() ? text() : "usual";
  }

  private String text() {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }

  private boolean strays() {
    return random.nextInt(strayOneIn) == 0;
  }
}
