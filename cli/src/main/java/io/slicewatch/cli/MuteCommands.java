package io.slicewatch.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that keep a rule's verdicts from its destinations for a time. */
final class MuteCommands {
  private MuteCommands() {}

  /** What both commands name. */
  abstract static class OfRule implements Runnable {
    @Mixin ClusterOption cluster;
    @Mixin TeamOption team;

    @Parameters(paramLabel = "RULE", description = "The rule's name.")
    String rule = "";

    @Option(
        names = "--key",
        paramLabel = "PARAMETER=VALUE",
        description = "Only the verdicts with this key. Repeat it for more parameters.")
    List<String> pairs = new ArrayList<>();

    Map<String, String> key() {
      Map<String, String> key = new TreeMap<>();
      for (String pair : pairs) {
        String[] parts = pair.split("=", 2);
        if (parts.length < 2 || key.put(parts[0], parts[1]) != null) {
          throw CommandFailure.badInput(
              "--key takes PARAMETER=VALUE, once for each parameter. Two values need two commands");
        }
      }
      return key;
    }
  }

  @Command(
      name = "mute",
      description =
          "Notify nobody of a rule's verdicts for a time. It goes on checking, and they are stored.")
  static final class Start extends OfRule {
    @Option(
        names = "--for",
        paramLabel = "TIME",
        required = true,
        converter = Units.Time.class,
        description = "How long, such as 2h. The most is 30d.")
    Duration duration = Duration.ZERO;

    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        description = "Why, as 'rules list' is to show.")
    String reason = "";

    @Override
    public void run() {
      cluster
          .client()
          .order(
              team.on("/v1/rules/mute"),
              Map.of("rule", rule, "key", key(), "for_ms", duration.toMillis(), "reason", reason));
    }
  }

  @Command(name = "unmute", description = "End the mute of one key, or all mutes of a rule.")
  static final class End extends OfRule {
    @Override
    public void run() {
      cluster.client().order(team.on("/v1/rules/unmute"), Map.of("rule", rule, "key", key()));
    }
  }
}
