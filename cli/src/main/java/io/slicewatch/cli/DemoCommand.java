package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows the product: a rule, traffic, and alerts with their evidence. */
@Command(
    name = "demo",
    description =
        "Start a local cluster, load the Tallyfin rules, play traffic and show alerts as they come.")
final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int UNATTENDED_SECONDS = 60;
  private static final String RULES = "tallyfin.rules";

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to play. Default: until stopped on a terminal, and otherwise 60.")
  @Nullable Integer seconds;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of three ports. Default: 7400, or any that are free.")
  @Nullable Integer port;

  @Override
  public Integer call() throws IOException {
    if (seconds != null && seconds < 1) {
      throw CommandFailure.badInput("--seconds must be at least 1");
    }
    String rules = readRules();
    int start = rules.indexOf("rule ");
    say("Tallyfin is a made-up payments company. This is one of its four rules:\n");
    say(rules.substring(start, rules.indexOf("\n}", start) + 2).indent(4));
    say("Starting a cluster of three nodes...");

    try (ScratchCluster scratch =
        new ScratchCluster(NODES, port != null ? port : choosePorts(), "--no-past")) {
      LocalCluster cluster = scratch.cluster();
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      client.applyRules(Map.of(RULES, rules), false, false);
      String endpoints = String.join(",", cluster.endpoints());
      say("It is ready. Watch it in the console: http://" + cluster.endpoints().getFirst() + "/\n");
      Thread follower =
          Thread.ofPlatform()
              .daemon()
              .start(() -> new VerdictFeed(client, 0, null).follow(DemoCommand::show));
      int playSeconds =
          Objects.requireNonNullElse(
              seconds, isAttended() ? Integer.MAX_VALUE : UNATTENDED_SECONDS);
      try (DemoTraffic traffic =
          new DemoTraffic(endpoints, scratch.folder().resolve("spools"), DemoCommand::narrate)) {
        traffic.play(playSeconds, () -> cluster.processes().getLast().destroyForcibly());
        say(
            String.format(
                Locale.ROOT,
                "That was %,d events. To write a rule of your own, see docs/tutorial.md.",
                traffic.events()));
      }
      follower.interrupt();
    }
    return 0;
  }

  private static boolean isAttended() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  private static int choosePorts() {
    int usual = NodeCommand.DEFAULT_PORT;
    return IntStream.range(usual, usual + NODES).allMatch(LocalCluster::isFree)
        ? usual
        : LocalCluster.freePorts(NODES);
  }

  private static String readRules() throws IOException {
    try (InputStream in = requireNonNull(DemoCommand.class.getResourceAsStream(RULES))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static void show(ClusterClient.VerdictPage page) {
    new String(page.lines(), UTF_8).lines().map(VerdictText::render).forEach(Terminal::print);
  }

  private static void narrate(String line) {
    say(Terminal.styled("cyan", "> " + line) + "\n");
  }

  private static void say(String text) {
    System.err.println(text);
  }
}
