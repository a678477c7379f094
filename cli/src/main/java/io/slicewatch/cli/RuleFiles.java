package io.slicewatch.cli;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.RuleWarnings;
import io.slicewatch.rules.syntax.RuleException;
import io.slicewatch.rules.syntax.RuleFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Reads and compiles the rule files that a command names. */
final class RuleFiles {
  private RuleFiles() {}

  /** Compiles files to check, test or explain. With no rule in them, any result would mislead. */
  static RuleSet compile(List<Path> paths) throws IOException {
    RuleSet rules = declarations(paths);
    if (rules.rules().isEmpty()) {
      String names = paths.stream().map(Path::toString).collect(Collectors.joining(", "));
      throw CommandFailure.badInput("there are no rules in " + names);
    }
    rules.rules().forEach(rule -> RuleWarnings.ofFalseAlerts(rule).forEach(System.err::println));
    return rules;
  }

  /** Compiles files of which only the events may be wanted. */
  static RuleSet declarations(List<Path> paths) throws IOException {
    return compileTexts(read(paths));
  }

  static RuleSet compileTexts(List<RuleFile> files) {
    try {
      return RuleSet.compile(files);
    } catch (RuleException e) {
      throw notCompiling(e);
    }
  }

  static List<RuleFile> read(List<Path> paths) throws IOException {
    List<RuleFile> files = new ArrayList<>();
    for (Path path : paths.stream().distinct().toList()) {
      if (Files.isDirectory(path)) {
        throw CommandFailure.badInput(
            path + " is a folder. Name the rule files, as " + path.resolve("*.rules"));
      }
      try {
        files.add(read(path));
      } catch (RuleException e) {
        throw notCompiling(e);
      }
    }
    return files;
  }

  private static CommandFailure notCompiling(RuleException errors) {
    return CommandFailure.badInput("the rules do not compile\n" + errors.getMessage());
  }

  static RuleFile read(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return RuleFile.decode(path.toString(), in.readNBytes(RuleFile.MAX_BYTES + 1));
    }
  }

  /** The rules in force, as far as the node that answers knows. It needs no controller. */
  static RuleSet inForce(ClusterOption cluster) {
    return compile(cluster.client().call("GET", "/v1/rules?unconfirmed=true", null));
  }

  /** Compiles the files in an answer to {@code GET /v1/rules}. */
  static RuleSet compile(JsonNode answer) {
    List<RuleFile> files = new ArrayList<>();
    answer
        .path("files")
        .forEachEntry((name, text) -> files.add(new RuleFile(name, text.asString())));
    return RuleSet.compile(files);
  }
}
