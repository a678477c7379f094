package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.NewerFormatException;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictModel;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What random traces do not show: the contents of evidence, rule changes, and refusals. */
class EngineCasesTest {
  private static final String SETTLED =
      """
      event hold(hold: key)
      event capture(hold: key, amount: decimal)
      event release(hold: key)
      rule settled per hold {
        state start    { on hold -> open }
        state open     { on capture -> captured  on release -> done  after 30s fail "open" -> done }
        state captured { on capture fail "twice"  after 3m -> done }
      }
      """;

  @Test
  void aTimeoutShowsTheOpeningEventAndWhatWasExpected() {
    EngineDriver driver = new EngineDriver(SETTLED);
    driver.emit(SECOND, "hold", "hold", "h1");
    driver.advance(31 * SECOND);

    Verdict verdict = driver.verdicts.getFirst();
    assertThat(verdict.binding()).isEqualTo(Map.of("hold", "h1"));
    assertThat(verdict.evidence())
        .containsExactly(
            new Evidence.Event("hold", "app", SECOND, "start", "open", Map.of(), ""),
            new Evidence.Deadline(31 * SECOND, "open", "done", List.of("capture", "release")));
  }

  @Test
  void aTimeoutShowsTheFieldsThatItsRuleAsksFor() {
    EngineDriver driver =
        new EngineDriver(
            """
            event paid(order: key, amount: decimal, shop: text)
            event shipped(order: key)
            rule ships per order {
              show amount, shop
              expect paid followed by shipped within 30s
            }
            """);
    driver.emit(SECOND, "paid", "order", "o1", "amount", new BigDecimal("12.5"), "shop", "Corner");
    driver.emit(SECOND + 1, "paid", "order", "o2", "amount", BigDecimal.ONE, "shop", "\"B\"");
    driver.advance(32 * SECOND);

    Verdict first = driver.verdicts.getFirst();
    Verdict second = driver.verdicts.getLast();
    assertThat(first.toJson()).contains("\"variables\":{\"amount\":\"12.5\",\"shop\":\"Corner\"}");
    assertThat(Verdict.fromBytes(first.toBytes())).isEqualTo(first);
    VerdictModel model = new VerdictModel(first);
    ByteWriter blanks = new ByteWriter(64);
    assertThat(model.writeBlanks(second, blanks)).isTrue();
    assertThat(
            model.fill(
                second.id(), second.timeNs(), new ByteReader(blanks.array(), 0, blanks.size())))
        .isEqualTo(second);
    ByteWriter line = new ByteWriter(64);
    model
        .stencil()
        .write(
            second.id().high(),
            second.id().low(),
            second.timeNs(),
            new ByteReader(blanks.array(), 0, blanks.size()),
            line);
    assertThat(line.toArray()).asString().isEqualTo(second.toJson() + "\n");
  }

  @Test
  void variablesAreShownAsTheFailingStepFoundThem() {
    EngineDriver driver =
        new EngineDriver(
            """
            event e(k: key, note: text)
            rule r per k {
              show count, last
              var count: int = 0
              var last: text = ""
              var unasked: int = 0
              state s {
                on e if count == 1 set count = 0, last = note fail "again"
                on e set count = count + 1, last = note
              }
            }
            """);
    driver.emit(SECOND, "e", "k", "a", "note", "first");
    driver.emit(2 * SECOND, "e", "k", "a", "note", "second");
    driver.advance(3 * SECOND);

    assertThat(driver.verdicts.getFirst().evidence().getLast().variables())
        .isEqualTo(Map.of("count", "1", "last", "first"));
  }

  @Test
  void twoFailuresThatLookAlikeHaveTheirOwnIdsAndShowTheirFields() {
    EngineDriver driver = new EngineDriver(SETTLED);
    driver.emit(0, "hold", "hold", "h1");
    for (int i = 0; i < 3; i++) {
      driver.emit(SECOND, "capture", "hold", "h1", "amount", new BigDecimal("12.5"));
    }
    driver.advance(SECOND);

    assertThat(driver.verdicts).extracting(Verdict::id).hasSize(2).doesNotHaveDuplicates();
    Map<String, String> fields = Map.of("hold", "h1", "amount", "12.5");
    assertThat(driver.verdicts.getFirst().evidence())
        .containsExactly(
            new Evidence.Event("hold", "app", 0, "start", "open", Map.of(), ""),
            new Evidence.Event("capture", "app", SECOND, "open", "captured", Map.of(), ""),
            new Evidence.Event("capture", "app", SECOND, "captured", "captured", fields, ""));
  }

  @Test
  void instancesOfAChangedRuleFinishUnderItsOldTextAndARemovedRuleForgetsThem() {
    List<AppliedRules> history = new ArrayList<>(List.of(applied(SETTLED, 0)));
    EngineDriver driver =
        new EngineDriver(Program.of(history, 1), PositionRange.ALL, RowEngine.FAMILY_SIZE);
    driver.emit(SECOND, "hold", "hold", "old");
    driver.advance(SECOND);

    history.add(applied(SETTLED.replace("30s", "5s"), 10 * SECOND));
    history.add(applied("event hold(hold: key)", 50 * SECOND));
    driver.engine.setProgram(Program.of(history, 1));
    driver.emit(10 * SECOND, "hold", "hold", "new");
    driver.emit(44 * SECOND, "hold", "hold", "just in time");
    driver.emit(45 * SECOND, "hold", "hold", "forgotten");
    driver.advance(100 * SECOND);

    assertThat(driver.summaries())
        .containsExactlyInAnyOrder("[old] 31 open", "[new] 15 open", "[just in time] 49 open");
    assertThat(driver.engine.rows()).isZero();
  }

  @Test
  void rowsLargerThanAPageAreKeptSpilledAndRestored() {
    String rules =
        """
        event say(a: key, b: key, words: text)
        rule repeats per a, b {
          var last: text = ""
          state start { on say if words == last fail "again"  on say set last = words }
        }
        """;
    EngineDriver driver = new EngineDriver(rules).exhaustMemory();
    for (int i = 0; i < 40; i++) {
      driver.emit(
          i * SECOND,
          "say",
          "a",
          "é".repeat(256),
          "b",
          "#" + i % 20,
          "words",
          "w".repeat(i * 500 + 1));
      driver.advance(i * SECOND);
    }
    assertThat(driver.engine.coldBytes()).isGreaterThan(200_000);

    EngineDriver restored = new EngineDriver(rules).restore(driver.snapshot());
    for (EngineDriver each : List.of(driver, restored)) {
      each.emit(
          50 * SECOND, "say", "a", "é".repeat(256), "b", "#1", "words", "w".repeat(21 * 500 + 1));
      each.emit(
          51 * SECOND, "say", "a", "é".repeat(256), "b", "#2", "words", "w".repeat(21 * 500 + 1));
      each.advance(60 * SECOND);
      assertThat(each.verdicts).extracting(Verdict::timeNs).containsExactly(50 * SECOND);
    }
  }

  @Test
  void aDamagedOrIncompleteSnapshotIsRefused() {
    EngineDriver driver = new EngineDriver(SETTLED);
    driver.emit(0, "hold", "hold", "h1");
    driver.advance(0);
    List<byte[]> chunks = driver.snapshot();
    List<byte[]> low = EngineDriver.drain(driver.engine.snapshot(PositionRange.part(0, 2)));
    driver.advance(1);
    List<byte[]> atTwoCuts = new ArrayList<>(low);
    atTwoCuts.addAll(EngineDriver.drain(driver.engine.snapshot(PositionRange.part(1, 2))));

    assertRefused(SETTLED, chunks.subList(0, 2), "lacks its end");
    assertRefused(SETTLED, List.of(chunks.get(0), chunks.get(2)), "in place of chunk 1");
    assertRefused(SETTLED, low, "do not cover");
    assertRefused(SETTLED, atTwoCuts, "different cuts");
    assertRefused(SETTLED.replace("30s", "5s"), chunks, "program lacks");
    chunks.get(1)[4] ^= 1;
    assertRefused(SETTLED, chunks, "damaged");
  }

  @Test
  void aSnapshotOfANewerReleaseIsNotTakenForADamagedOne() {
    byte[] head = new EngineDriver(SETTLED).snapshot().getFirst();
    ByteWriter newer = new ByteWriter(head.length);
    newer.writeByte(Chunks.VERSION + 1);
    newer.writeRaw(head, 1, head.length - 1 - Long.BYTES);

    assertThatThrownBy(() -> new EngineDriver(SETTLED).restore(List.of(Chunks.seal(newer))))
        .isInstanceOf(NewerFormatException.class);
  }

  @Test
  void aDigestTellsVariablesAndDeadlinesApart() {
    String rules =
        """
        event put(k: key, n: int)
        rule last per k {
          var value: int = 0
          state start { on put set value = n -> kept }
          state kept  { after 1h -> done }
        }
        """;
    Set<List<Long>> digests = new HashSet<>();
    for (long[] trace : new long[][] {{1, 2, 0}, {2, 1, 0}, {1, 3, 0}, {1, 2, 1}}) {
      EngineDriver driver = new EngineDriver(rules);
      driver.emit(0, "put", "k", "a", "n", trace[0]);
      driver.emit(trace[2], "put", "k", "b", "n", trace[1]);
      driver.advance(SECOND);
      digests.add(driver.digests());
    }
    assertThat(digests).hasSize(4);
  }

  @Test
  void anEventBehindTheCutAndAClosedEngineAreRefused() {
    EngineDriver driver = new EngineDriver(SETTLED);
    driver.advance(SECOND);
    driver.emit(SECOND, "hold", "hold", "h1");

    assertThatThrownBy(driver::flush).hasMessageContaining("not after the cut");
    driver.close();
    assertThatThrownBy(driver::flush).hasMessageContaining("closed");
  }

  private static AppliedRules applied(String text, long fromNs) {
    return new AppliedRules(RuleSet.compile(text), fromNs, Set.of());
  }

  private static void assertRefused(String rules, List<byte[]> chunks, String why) {
    assertThatThrownBy(() -> new EngineDriver(rules).restore(chunks))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(why);
  }
}
