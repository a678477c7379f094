package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.wire.EventSchema.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Every example, on a random trace, in a cluster that loses a node, in {@code check}, and in a
 * backtest of what that cluster kept.
 */
class ExamplesOnAClusterTest {
  private static final int EVENTS = 12_000;
  private static final Duration LENGTH = Duration.ofSeconds(6);
  private static final Instant START = Instant.parse("2027-01-04T10:00:00Z");
  private static final Pattern DECLARED = Pattern.compile("(?m)^(?:event|rule) (\\w+)");
  private static final Pattern WAIT =
      Pattern.compile("\\b(after|within|any|for|every) (\\d+)([smhd])\\b");

  /** So many of each of these break the rules that random events never do. */
  private static final String BURST =
      """
      25 "event":"abuse_ssh_login","host":"h","address":"x","ok":false
      1 "event":"abuse_ssh_login","host":"h","address":"x","ok":true
      5001 "event":"abuse_request_served","token":"t"
      1001 "event":"bookkeeping_transfer_made"
      1 "event":"ledgers_tier_counted","bucket":"b","tier":"proxy","messages":1
      1 "event":"regulations_wired","wire":"w","amount":2001
      """;

  @Test
  void theVerdictsAreTheSame() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3))) {
      String text = allExamples();
      RuleSet compiled = RuleSet.compile(text);
      String rules = Files.writeString(scratch.folder().resolve("all.rules"), text).toString();
      String trace =
          Files.write(scratch.folder().resolve("all.jsonl"), trace(compiled, 0)).toString();
      List<String> endpoints = scratch.cluster().endpoints();
      ClusterClient client = new ClusterClient(endpoints.subList(1, 3), null);
      String cluster = String.join(",", endpoints);
      slicewatch("retention", "--keep-events", "1h", "--cluster", cluster).outIfOk();
      client.applyRules(Map.of("all.rules", text), true, false);

      CompletableFuture<String> sent =
          CompletableFuture.supplyAsync(
              () -> slicewatch("send", trace, "--live", "--cluster", cluster).outIfOk());
      eventually(() -> Processes.verdicts(client, ""), found -> !found.isEmpty());
      Children.kill(scratch.cluster().processes().getFirst());
      long shiftNs = JsonMapper.shared().readTree(sent.join()).path("shift_ns").asLong();

      Instant end = START.plus(LENGTH).plusNanos(shiftNs);
      Files.write(Path.of(trace), trace(compiled, shiftNs));
      String checked =
          slicewatch("check", rules, "--events", trace, "--until", end.toString(), "--json").out();
      List<String> expected = summaries(checked.lines().map(JsonMapper.shared()::readTree), end);
      assertThat(violations(expected).stream().map(each -> each.split(" ", -1)[1]).distinct())
          .containsAll(compiled.rules().stream().map(Rule::name).toList());
      assertThat(
              eventually(
                  () -> summaries(Processes.verdicts(client, "").stream(), end),
                  found -> found.size() >= expected.size()))
          .isEqualTo(expected);

      assertThat(backtest(cluster, end, "--fresh")).isEqualTo(expected);
      Instant since = START.plusSeconds(1).plusNanos(shiftNs);
      List<String> ofLaterStart = violations(backtest(cluster, end, "--since=" + since));
      // An event from before that start may have brought a failure forward.
      assertThat(ofLaterStart).isNotEmpty().allMatch(each -> failedBy(each, expected));
    }
  }

  private static List<String> backtest(String cluster, Instant end, String option) {
    String out = slicewatch("rules", "backtest", option, "--json", "--cluster", cluster).out();
    return summaries(out.lines().map(JsonMapper.shared()::readTree), end);
  }

  /** Whether a summary is in a sorted list, or follows another of its rule and binding there. */
  private static boolean failedBy(String violation, List<String> summaries) {
    int place = Collections.binarySearch(summaries, violation);
    String slice = violation.substring(0, violation.indexOf('}'));
    return place >= 0 || (place < -1 && summaries.get(-place - 2).startsWith(slice));
  }

  private static List<String> violations(List<String> summaries) {
    return summaries.stream().filter(each -> each.startsWith("violation ")).toList();
  }

  /** The files as one, with no name in two of them, and with no wait of over two seconds. */
  private static String allExamples() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(Path.of("../examples"))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".rules")).sorted().toList()) {
        String text = Files.readString(file);
        String names =
            DECLARED
                .matcher(text)
                .results()
                .map(name -> name.group(1))
                .collect(Collectors.joining("|"));
        String prefix = file.getFileName().toString().replace(".rules", "_").replace('-', '_');
        all.append(text.replaceAll("\\b(" + names + ")\\b", prefix + "$1"));
      }
    }
    // The trace is played today, and weekdays must pass in it whichever day that is.
    long weekend = (LocalDate.now(ZoneOffset.UTC).toEpochDay() + 3) % 7;
    return WAIT.matcher(all.toString().replace("7d) in (2, 3)", "7d) == " + weekend))
        .replaceAll(wait -> {
          double seconds = Long.parseLong(wait.group(2)) * (RuleText.unitNs(wait.group(3)) / 1e9);
          return wait.group(1) + " " + Math.round(100 * Math.log1p(seconds)) + "ms";
        });
  }

  private static List<String> trace(RuleSet rules, long shiftNs) {
    SplittableRandom random = new SplittableRandom(1);
    List<EventDeclaration> types = List.copyOf(rules.declarations().values());
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) {
      EventDeclaration type = types.get(random.nextInt(types.size()));
      Map<String, Object> line = new LinkedHashMap<>();
      line.put("event", type.name());
      line.put("source", "s" + random.nextInt(3));
      line.put("time", START.plusNanos(shiftNs + LENGTH.toNanos() * i / EVENTS).toString());
      for (Field field : type.schema().declaredFields()) {
        Object value =
            switch (field.type()) {
              case KEY -> "k" + random.nextInt(12);
              case TEXT -> List.of("R01", "R10", "x -urlcache y").get(random.nextInt(3));
              case INT, DECIMAL -> random.nextInt(1 << random.nextInt(1, 13));
              case BOOL -> random.nextBoolean();
            };
        if (type.sums().contains(field.name())) {
          line.put("legs", List.of(Map.of("amount", value)));
        } else {
          line.put(field.name(), value);
        }
      }
      lines.add(JsonMapper.shared().writeValueAsString(line));
    }
    Instant time = START.plusSeconds(4).plusNanos(shiftNs);
    for (String run : BURST.lines().toList()) {
      String[] countAndFields = run.split(" ", 2);
      for (int i = Integer.parseInt(countAndFields[0]); i > 0; i--) {
        time = time.plusNanos(10);
        lines.add("{\"source\":\"burst\",\"time\":\"%s\",%s}".formatted(time, countAndFields[1]));
      }
    }
    return lines;
  }

  private static List<String> summaries(Stream<JsonNode> verdicts, Instant end) {
    return verdicts
        .filter(verdict -> !Instant.parse(verdict.path("time").asString()).isAfter(end))
        .map(verdict ->
            "%s %s %s %s %s"
                .formatted(
                    verdict.path("verdict").asString(),
                    verdict.path("rule").asString(),
                    verdict.path("binding"),
                    verdict.path("time"),
                    verdict.path("message")))
        .sorted()
        .toList();
  }
}
