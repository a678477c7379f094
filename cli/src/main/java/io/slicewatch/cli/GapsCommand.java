package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.count;
import static io.slicewatch.cli.Terminal.text;

import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands about gaps. */
@Command(
    name = "gaps",
    description = "List gaps, and end the doubt that they have left.",
    synopsisSubcommandLabel = "COMMAND")
final class GapsCommand {
  /** Each call reads the verdict log for about a second more. */
  private static final int MAX_CALLS = 30;

  private static final int NAMES_SHOWN = 3;

  @Command(name = "list", description = "List the open gaps, and then those that verdicts name.")
  void list(
      @Mixin ClusterOption cluster,
      @Option(names = "--json", description = "Print each gap as one line of JSON.") boolean json) {
    ClusterClient client = cluster.client();
    JsonNode answer = client.call("GET", "/v1/gaps", null);
    for (int calls = 1; calls < MAX_CALLS && !answer.path("complete").asBoolean(); calls++) {
      answer = client.call("GET", "/v1/gaps", null);
    }
    JsonNode gaps = answer.path("gaps");
    if (json) {
      Terminal.print(gaps.valueStream().map(gap -> gap + "\n").collect(Collectors.joining()));
    } else if (gaps.isEmpty()) {
      System.err.println("No gap is open, and no verdict names one.");
    } else {
      TextTable table =
          new TextTable().add("GAP STATE CAUSE SOURCES FROM UNTIL VERDICTS RULES".split(" ", -1));
      gaps.forEach(gap -> table.add(row(gap)));
      Terminal.print(table.render(""));
    }
    if (answer.path("truncated").asBoolean()) {
      System.err.println("Older closed gaps are left out.");
    }
    if (!answer.path("complete").asBoolean()) {
      throw CommandFailure.unfinished("not every verdict has been read; run this again to go on");
    }
  }

  private static String[] row(JsonNode gap) {
    return new String[] {
      text(gap.path("id")),
      text(gap.path("state")),
      text(gap.path("cause")),
      firstFew(gap.path("sources")),
      text(gap.path("from")),
      text(gap.path("until")),
      count(gap.path("verdicts")),
      firstFew(gap.path("rules"))
    };
  }

  private static String firstFew(JsonNode names) {
    int more = names.size() - NAMES_SHOWN;
    return names
            .valueStream()
            .limit(NAMES_SHOWN)
            .map(Terminal::text)
            .collect(Collectors.joining(", "))
        + (more > 0 ? " and " + more + " more" : "");
  }

  @Command(
      name = "dismiss",
      description = {
        "Declare that a gap held nothing that matters.",
        "If it did, false alerts can follow."
      })
  void dismiss(
      @Mixin ClusterOption cluster,
      @Parameters(
              paramLabel = "GAP",
              arity = "0..1",
              description = "The gap's ID, from an inconclusive verdict or from 'gaps list'.")
          @Nullable String gap,
      @Option(names = "--all", description = "Dismiss every gap so far.") boolean all,
      @Option(
              names = "--force",
              description = "Dismiss this ID even if no source and no stored verdict has it.")
          boolean force) {
    if (all == (gap != null)) {
      throw CommandFailure.badInput("give either a gap's ID or --all");
    }
    // Nodes of earlier releases refuse the member "force".
    Map<String, Object> body =
        gap == null
            ? Map.of("all", true)
            : force ? Map.of("gap", gap, "force", true) : Map.of("gap", gap);
    cluster.client().order("/v1/gaps/dismiss", body);
  }
}
