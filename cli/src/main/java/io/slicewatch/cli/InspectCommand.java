package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.pairs;
import static io.slicewatch.cli.Terminal.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows live instances. */
@Command(
    name = "inspect",
    description =
        "Show a live instance's state, variables, deadline, evidence and doubt. With no key, list the rule's instances, the oldest first.")
final class InspectCommand implements Callable<Integer> {
  private static final int MAX_PAGE = 1000;

  @Mixin ClusterOption cluster;

  @Parameters(index = "0", paramLabel = "RULE", description = "The rule's name.")
  String rule = "";

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "KEY=VALUE",
      description = "Values of its parameters. Some of them give every instance that has those.")
  List<String> keys = List.of();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show at most this many, up to 1000. Default: 20.")
  int limit = 20;

  @Option(names = "--all", description = "List them all, or with keys up to 1000.")
  boolean all;

  @Option(names = "--state", paramLabel = "STATE", description = "List only those in this state.")
  @Nullable String state;

  @Option(
      names = "--older-than",
      paramLabel = "AGE",
      converter = Units.Age.class,
      description = "List only those that have been in their state this long, such as 30m or 2d.")
  @Nullable Duration olderThan;

  @Option(names = "--json", description = "Print each instance as one line of JSON.")
  boolean json;

  @Override
  public Integer call() {
    StringBuilder path = new StringBuilder("/v1/instances?rule=" + URLEncoder.encode(rule, UTF_8));
    keys.forEach(key -> path.append("&key=").append(URLEncoder.encode(key, UTF_8)));
    path.append(state == null ? "" : "&state=" + URLEncoder.encode(state, UTF_8));
    path.append(
        olderThan == null && !(all && keys.isEmpty())
            ? ""
            : "&older_than_ms=" + (olderThan == null ? 0 : olderThan.toMillis()));
    ClusterClient client = cluster.client();
    JsonNode result = client.call("GET", path + "&limit=" + (all ? MAX_PAGE : limit), null);
    if (result.has("suspended") && !json) {
      System.err.println(
          "The rule is suspended, because %s. So the state of these keys is not known."
              .formatted(text(result.path("suspended"))));
      return 0;
    } else if (!result.has("missing_keys")) {
      return list(client, path.toString(), result);
    } else if ((state != null || olderThan != null) && !result.has("suspended")) {
      // A node of 0.3.0 ignores both, and looks the keys up.
      throw CommandFailure.olderRelease();
    }
    result
        .path("instances")
        .forEach(instance -> Terminal.println(json ? instance.toString() : describe(instance)));
    if (result.path("instances").isEmpty() && result.path("in_doubt").asBoolean()) {
      Terminal.println(
          json
              ? result.toString()
              : "The accepted events leave no live instance with these keys, but the binding is in"
                  + " doubt:\n"
                  + VerdictText.gaps(result.path("gaps")));
    } else if (result.path("instances").isEmpty()) {
      System.err.println(
          result.has("as_of")
              ? "No live instance has these keys as of %s, up to which the rule has been judged: it is in the rule's first state, or is done."
                  .formatted(text(result.path("as_of")))
              : "The rule has judged nothing yet.");
    } else if (result.path("more").asBoolean()) {
      System.err.println(
          "There are more. " + (all ? "Give" : "Raise --limit, or give") + " more keys.");
    }
    JsonNode instances = result.path("instances");
    if (result.path("in_doubt").asBoolean()
        && !instances.isEmpty()
        && instances.valueStream().noneMatch(each -> each.path("in_doubt").asBoolean())) {
      System.err.print(
          "Another binding with these keys is in doubt:\n" + VerdictText.gaps(result.path("gaps")));
    }
    if (!result.path("missing_keys").isEmpty()) {
      System.err.println(
          "Only all keys together show whether a gap hides an instance. To tell for one, also give "
              + text(result.path("missing_keys"))
              + ".");
    }
    return 0;
  }

  private int list(ClusterClient client, String path, JsonNode firstPage) {
    long listed = 0;
    boolean isInDoubt = false;
    JsonNode page = firstPage;
    while (true) {
      if (page.has("suspended")) {
        throw CommandFailure.unfinished(
            "the rule is suspended, because " + text(page.path("suspended")));
      }
      print(page, listed == 0);
      listed += page.path("instances").size();
      isInDoubt |= page.path("in_doubt").asBoolean();
      if (!page.has("next") || (!all && listed >= limit)) {
        break;
      }
      String more =
          "&limit=%d&cursor=%s"
              .formatted(all ? MAX_PAGE : limit - listed, page.path("next").asString());
      page = client.call("GET", path + more, null);
    }
    System.err.println(
        page.has("as_of")
            ? "%d listed, as of %s.%s%s"
                .formatted(
                    listed,
                    text(page.path("as_of")),
                    page.has("next") ? " There are more: raise --limit, or give --all." : "",
                    isInDoubt
                        ? " Events may be missing, and so may instances: see 'slicewatch gaps list'."
                        : "")
            : "The rule has judged nothing yet.");
    return 0;
  }

  private void print(JsonNode page, boolean isFirst) {
    JsonNode instances = page.path("instances");
    if (json || instances.isEmpty()) {
      instances.forEach(instance -> Terminal.println(instance.toString()));
      return;
    }
    TextTable table = new TextTable();
    if (isFirst) {
      table.add("SINCE", "STATE", "DEADLINE", "KEYS AND VARIABLES");
    }
    for (JsonNode each : instances) {
      table.add(
          toSecond(each.path("since")),
          text(each.path("state")),
          each.has("deadline") ? toSecond(each.path("deadline")) : "none",
          (pairs(each.path("binding")) + " " + pairs(each.path("variables"))).strip()
              + (each.path("old_text").asBoolean() ? " (old text)" : "")
              + (each.path("overflowed").asBoolean() ? " (stopped by an overflow)" : "")
              + (each.path("in_doubt").asBoolean() ? " (in doubt)" : ""));
    }
    Terminal.println(table.render("").stripTrailing());
  }

  private static String toSecond(JsonNode time) {
    return Instant.parse(time.asString()).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private String describe(JsonNode instance) {
    TextTable facts = new TextTable();
    facts.add(
        "state",
        text(instance.path("state"))
            + (instance.path("overflowed").asBoolean() ? ", stopped by an overflow" : ""));
    if (instance.has("since")) {
      facts.add("since", text(instance.path("since")));
    }
    if (!instance.path("variables").isEmpty()) {
      facts.add("variables", pairs(instance.path("variables")));
    }
    facts.add("deadline", instance.has("deadline") ? text(instance.path("deadline")) : "none");
    if (instance.path("in_doubt").asBoolean()) {
      facts.add("in doubt", "this is what the accepted events left, and a gap may have changed it");
    }
    facts.add("as of", text(instance.path("as_of")));
    boolean isOld = instance.path("old_text").asBoolean();
    facts.add("version", text(instance.path("version")) + (isOld ? ", an old text" : ""));
    return Terminal.styled("bold", Terminal.safe(rule))
        + " "
        + pairs(instance.path("binding"))
        + "\n"
        + facts.render("  ")
        + VerdictText.evidence(instance.path("evidence"))
        + VerdictText.gaps(instance.path("gaps"));
  }
}
