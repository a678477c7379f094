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
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands about where notifications go. */
@Command(
    name = "destinations",
    description = "Send notifications to Slack, PagerDuty, Alertmanager and webhooks.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = DestinationsCommand.Add.class)
final class DestinationsCommand {
  static final String ADD = "/v1/destinations/add";

  /** A node waits 10 s for a receiver, and a webhook may be tried with two signatures. */
  private static final int TEST_MS = 25_000;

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

  @Command(
      name = "test",
      description = "Have a node send a destination a test. It pages, as a violation would.")
  void test(
      @Mixin ClusterOption cluster,
      @Mixin TeamOption team,
      @Parameters(paramLabel = "NAME", description = "The destination.") String name) {
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("name", name));
    JsonNode answer =
        JsonMapper.shared()
            .readTree(cluster.client().bytes(team.on("/v1/destinations/test"), body, TEST_MS));
    String message = Terminal.text(answer.path("message"));
    if (!answer.path("accepted").asBoolean()) {
      throw CommandFailure.unfinished(message);
    }
    Terminal.println(message);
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
    private static final String PAGERDUTY_URL = "https://events.pagerduty.com/v2/enqueue";

    @Parameters(paramLabel = "NAME", description = "A name for it.")
    String name;

    @Option(
        names = "--slack",
        paramLabel = "URL",
        description = "A Slack incoming webhook. Its URL is secret, so give @FILE.")
    @Nullable String slack;

    @Option(
        names = "--pagerduty",
        paramLabel = "KEY",
        description = "The key of an Events API v2 integration. It is secret, so give @FILE.")
    @Nullable String pagerDutyKey;

    @Option(
        names = "--pagerduty-url",
        paramLabel = "URL",
        description = "Where that takes events. Default: " + PAGERDUTY_URL)
    @Nullable String pagerDutyUrl;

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
        description =
            "Also tell it when a violation is resolved or acknowledged. PagerDuty always is.")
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
      long kinds = Stream.of(slack, pagerDutyKey, webhook).filter(Objects::nonNull).count();
      if (kinds + (alertmanagers.isEmpty() ? 0 : 1) != 1) {
        throw CommandFailure.badInput(
            "give one of --slack, --pagerduty, --alertmanager and --webhook");
      } else if (pagerDutyUrl != null && pagerDutyKey == null) {
        throw CommandFailure.badInput("--pagerduty-url goes with --pagerduty");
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
      if (slack != null) {
        body.putAll(Map.of("kind", Destination.Kind.SLACK, "urls", List.of(secretIn(slack))));
      } else if (pagerDutyKey != null) {
        body.put("kind", Destination.Kind.PAGERDUTY);
        body.put("urls", List.of(Objects.requireNonNullElse(pagerDutyUrl, PAGERDUTY_URL)));
        body.put("secret", secretIn(pagerDutyKey));
      } else if (webhook == null) {
        body.putAll(Map.of("kind", Destination.Kind.ALERTMANAGER, "urls", alertmanagers));
      } else {
        body.putAll(
            Map.of(
                "kind",
                Destination.Kind.WEBHOOK,
                "urls",
                List.of(secretIn(webhook)),
                "secret",
                secretFile == null ? SigningKeys.newSecret() : read(secretFile)));
      }
      cluster.client().order(team.on(ADD), body);
      if (webhook != null && secretFile == null) {
        Terminal.println("Its signing secret, which is shown only now: " + body.get("secret"));
      }
      return 0;
    }

    private static String secretIn(String argument) throws IOException {
      return argument.startsWith("@") ? read(Path.of(argument.substring(1))) : argument;
    }

    private static String read(Path file) throws IOException {
      return Files.readString(file).replace("\uFEFF", "").strip();
    }
  }
}
