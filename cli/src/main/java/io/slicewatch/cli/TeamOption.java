package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that act for one team. */
final class TeamOption {
  @Option(
      names = "--team",
      paramLabel = "TEAM",
      description = "The team to act for. Default: the token's, if it has one.")
  @Nullable String name;

  /** A request's path, with the team among its parameters. */
  String on(String path) {
    return name == null
        ? path
        : path + (path.contains("?") ? "&" : "?") + "team=" + URLEncoder.encode(name, UTF_8);
  }
}
