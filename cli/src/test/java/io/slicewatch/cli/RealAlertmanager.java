package io.slicewatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs Debian's Alertmanager on loopback, with a webhook as its only receiver. */
final class RealAlertmanager {
  private static final Path PROGRAM = Path.of("/usr/bin/prometheus-alertmanager");

  private RealAlertmanager() {}

  static boolean isInstalled() {
    return Files.isExecutable(PROGRAM);
  }

  static Process start(Path parent, int port, String groupWait, WebhookInbox inbox)
      throws IOException {
    Path folder = Files.createTempDirectory(parent, "alertmanager");
    Path settings =
        Files.writeString(
            folder.resolve("settings.yml"),
            """
            route: {receiver: inbox, group_by: [alertname], group_wait: %s, group_interval: 1s}
            receivers: [{name: inbox, webhook_configs: [{url: "%s"}]}]
            """
                .formatted(groupWait, inbox.url()));
    return new ProcessBuilder(
            PROGRAM.toString(),
            "--config.file=" + settings,
            "--storage.path=" + folder,
            "--web.listen-address=127.0.0.1:" + port,
            "--cluster.listen-address=")
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("log").toFile())
        .start();
  }
}
