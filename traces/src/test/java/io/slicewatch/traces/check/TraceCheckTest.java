package io.slicewatch.traces.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceOptions;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class TraceCheckTest {
  private static final long START_NS = 1_799_056_800_000_000_000L;
  private static final long SECOND_NS = 1_000_000_000;
  private static final RuleSet SETTLED =
      RuleSet.compile(
          """
          event hold(hold: key) event capture(hold: key)
          rule settled per hold { expect hold followed by capture within 30s }
          """);

  @TempDir Path temp;

  private List<Verdict> check(
      RuleSet rules, String trace, OptionalLong untilNs, int threads, long sortBytes) {
    List<Verdict> verdicts = Collections.synchronizedList(new ArrayList<>());
    new TraceCheck(rules, TraceOptions.DEFAULT, untilNs, new Resources(threads, sortBytes, temp))
        .run(new TraceInput(new ByteArrayInputStream(trace.getBytes(UTF_8))), verdicts::add);
    verdicts.sort(Comparator.comparing(Verdict::id));
    return verdicts;
  }

  private static String json(List<TraceEvent> events) {
    return events.stream()
        .map(event -> {
          Map<String, Object> line = new TreeMap<>(event.fields());
          line.put("event", event.type());
          line.put("source", event.source());
          line.put("time", Instant.EPOCH.plusNanos(event.timeNs()).toString());
          if (event.tagNs() != TraceEvent.NO_TAG) {
            line.put("after", Instant.EPOCH.plusNanos(event.tagNs()).toString());
          }
          return JsonMapper.shared().writeValueAsString(line);
        })
        .collect(Collectors.joining("\n"));
  }

  /** With each source's lines together, a file is as far from the trace's order as can be. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void agreesWithTheReferenceOnAnyNumberOfThreadsAndFromDisk(boolean bySource) {
    int found = 0;
    for (int seed = 0; seed < 12; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RuleSet rules = RuleSet.compile(new RandomRules(random, SECOND_NS).file(3));
      List<TraceEvent> events =
          new ArrayList<>(new RandomTraces(random, SECOND_NS, 4).generate(rules, START_NS, 6000));
      if (bySource) {
        events.sort(Comparator.comparing(TraceEvent::source).reversed());
      }
      long untilNs = TraceEvent.inTraceOrder(events).getLast().timeNs() + 5 * SECOND_NS;
      String trace = json(events).replace("\n", " ".repeat(200) + "\n");

      List<Verdict> plain = check(rules, trace, OptionalLong.of(untilNs), 1, 1 << 30);
      List<Verdict> spread = check(rules, trace, OptionalLong.of(untilNs), 3, 20_000);

      assertThat(plain.stream().map(TraceCheckTest::finding).sorted().toList())
          .as("seed %d", seed)
          .isEqualTo(Interpreter.check(rules, events, untilNs));
      assertThat(spread).as("seed %d", seed).isEqualTo(plain);
      found += plain.size();
    }
    assertThat(found).isGreaterThan(1000);
    assertThat(temp).isEmptyDirectory();
  }

  private static Finding finding(Verdict v) {
    return new Finding(v.isViolation(), v.rule().name(), v.binding(), v.timeNs(), v.message());
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_001, 30_000})
  void aRunOfOverAThousandLostLinesIsOneGapWithAllItsSuspects(int lost) {
    String line =
        "{\"event\":\"%s\",\"source\":\"%1$s\",\"time\":%d,\"hold\":\"%s\",\"lost\":%b}\n";
    StringBuilder trace = new StringBuilder();
    for (int i = 0; i < lost; i++) {
      trace.append(line.formatted("hold", 1799056800, "h" + i, false));
      trace.append(line.formatted("capture", 1799056801, "h" + i, true));
    }
    trace.append(line.formatted("hold", 1799056802, "afterwards", false));
    OptionalLong untilNs = OptionalLong.of(START_NS + 60 * SECOND_NS);

    List<Verdict> verdicts = check(SETTLED, trace.toString(), untilNs, 3, 1 << 20);

    assertThat(verdicts)
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::binding)
        .containsExactly(Map.of("hold", "afterwards"));
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.binding().isEmpty())
        .extracting(Verdict::lostEvents)
        .containsExactly(lost > 1_000 ? lost : 0L);
    assertThat(verdicts).filteredOn(Verdict::suspect).hasSize(lost);
    if (lost > 1_000) {
      assertThat(verdicts).hasSize(lost + 2);
    }
    assertThat(check(SETTLED, trace.toString(), untilNs, 1, 1 << 30)).isEqualTo(verdicts);
  }

  @Test
  void aTableWithNoSourcesIsSortedByTimeAndThenByPlace() {
    StringBuilder newestFirst = new StringBuilder("hold,event,time\n");
    for (int hold = 40_000; hold > 0; hold--) {
      long timeS = START_NS / SECOND_NS + hold;
      int capturedAfterS = hold == 7 ? 31 : hold == 8 ? 0 : 20;
      newestFirst.append(hold + ",capture," + (timeS + capturedAfterS) + "\n");
      newestFirst.append(hold + ",hold," + timeS + "\n");
    }

    for (long sortBytes : new long[] {1 << 30, 20_000}) {
      assertThat(check(SETTLED, newestFirst.toString(), OptionalLong.empty(), 3, sortBytes))
          .extracting(verdict -> verdict.binding().get("hold"))
          .containsExactlyInAnyOrder("7", "8");
    }
  }

  @Test
  void deadlinesFireUpToWhereTimeStops() {
    String hold = "{\"event\":\"hold\",\"time\":1799056800,\"hold\":\"h\"}\n";
    long deadlineNs = START_NS + 30 * SECOND_NS;
    assertThat(check(SETTLED, hold, OptionalLong.empty(), 1, 1 << 20)).isEmpty();
    assertThat(check(SETTLED, hold, OptionalLong.of(deadlineNs - 1), 1, 1 << 20)).isEmpty();
    assertThat(check(SETTLED, hold, OptionalLong.of(deadlineNs), 1, 1 << 20))
        .extracting(Verdict::timeNs)
        .containsExactly(deadlineNs);
    String undeclared = "{\"event\":\"tick\",\"time\":1799056830000}";
    assertThat(check(SETTLED, hold + undeclared, OptionalLong.empty(), 1, 1 << 20)).hasSize(1);
  }

  @Test
  void valuesThatOnlyLookAlikeArePointedOut() {
    RuleSet rules =
        RuleSet.compile(
            """
            event trip(id: key, to: text)
            rule far per id { state s { on trip if to == "São Paulo" fail "Oslo" } }
            """);
    String trace =
        Stream.of("p1,São Paulo", "p2,OSLO", "P1,Rome", "p3,Sa\u0303o\u00A0Paulo", "p4,são paulo.")
            .collect(
                Collectors.joining("\ntrip,1799056800,", "event,time,id,to\ntrip,1799056800,", ""));

    TraceCheck.Result result =
        new TraceCheck(
                rules, TraceOptions.DEFAULT, OptionalLong.empty(), new Resources(1, 1 << 20, temp))
            .run(new TraceInput(new ByteArrayInputStream(trace.getBytes(UTF_8))), _ -> {});

    assertThat(result.violations()).isOne();
    assertThat(result.lookAlikes())
        .satisfiesExactly(
            note ->
                assertThat(note)
                    .startsWith("line 4: field 'id' is \"P1\", which looks like \"p1\" on line 2"),
            note -> assertThat(note).startsWith("line 5: field 'to'").contains("in the rules"),
            note -> assertThat(note).startsWith("line 6: field 'to'").contains("in the rules"));
  }

  @Test
  void timesBefore1970AndEmptyInputsWork() {
    String trace =
        """
        {"event":"hold","time":"1700-01-01T00:00:00Z","hold":"old"}
        {"event":"hold","time":"1970-01-01T00:00:00Z","hold":"zero"}
        {"event":"hold","time":"2250-01-01T00:00:00Z","hold":"pending"}
        """;
    assertThat(check(SETTLED, trace, OptionalLong.empty(), 1, 1 << 20))
        .extracting(verdict -> verdict.binding().get("hold"))
        .containsExactlyInAnyOrder("old", "zero");
    assertThat(check(RuleSet.EMPTY, trace, OptionalLong.empty(), 1, 1 << 20)).isEmpty();
    assertThat(check(SETTLED, "\n", OptionalLong.empty(), 1, 1 << 20)).isEmpty();
  }
}
