package io.slicewatch.cli;

import io.slicewatch.cluster.kept.SliceStory;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.TeamNames;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Prints one slice's story from the events that a cluster has kept. */
@Command(
    name = "events",
    sortOptions = false,
    description = "Print one slice's kept events, gaps and stored verdicts, in order.")
final class EventsCommand implements Callable<Integer>, SliceStory.Listener {
  private record Line(long timeNs, String text) {}

  @Parameters(index = "0", paramLabel = "RULE", description = "The rule's name.")
  String rule = "";

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "KEY=VALUE",
      description = "Values of its parameters.")
  Map<String, String> keys = new LinkedHashMap<>();

  @Mixin KeptEventOptions kept;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Print only the last so many. Default: 10000.")
  int limit = 10_000;

  @Option(names = "--json", description = "Print each as one line of JSON.")
  boolean json;

  @Mixin ClusterOption cluster;
  @Mixin TeamOption team;

  private final List<Line> lines = new ArrayList<>();
  private long leftOut;
  private long events;

  @Override
  public Integer call() {
    ClusterClient client = cluster.client();
    JsonNode answer = client.call("GET", team.on("/v1/rules"), null);
    String name = TeamNames.fullName(RuleTextCommands.OfFiles.teamIn(answer), rule);
    RuleSet inForce = RuleFiles.compile(answer);
    Rule found =
        inForce
            .rule(name)
            .orElseThrow(() ->
                CommandFailure.badInput("the cluster has no rule named " + Terminal.safe(name)));
    checkOptions(found);
    SliceStory story = new SliceStory(inForce.withRules(List.of(found)), keys, this);
    KeptEventOptions.Played played =
        kept.play(
            client,
            KeptEventOptions.catalog(client),
            inForce,
            KeptEventOptions.Past.IRRELEVANT,
            List.of(story));
    Map<String, String> filter =
        Map.of(
            "rule",
            name,
            "since",
            VerdictJson.time(played.fromNs()),
            "until",
            VerdictJson.time(played.untilNs()));
    new VerdictFeed(client, 0, filter, true)
        .readStored(page ->
            new String(page.lines(), StandardCharsets.UTF_8).lines().forEach(this::verdict));
    keepLast();
    lines.forEach(line -> Terminal.println(line.text));
    System.err.println(CheckCommand.count(events, "event") + " " + played.times() + ".");
    if (leftOut > 0) {
      TraceFileOptions.note(
          "left out "
              + CheckCommand.count(leftOut, "earlier line")
              + ". Raise --limit, or give --until");
    }
    if (keys.size() < found.parameters().size() || !found.lookups().isEmpty()) {
      TraceFileOptions.note(
          "events that have none of these keys among their own fields are not shown");
    }
    return played.isWhole() ? 0 : CommandFailure.UNFINISHED;
  }

  private void checkOptions(Rule found) {
    if (limit < 1) {
      throw CommandFailure.badInput("--limit must be at least 1");
    }
    if (!found.parameters().containsAll(keys.keySet())
        || keys.isEmpty() != found.parameters().isEmpty()) {
      throw CommandFailure.badInput(
          found.parameters().isEmpty()
              ? found.name() + " has no parameters"
              : "give KEY=VALUE for some of the rule's parameters: "
                  + String.join(", ", found.parameters()));
    }
  }

  @Override
  public void event(Evidence.Event event, boolean isAccepted) {
    events++;
    ObjectNode line = JsonMapper.shared().createObjectNode();
    line.put("event", event.event())
        .put("time", VerdictJson.time(event.timeNs()))
        .put("source", event.source());
    event.fields().forEach(line.putObject("fields")::put);
    String text =
        event.event()
            + " "
            + Terminal.pairs(line.path("fields"))
            + "  from "
            + Terminal.safe(event.source());
    if (!event.traceId().isEmpty()) {
      line.put("trace", event.traceId());
      text += "  trace " + event.traceId();
    }
    if (!isAccepted) {
      line.put("lost", true);
      text += "  (dropped or refused)";
    }
    add(event.timeNs(), line, text);
  }

  @Override
  public void gap(long atNs, Gap gap, long untilNs) {
    ObjectNode line = JsonMapper.shared().createObjectNode();
    line.put("gap", Gap.formatId(gap.id()))
        .put("time", VerdictJson.time(atNs))
        .put("source", gap.source());
    line.put("cause", gap.reason().name().toLowerCase(Locale.ROOT));
    String end = "opens";
    if (untilNs != Verdict.Gap.OPEN) {
      line.put("until", VerdictJson.time(untilNs));
      end = "lasts until " + VerdictJson.time(untilNs);
    }
    add(
        atNs,
        line,
        "GAP %s %s: %s %s"
            .formatted(
                Gap.formatId(gap.id()), end, Terminal.safe(gap.source()), gap.reason().phrase()));
  }

  private void verdict(String text) {
    JsonNode verdict = JsonMapper.shared().readTree(text);
    JsonNode binding = verdict.path("binding");
    List<String> shared = keys.keySet().stream().filter(binding::has).toList();
    if (shared.isEmpty() == keys.isEmpty()
        && shared.stream().allMatch(key -> binding.path(key).asString().equals(keys.get(key)))) {
      String words =
          Stream.of("message", "reason")
              .map(verdict::path)
              .filter(part -> !part.asString("").isEmpty())
              .map(Terminal::text)
              .collect(Collectors.joining(": "));
      add(
          KeptEventOptions.nanos(Instant.parse(verdict.path("time").asString())),
          verdict,
          verdict.path("verdict").asString().toUpperCase(Locale.ROOT)
              + " "
              + Terminal.pairs(binding)
              + "  "
              + words);
    }
  }

  private void add(long timeNs, JsonNode asJson, String asText) {
    lines.add(
        new Line(
            timeNs,
            json ? asJson.toString() : "%-30s  %s".formatted(VerdictJson.time(timeNs), asText)));
    if (lines.size() > 2L * limit) {
      keepLast();
    }
  }

  /** The sort is stable, so the events of one instant stay in order, and before its verdicts. */
  private void keepLast() {
    lines.sort(Comparator.comparingLong(Line::timeNs));
    List<Line> earlier = lines.subList(0, Math.max(0, lines.size() - limit));
    leftOut += earlier.size();
    earlier.clear();
  }
}
