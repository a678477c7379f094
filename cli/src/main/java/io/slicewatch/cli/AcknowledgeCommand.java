package io.slicewatch.cli;

import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Ends violations by a person's word. */
@Command(name = "ack", description = "Acknowledge violations, which are then no longer open.")
final class AcknowledgeCommand implements Runnable {
  @Parameters(paramLabel = "ID", arity = "1..*", description = "Up to 1000 violations' IDs.")
  List<String> ids = List.of();

  @Option(names = "--note", paramLabel = "TEXT", description = "What was done about them.")
  String note = "";

  @Mixin ClusterOption cluster;

  @Override
  public void run() {
    cluster
        .client()
        .order(
            "/v1/verdicts/acknowledge",
            Map.of("ids", ids, "note", note, "by", System.getProperty("user.name", "")));
  }
}
