package io.slicewatch.cli;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Ends a rolling upgrade. */
@Command(
    name = "upgrade",
    description = "Finish an upgrade, once every node runs the new release.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = UpgradeCommand.Finalize.class)
final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "finalize",
      description = {
        "Raise the cluster to the level of the release that its nodes run.",
        "No node can go back to an older release after this."
      })
  static final class Finalize implements Runnable {
    @Mixin ClusterOption cluster;

    @Override
    public void run() {
      cluster.client().order("/v1/upgrade/finalize", Map.of());
    }
  }
}
