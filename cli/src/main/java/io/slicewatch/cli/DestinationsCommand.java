package io.slicewatch.cli;

import io.slicewatch.server.delivery.Destination;
import io.slicewatch.server.delivery.SigningKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands about where notifications go. */
@Command(
    name = "destinations",
    description = "Send notifications to webhooks and Alertmanager.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = DestinationsCommand.Add.class)
final class DestinationsCommand {
  static final String ADD = "/v1/destinations/add";

  @Command(name = "list", description = "Show each destination, and why it fails if it does.")
  void list(
      @Mixin ClusterOption cluster,
      @Mixin TeamOption team,
      @Option(names = "--json", description = "Print JSON.") boolean json) {
    JsonNode answer = cluster.client().call("GET", team.on("/v1/destinations"), null);
    TextTable table =
        new TextTable().add("NAME", "KIND", "TOPIC", "HOSTS", "OWNERS", "SEVERITIES", "STATE");
    for (JsonNode row : answer.path("destinations")) {
      String missed = row.has("undelivered") ? "; but " + row.get("undelivered").asString() : "";
      table.add(
          row.path("name").asString(),
          row.path("kind").asString(),
          row.path("topic").asString()
              + (row.path("violations_only").asBoolean() ? " only" : "")
              + (row.has("endings") ? ", endings" : ""),
          joined(row.path("hosts")),
          joined(row.path("owners")),
          joined(row.path("severities")),
          Terminal.safe(row.path("problem").asString("ok") + missed));
    }
    Terminal.print(json ? answer + "\n" : table.render(""));
  }

  @Command(name = "remove", description = "Stop notifying a destination.")
  void remove(
      @Mixin ClusterOption cluster,
      @Mixin TeamOption team,
      @Parameters(paramLabel = "NAME", description = "The destination.") String name) {
    cluster.client().order(team.on("/v1/destinations/remove"), Map.of("name", name));
  }

  private static String joined(JsonNode texts) {
    return texts.isEmpty()
        ? "any"
        : Terminal.safe(String.join(",", texts.valueStream().map(JsonNode::asString).toList()));
  }

  @Command(
      name = "add",
      description =
          "Add a destination for what happens from now on, or replace one, keeping its place.",
      sortOptions = false)
  static final class Add implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "A name for it.")
    String name;

    @Option(
        names = "--webhook",
        paramLabel = "URL",
        description = "Post signed JSON here. For a secret URL, give @FILE.")
    @Nullable String webhook;

    @Option(
        names = "--alertmanager",
        paramLabel = "URL",
        split = ",",
        description = "Every replica of an Alertmanager.")
    List<String> alertmanagers = new ArrayList<>();

    @Option(
        names = "--topic",
        paramLabel = "TOPIC",
        description = "violations (the default), inconclusive, or troubles of the cluster itself.")
    Destination.Topic topic = Destination.Topic.VIOLATIONS;

    // Spares a receiver the suspects. It is off because a real failure in a gap would then reach
    // nobody. Use it when another destination hears of suspects. See journal/notifications.md.
    @Option(
        names = "--violations-only",
        description = "Do not tell it of suspects and mass loss beside the violations.")
    boolean violationsOnly;

    // Lets a receiver close what it opened. It is off because a receiver that was written for an
    // earlier release knows no such topic. Use it if yours does. See journal/alerts-that-end.md.
    @Option(
        names = "--endings",
        description = "Also tell it when a violation is resolved or acknowledged.")
    boolean endings;

    @Option(
        names = "--owner",
        paramLabel = "OWNER",
        split = ",",
        description = "Only rules with one of these owners.")
    List<String> owners = new ArrayList<>();

    @Option(
        names = "--severity",
        paramLabel = "SEVERITY",
        split = ",",
        description = "Only rules with one of these severities.")
    List<String> severities = new ArrayList<>();

    @Option(
        names = "--secret-file",
        paramLabel = "FILE",
        description = "The webhook's signing secret. Default: make one, and print it.")
    @Nullable Path secretFile;

    @Option(
        names = "--authorization-file",
        paramLabel = "FILE",
        description = "The value of an Authorization header to send.")
    @Nullable Path authorizationFile;

    @Mixin ClusterOption cluster;
    @Mixin TeamOption team;

    @Override
    public Integer call() throws IOException {
      if ((webhook == null) == alertmanagers.isEmpty()) {
        throw CommandFailure.badInput("give either --webhook or --alertmanager");
      }
      Map<String, Object> body =
          new HashMap<>(
              Map.of("name", name, "topic", topic, "owners", owners, "severities", severities));
      body.put("violations_only", violationsOnly);
      if (endings) {
        body.put("endings", true);
      }
      if (authorizationFile != null) {
        body.put("authorization", read(authorizationFile));
      }
      if (webhook == null) {
        body.putAll(Map.of("kind", Destination.Kind.ALERTMANAGER, "urls", alertmanagers));
      } else {
        String url = webhook.startsWith("@") ? read(Path.of(webhook.substring(1))) : webhook;
        body.putAll(
            Map.of(
                "kind",
                Destination.Kind.WEBHOOK,
                "urls",
                List.of(url),
                "secret",
                secretFile == null ? SigningKeys.newSecret() : read(secretFile)));
      }
      cluster.client().order(team.on(ADD), body);
      if (webhook != null && secretFile == null) {
        Terminal.println("Its signing secret, which is shown only now: " + body.get("secret"));
      }
      return 0;
    }

    private static String read(Path file) throws IOException {
      return Files.readString(file).strip();
    }
  }
}
