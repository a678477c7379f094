package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the program as users do, in a process of its own, and waits for what takes time. */
final class Processes {
  /** Only a bound on a hang: no test depends on how long anything takes. */
  static final Duration PATIENCE = Duration.ofSeconds(90);

  record Ended(int status, String out, String err) {
    String outIfOk() {
      assertThat(status).as(err).isZero();
      return out;
    }

    List<JsonNode> jsonIfOk() {
      return outIfOk().lines().map(JsonMapper.shared()::readTree).toList();
    }
  }

  private Processes() {}

  static ProcessBuilder command(String... words) {
    List<String> command = JavaCommand.of("tool.options");
    command.addAll(List.of(words));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("SLICEWATCH_"));
    builder.environment().put(FoundingOptions.NO_PAST_VARIABLE, "1");
    return builder;
  }

  /** Runs with the product's defaults, where {@link #command} founds clusters with no past. */
  static ProcessBuilder commandAsTyped(String... words) {
    ProcessBuilder builder = command(words);
    builder.environment().remove(FoundingOptions.NO_PAST_VARIABLE);
    return builder;
  }

  static Ended slicewatch(String... words) {
    return run(command(words), "");
  }

  /** Runs a command against some nodes. */
  static Ended at(List<String> nodes, String... words) {
    ProcessBuilder builder = command(words);
    builder.command().addAll(List.of("--cluster", String.join(",", nodes)));
    return run(builder, "");
  }

  static Ended run(ProcessBuilder builder, String input) {
    try {
      Process process = builder.start();
      var _ =
          process
              .onExit()
              .orTimeout(PATIENCE.toSeconds(), SECONDS)
              .whenComplete((_, late) -> {
                if (late != null) {
                  process.destroyForcibly();
                }
              });
      try (Writer in = process.outputWriter(UTF_8)) {
        in.write(input);
      }
      CompletableFuture<String> err =
          CompletableFuture.supplyAsync(
              () -> textOf(process.errorReader(UTF_8)), Thread::startVirtualThread);
      String out = textOf(process.inputReader(UTF_8));
      return new Ended(process.onExit().join().exitValue(), out, err.join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a signal, as {@code kill} spells it. */
  static void signal(String signal, List<Process> processes) {
    for (Process process : processes) {
      run(new ProcessBuilder("kill", signal, "" + process.pid()), "").outIfOk();
    }
  }

  static boolean isInstalled(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  /** Asks again and again until the answer is as wanted. */
  static <T> T eventually(Supplier<T> question, Predicate<T> wanted) {
    long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      T answer = question.get();
      if (wanted.test(answer)) {
        return answer;
      }
      assertThat(giveUpNs - System.nanoTime()).as("still waiting, with %s", answer).isPositive();
      LockSupport.parkNanos(100_000_000);
    }
  }

  /**
   * Waits until every shard has judged some rules up to the present, and has stored what it found.
   * One shard's verdict says nothing of how far another has got.
   */
  static void awaitJudged(ClusterClient client, String... rules) {
    long nowNs = client.call("GET", "/v1/time", null).required("time_ns").asLong();
    Instant now = Instant.ofEpochSecond(0, nowNs);
    for (String rule : rules) {
      eventually(client::status, status -> hasJudged(status, rule, now));
    }
    eventually(
        client::status,
        status ->
            !status.path("partial").toString().contains("shards")
                && status.findValues("unpublished_verdicts").stream()
                    .allMatch(count -> count.asLong() == 0));
  }

  private static boolean hasJudged(JsonNode status, String name, Instant time) {
    return status
        .path("rules")
        .valueStream()
        .filter(rule -> rule.path("name").asString().equals(name))
        .filter(rule -> rule.has("lag_ms") && !rule.path("partial").asBoolean(false))
        .anyMatch(rule ->
            Instant.parse(status.required("time").asString())
                .minusMillis(rule.path("lag_ms").asLong() + 1)
                .isAfter(time));
  }

  /** The stored verdicts that mention a text. */
  static List<JsonNode> verdicts(ClusterClient client, String mentioning) {
    List<JsonNode> found = new ArrayList<>();
    new VerdictFeed(client, 0, null)
        .readStored(page ->
            new String(page.lines(), UTF_8)
                .lines()
                .filter(line -> line.contains(mentioning))
                .map(JsonMapper.shared()::readTree)
                .forEach(found::add));
    return found;
  }

  /** A verdict as its kind and the values of its binding, such as "violation h1". */
  static String kindAndKey(JsonNode verdict) {
    return verdict.path("verdict").asString()
        + " "
        + verdict
            .path("binding")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.joining(","));
  }

  private static String textOf(BufferedReader reader) {
    return reader.lines().map(line -> line + "\n").collect(Collectors.joining());
  }
}
