package io.slicewatch.cli;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.send.InstanceFile;
import io.slicewatch.traces.send.InstanceLoader;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Gives a rule the instances that began before it did. */
@Command(
    name = "load",
    sortOptions = false,
    description = {
      "Give a rule its open instances, and end the gap of its past.",
      "They are a trace of the events that its load lines name, dated when each entered its state."
    })
final class LoadCommand implements Callable<Integer> {
  /** A line may be dated by another clock than this one. */
  private static final Duration CLOCKS_APART = Duration.ofMinutes(1);

  private static final int LOOKS_FOR_THE_GAP = 3;

  @Parameters(paramLabel = "RULE", description = "The rule's full name.")
  String name = "";

  @Option(
      names = "--export",
      paramLabel = "COMMAND",
      description =
          "Have the rule wait, and run this shell command, which prints the instances as of $SLICEWATCH_AS_OF.")
  @Nullable String export;

  @Option(
      names = "--current-file",
      paramLabel = "FILE",
      description =
          "Read them from this file. You state that none has changed since it was written.")
  @Nullable String currentFile;

  // Leaves other keys in doubt. It is off because a whole list makes the rule exact at once. Use it
  // if the list may lack instances. See journal/loading-instances.md.
  @Option(names = "--partial", description = "Say that there may be others: the past stays a gap.")
  boolean isPartial;

  @Mixin ClusterOption cluster;
  @Mixin TraceFileOptions reading;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((export == null) == (currentFile == null)) {
      throw CommandFailure.badInput(
          "give --export with a command that prints the instances. If none can change meanwhile, --current-file will do");
    }
    ClusterClient client = cluster.client();
    RuleSet rules = RuleFiles.inForce(cluster);
    Rule rule =
        rules.rule(name).orElseThrow(() -> CommandFailure.badInput("there is no rule " + name));
    if (rule.info().loads().isEmpty()) {
      throw CommandFailure.badInput(name + " has no line 'load EVENT -> STATE'. Apply one first");
    }
    InstanceFile file = new InstanceFile(rules, rule);
    if (currentFile != null) {
      read(file, TraceFileOptions.open(currentFile), currentFile);
    }
    EmitterBuilder builder =
        Emitter.builder("load:" + name)
            .cluster(String.join(",", cluster.endpoints()))
            .credentials(cluster.credentials());
    try (InstanceLoader loader = new InstanceLoader(file, builder)) {
      Instant asOf = Instant.EPOCH.plusNanos(loader.hold());
      if (export != null) {
        runExport(export, asOf, file);
      }
      loader.send();
      Terminal.println(
          "Loaded %s as of %s.".formatted(CheckCommand.count(file.size(), "instance"), asOf));
    }
    if (!isPartial) {
      dismissPast(client);
    }
    return 0;
  }

  private void runExport(String command, Instant asOf, InstanceFile file)
      throws IOException, InterruptedException {
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", command).inheritIO();
    shell.environment().put("SLICEWATCH_AS_OF", asOf.toString());
    Process process = shell.redirectOutput(ProcessBuilder.Redirect.PIPE).start();
    try {
      read(file, process.getInputStream(), "nothing was loaded: the export");
      if (process.waitFor() != 0) {
        throw CommandFailure.badInput(
            "nothing was loaded: the export ended with status " + process.exitValue());
      }
    } finally {
      process.destroy();
    }
  }

  private void read(InstanceFile file, InputStream input, String what) throws IOException {
    long latestNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now().plus(CLOCKS_APART));
    try (input) {
      TraceFileOptions.printNotes(
          file.read(input, reading.options(), reading.resources(), latestNs));
    } catch (TraceException wrong) {
      throw TraceFileOptions.unreadable(what, wrong);
    }
    if (file.size() == 0) {
      throw CommandFailure.badInput(
          what + " has no instance. If none is open, dismiss the rule's past: see `gaps list`");
    }
  }

  /** A rule that has only just been applied may not have reported its past yet. */
  private void dismissPast(ClusterClient client) throws InterruptedException {
    for (int look = 1; look <= LOOKS_FOR_THE_GAP; look++) {
      List<String> ids =
          client
              .call("GET", "/v1/gaps", null)
              .path("gaps")
              .valueStream()
              .filter(gap -> gap.path("cause").asString().equals("past"))
              .filter(gap ->
                  gap.path("rules").valueStream().map(JsonNode::asString).anyMatch(name::equals))
              .map(gap -> gap.path("id").asString())
              .toList();
      if (!ids.isEmpty()) {
        ids.forEach(
            id -> client.call("POST", "/v1/gaps/dismiss", Map.of("gap", id, "force", true)));
        Terminal.println("Its past is no longer a gap.");
        return;
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
    Terminal.println("`gaps list` has no gap for its past.");
  }
}
