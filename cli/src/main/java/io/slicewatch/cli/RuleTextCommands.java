package io.slicewatch.cli;

import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import io.slicewatch.cluster.teams.EventOwners;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that print a cluster's rule files, and how they differ. */
final class RuleTextCommands {
  private static final int CONTEXT_LINES = 3;
  private static final Pattern BETWEEN_BLANKS = Pattern.compile("[^\\t\\r\\n]+");

  private RuleTextCommands() {}

  /** Reads rule files from a cluster. */
  abstract static class OfFiles implements Callable<Integer> {
    @Mixin ClusterOption cluster;
    @Mixin TeamOption team;

    /** The team's files after a change, or with null all teams' files in force. */
    JsonNode ask(@Nullable Integer change) {
      return cluster
          .client()
          .call("GET", team.on("/v1/rules" + (change == null ? "" : "?change=" + change)), null);
    }

    static Map<String, String> filesIn(JsonNode answer) {
      Map<String, String> files = new TreeMap<>();
      answer.path("files").forEachEntry((name, text) -> files.put(name, text.asString()));
      return files;
    }

    static String teamIn(JsonNode answer) {
      return answer.path("team").asString(TeamNames.NONE);
    }

    /** A file gets the exact text, but another team's comment must not steer a terminal. */
    static void print(String text) {
      Terminal.print(
          Terminal.isInteractive()
              ? BETWEEN_BLANKS
                  .matcher(text)
                  .replaceAll(found -> Matcher.quoteReplacement(Terminal.safe(found.group())))
              : text);
    }
  }

  @Command(name = "show", description = "Print a rule or a rule file of the cluster.")
  static final class Show extends OfFiles {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The name of a rule or a file.")
    @Nullable String name;

    @Option(names = "--change", paramLabel = "N", description = "Print it as this change left it.")
    @Nullable Integer change;

    @Option(
        names = "--events",
        description =
            "Print instead the events that other teams declare, as a file for 'check' and 'rules test'.")
    boolean events;

    @Override
    public Integer call() {
      if (events != (name == null) || (events && change != null)) {
        throw CommandFailure.badInput("give the name of a rule or a file, or only --events");
      }
      print(name == null ? othersEvents() : textOf(name));
      return 0;
    }

    private String textOf(String wanted) {
      JsonNode answer = ask(change);
      Map<String, String> files = filesIn(answer);
      String file = files.get(TeamNames.fileOf(teamIn(answer), wanted));
      if (file != null) {
        return file;
      }
      String rule = TeamNames.fullName(teamIn(answer), wanted);
      String where =
          change == null
              ? "the cluster has"
              : "at change " + change + ", " + TeamNames.describe(teamIn(answer)) + " had";
      return files.entrySet().stream()
          .flatMap(each ->
              RuleCompiler.textOfRule(new RuleFile(each.getKey(), each.getValue()), rule).stream())
          .findFirst()
          .map(text -> text + "\n")
          .orElseThrow(() ->
              CommandFailure.badInput(where + " no rule or file named " + Terminal.safe(wanted)));
    }

    private String othersEvents() {
      JsonNode answer = ask(null);
      RuleSet rules = RuleFiles.compile(answer);
      StringBuilder text = new StringBuilder();
      EventOwners.declaringFiles(filesIn(answer))
          .forEach((type, file) -> {
            String owner = TeamNames.teamOfFile(file);
            if (!owner.equals(teamIn(answer))) {
              text.append(
                  "event %s  # of %s\n"
                      .formatted(rules.declaration(type), TeamNames.describe(owner)));
            }
          });
      return text.toString();
    }
  }

  @Command(
      name = "diff",
      description = "Print what applying these files would change, or what an earlier change did.")
  static final class Diff extends OfFiles {
    @Parameters(
        paramLabel = "FILE",
        arity = "0..*",
        description = "Rule files to compare with the cluster's.")
    List<Path> paths = List.of();

    @Option(
        names = "--change",
        paramLabel = "N",
        description = "Print what this change did to the team's files.")
    @Nullable Integer change;

    @Option(
        names = "--since",
        paramLabel = "N",
        description =
            "Print what has happened to them after this change, which 'rules rollback' would undo.")
    @Nullable Integer since;

    @Override
    public Integer call() throws IOException {
      if (Stream.of(!paths.isEmpty(), change != null, since != null).filter(given -> given).count()
          != 1) {
        throw CommandFailure.badInput("give files, or --change, or --since");
      }
      JsonNode answer = ask(change);
      Map<String, String> before = filesIn(answer);
      Map<String, String> after = new TreeMap<>(before);
      if (paths.isEmpty()) {
        before = filesIn(ask(change == null ? since : Integer.valueOf(Math.max(0, change - 1))));
        after = TeamNames.filesOf(teamIn(answer), after);
      }
      for (RuleFile file : RuleFiles.read(paths)) {
        after.put(TeamNames.storedName(TeamNames.fileOf(teamIn(answer), file.name())), file.text());
      }
      if (before.equals(after)) {
        System.err.println(
            "There is no difference in the files of " + TeamNames.describe(teamIn(answer)) + ".");
      }
      print(between(before, after));
      return 0;
    }

    private static String between(Map<String, String> before, Map<String, String> after) {
      Set<String> names = new TreeSet<>(before.keySet());
      names.addAll(after.keySet());
      StringBuilder text = new StringBuilder();
      for (String name : names) {
        List<String> old = before.getOrDefault(name, "").lines().toList();
        var patch = DiffUtils.diff(old, after.getOrDefault(name, "").lines().toList());
        UnifiedDiffUtils.generateUnifiedDiff(name, name, old, patch, CONTEXT_LINES)
            .forEach(line -> text.append(line).append('\n'));
      }
      return text.toString();
    }
  }
}
