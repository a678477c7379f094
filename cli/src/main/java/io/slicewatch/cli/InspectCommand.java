package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.pairs;
import static io.slicewatch.cli.Terminal.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows live instances. */
@Command(
    name = "inspect",
    description = "Show a live instance's state, variables, deadline, evidence and doubt.")
final class InspectCommand implements Callable<Integer> {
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

  @Option(names = "--json", description = "Print each instance as one line of JSON.")
  boolean json;

  @Override
  public Integer call() {
    StringBuilder path =
        new StringBuilder(
            "/v1/instances?limit=" + limit + "&rule=" + URLEncoder.encode(rule, UTF_8));
    keys.forEach(key -> path.append("&key=").append(URLEncoder.encode(key, UTF_8)));
    JsonNode result = cluster.client().call("GET", path.toString(), null);
    if (result.has("suspended") && !json) {
      System.err.println(
          "The rule is suspended, because %s. So the state of these keys is not known."
              .formatted(text(result.path("suspended"))));
      return 0;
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
      System.err.println("There are more. Raise --limit, or give more keys.");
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
          "A gap may hide other instances. To tell for one, also give "
              + text(result.path("missing_keys"))
              + ".");
    }
    return 0;
  }

  private String describe(JsonNode instance) {
    TextTable facts = new TextTable();
    facts.add(
        "state",
        text(instance.path("state"))
            + (instance.path("overflowed").asBoolean() ? ", stopped by an overflow" : ""));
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
