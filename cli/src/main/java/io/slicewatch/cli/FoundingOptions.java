package io.slicewatch.cli;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.NodeConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What is fixed when a cluster first starts. */
final class FoundingOptions {
  @Option(
      names = "--source-wait",
      paramLabel = "TIME",
      converter = Units.Time.class,
      description =
          "For a new cluster: how long to wait for a silent source before it counts as a gap. Default: 30s.")
  @Nullable Duration sourceWait;

  @Option(
      names = "--keep-verdicts",
      paramLabel = "TIME",
      converter = Units.Age.class,
      description =
          "For a new cluster: how long verdicts are stored. Default: 30d. 'slicewatch retention' changes it.")
  @Nullable Duration keepVerdicts;

  // Spares a cluster that starts at full load the wait for more lanes; that gain has not been
  // measured. It is off because the cluster adds lanes as load needs them, and each costs links and
  // syncs. Set it when the load is known beforehand. See journal/large-clusters.md.
  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "For a new cluster: how many lanes to start with. Default: by its cores.")
  int lanes;

  // Spares splits under load: with 18 shards a pile-up took 4.3 CPU-s per million events, and 5.0
  // with 8 and four splits. It is off because shards split by themselves. Set it for a small
  // cluster that will hold tens of millions of instances. See journal/frozen-index.md.
  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "For a new cluster: how many shards to start with. Default: by its cores.")
  int shards;

  // Makes the first rules exact at once. It is off because applications usually ran before their
  // cluster, and an event from then may excuse a failure. Set it for tests and trials, whose
  // applications start later. See journal/past-of-new-rules.md.
  @Option(
      names = "--no-past",
      description =
          "For a new cluster: no event came before it, so a rule has no past to doubt until its events arrive. SLICEWATCH_NO_PAST=1 says the same.")
  boolean noPast;

  static final String NO_PAST_VARIABLE = "SLICEWATCH_NO_PAST";

  static final String HOW_TO_CHANGE =
      "For another source wait, found a new cluster with it, and restore a backup there";

  private static final int MAX_PARTS = 4096;

  NodeConfig.Founding founding(long clusterId, List<Member> members) {
    Settings defaults = Settings.defaults(clusterId);
    Settings settings =
        new Settings(
            clusterId,
            sourceWait == null ? defaults.sourceWaitNs() : sourceWait.toNanos(),
            keepVerdicts == null ? defaults.verdictRetentionNs() : keepVerdicts.toNanos(),
            noPast || isNoPastInEnvironment() ? Map.of(Settings.NO_PAST, "") : defaults.values());
    return new NodeConfig.Founding(settings, members, Map.of(), lanes, shards);
  }

  /** Nodes inherit the variable. Unlike the option, it may also be set for those that join. */
  private static boolean isNoPastInEnvironment() {
    String value = System.getenv().getOrDefault(NO_PAST_VARIABLE, "").strip();
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "1", "true" -> true;
      case "", "0", "false" -> false;
      default ->
          throw CommandFailure.badInput(NO_PAST_VARIABLE + " must be 1 or 0, and not " + value);
    };
  }

  /** The same options, as words for a node's command line. Bad ones are refused. */
  List<String> arguments() {
    var _ = isNoPastInEnvironment();
    if (Math.min(lanes, shards) < 0 || Math.max(lanes, shards) > MAX_PARTS) {
      throw CommandFailure.badInput("--lanes and --shards go up to " + MAX_PARTS);
    }
    List<String> words = new ArrayList<>();
    addTime(words, "--source-wait=", sourceWait);
    addTime(words, "--keep-verdicts=", keepVerdicts);
    if (lanes > 0) {
      words.add("--lanes=" + lanes);
    }
    if (shards > 0) {
      words.add("--shards=" + shards);
    }
    if (noPast) {
      words.add("--no-past");
    }
    return words;
  }

  private static void addTime(List<String> words, String option, @Nullable Duration time) {
    if (time != null) {
      words.add(option + Units.textOf(time));
    }
  }
}
