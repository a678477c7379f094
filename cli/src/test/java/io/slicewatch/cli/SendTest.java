package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.check.TraceCheck;
import io.slicewatch.traces.send.Recording;
import io.slicewatch.traces.send.RecordingPlayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A trace that is played to real nodes gets the verdicts that a check of it gets. */
class SendTest {
  private static final String RULES =
      """
      event hold(hold: key, amount: decimal) event capture(hold: key, amount: decimal)
      event end(run: key)
      rule settled per hold { expect hold followed by capture within 100ms }
      rule within_hold per hold {
        var held: decimal = 0
        state start { on hold set held = amount -> open }
        state open { on capture if amount > held fail f"{amount} of {held}" -> done
                     after 200ms -> done } }
      rule last per run { expect end every 1ms }
      """;
  private static final long START_MS = 1_799_056_800_000L;
  private static final int LINES = 3000;

  @TempDir Path folder;
  private int lost;

  @Test
  @Timeout(240)
  void aClusterAgreesWithCheck() throws IOException {
    Path trace = Files.writeString(folder.resolve("trace"), trace());
    RuleSet rules = RuleSet.compile(RULES);
    Resources resources = new Resources(1, 1 << 24, folder);
    List<String> expected = new ArrayList<>();
    try (var input = Files.newInputStream(trace)) {
      OptionalLong untilNs = OptionalLong.of((START_MS + 60_000) * 1_000_000);
      new TraceCheck(rules, TraceOptions.DEFAULT, untilNs, resources)
          .run(new TraceInput(input), verdict -> add(verdict.toJson(), 0, expected));
    }

    try (LocalCluster cluster =
            LocalCluster.start(folder.resolve("data"), 2, LocalCluster.freePorts(2));
        Recording recording = Recording.read(trace, rules, TraceOptions.DEFAULT, resources)) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      client.applyRules(Map.of("rules", RULES), false, false);
      String endpoints = String.join(",", cluster.endpoints());
      RecordingPlayer.Result result =
          new RecordingPlayer(recording, _ -> {})
              .play(source -> Emitter.builder(source).cluster(endpoints), OptionalLong.empty());
      assertThat(result.accepted()).isEqualTo(LINES + 1 - lost);

      List<String> live = new ArrayList<>();
      for (long cursor = 0; !live.containsAll(expected); ) {
        ClusterClient.VerdictPage page = client.verdicts(cursor, 500);
        new String(page.lines(), UTF_8).lines().forEach(v -> add(v, result.shiftNs(), live));
        cursor = page.next();
      }
      assertThat(live).containsExactlyInAnyOrderElementsOf(expected).hasSizeGreaterThan(100);
      assertThat(live).anyMatch(verdict -> verdict.startsWith("inconclusive"));
    }
  }

  @Test
  void changesWithAGapAreRefusedBeforeAnyIsSent() throws IOException {
    Path rules = Files.writeString(folder.resolve("a.rules"), "event holds(op: text)");
    Path trace =
        Files.writeString(
            folder.resolve("changes"),
            change("c", START_MS, "false") + change("r", START_MS + 5, "last"));
    try (LocalCluster cluster =
        LocalCluster.start(folder.resolve("data"), 2, LocalCluster.freePorts(2))) {
      Processes.Ended ended =
          Processes.slicewatch(
              "send",
              trace.toString(),
              "--live",
              "--debezium",
              "--rules=" + rules,
              "--cluster=" + cluster.endpoints().getFirst());
      assertThat(ended.out()).isEmpty();
      assertThat(ended.status()).isEqualTo(2);
      assertThat(ended.err()).contains("may lack changes");
    }
  }

  private static String change(String op, long timeMs, String snapshot) {
    return """
    {"op":"%1$s","after":{"id":"h1"},"source":{"connector":"postgresql","name":"shop",\
    "table":"holds","lsn":%2$d,"ts_ms":%2$d,"snapshot":"%3$s"}}
    """
        .formatted(op, timeMs, snapshot);
  }

  /**
   * Many ties, tags, clocks that go back, lines with no source, drops and an undeclared type, over
   * one second.
   */
  private String trace() {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < LINES; line++) {
      long timeMs = START_MS + line / 30 * 10L + random.nextInt(3) * 10L;
      boolean drop = random.nextInt(100) == 0;
      lost += drop ? 1 : 0;
      text.append(
          "{\"event\":\"%s\",\"time\":%d,\"after\":%d,\"source\":\"%s\",\"hold\":%d,\"amount\":%d.5,\"lost\":%b}\n"
              .formatted(
                  List.of("hold", "capture", "other").get(random.nextInt(3)),
                  timeMs,
                  timeMs - random.nextInt(4) * 10L,
                  List.of("", "s1", "s2", "s3", "s4", "s5").get(random.nextInt(6)),
                  random.nextInt(300),
                  random.nextInt(9),
                  drop));
    }
    return text + "{\"event\":\"end\",\"time\":" + (START_MS + 1500) + ",\"run\":1}";
  }

  /** A gap's reports for a whole rule are grouped by time, so only they may differ. */
  private static void add(String json, long shiftNs, List<String> verdicts) {
    JsonNode verdict = JsonMapper.shared().readTree(json);
    if (!verdict.path("binding").isEmpty()) {
      long timeNs = new TimeParser(TraceOptions.DEFAULT).parse(verdict.path("time").asString());
      verdicts.add(
          String.join(
              " ",
              verdict.path("verdict").asString(),
              verdict.path("rule").asString(),
              verdict.path("binding").toString(),
              Long.toString(timeNs - shiftNs),
              verdict.path("message").asString()));
    }
  }
}
