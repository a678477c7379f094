package io.slicewatch.cli;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands about gaps. */
@Command(
    name = "gaps",
    description = "End the doubt that gaps have left.",
    synopsisSubcommandLabel = "COMMAND")
final class GapsCommand {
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
              description = "The gap's ID, from an inconclusive verdict or from 'sources'.")
          @Nullable String gap,
      @Option(names = "--all", description = "Dismiss every gap so far.") boolean all) {
    if (all == (gap != null)) {
      throw CommandFailure.badInput("give either a gap's ID or --all");
    }
    cluster
        .client()
        .order("/v1/gaps/dismiss", gap == null ? Map.of("all", true) : Map.of("gap", gap));
  }
}
