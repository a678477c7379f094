package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The files that a cluster has once a request has been laid over its present ones. A file is known
 * by its team and base name. Release 0.1.0 stored paths, so a present name may still have folders
 * in it.
 *
 * @param given the names under which the request's files are stored
 * @param removed the present files that are gone, and that no given file replaces
 */
record RuleFileMerge(Map<String, String> files, Set<String> given, List<String> removed) {
  /** Says why a request makes no sense. */
  static final class BadRequest extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRequest(String message) {
      super(message);
    }
  }

  /**
   * Merges a request into the present files.
   *
   * @throws BadRequest if a file is blank, or a name is unknown or stands for several files
   */
  static RuleFileMerge of(Map<String, String> present, OperatorRequest.ApplyRules request) {
    Map<String, String> given = byBaseName(request.ruleFiles());
    Map<String, String> files = new TreeMap<>(present);
    for (String name : request.remove()) {
      String found = present.containsKey(name) ? name : find(present, TeamNames.storedName(name));
      if (found.isEmpty()) {
        throw new BadRequest(
            "the cluster has no rule file '%s'. It has %s"
                .formatted(name, TeamNames.filesOf(TeamNames.teamOfFile(name), present).keySet()));
      } else if (given.containsKey(name)) {
        throw new BadRequest(name + " is both given and to be removed");
      }
      files.remove(found);
    }
    if (request.prune()) {
      files.keySet().removeIf(name -> TeamNames.teamOfFile(name).equals(request.author().team()));
    }
    given.keySet().forEach(name -> files.remove(find(files, name)));
    files.putAll(given);
    List<String> removed =
        present.keySet().stream()
            .filter(
                name -> !files.containsKey(name) && !given.containsKey(TeamNames.storedName(name)))
            .sorted()
            .toList();
    return new RuleFileMerge(files, given.keySet(), removed);
  }

  /**
   * The rules that would go because a given file takes the name of theirs, and shares no rule with
   * it. That is how one team's {@code main.rules} meets another's.
   *
   * @return the rules' names, by the present file that has them
   */
  Map<String, List<String>> displacedRules(RuleSet before, RuleSet after) {
    Map<String, String> fileByRule = new HashMap<>();
    after.rules().forEach(rule -> fileByRule.put(rule.name(), rule.place().file()));
    Map<String, List<String>> displaced = new TreeMap<>();
    Set<String> edited = new HashSet<>();
    for (Rule rule : before.rules()) {
      String file = TeamNames.storedName(rule.place().file());
      String fileAfter = fileByRule.get(rule.name());
      if (file.equals(fileAfter)) {
        edited.add(file);
      } else if (fileAfter == null && given.contains(file)) {
        displaced.computeIfAbsent(file, _ -> new ArrayList<>()).add(rule.name());
      }
    }
    displaced.keySet().removeAll(edited);
    return displaced;
  }

  /** Whether this replaces or removes one of the present files that differs from the earlier. */
  boolean undoesEditSince(Map<String, String> earlier, Map<String, String> present) {
    return Stream.concat(earlier.keySet().stream(), present.keySet().stream())
        .anyMatch(name ->
            !Objects.equals(present.get(name), earlier.get(name))
                && !Objects.equals(present.get(name), files.get(name)));
  }

  private static Map<String, String> byBaseName(Map<String, String> files) {
    Map<String, String> given = new TreeMap<>();
    files.forEach((path, text) -> {
      String name = TeamNames.storedName(path);
      if (name.isEmpty()) {
        throw new BadRequest("'" + path + "' is not the name of a file");
      } else if (RuleCompiler.isBlank(new RuleFile(name, text))) {
        throw new BadRequest(
            path
                + " has no rules and no events. To take a file out of the cluster, run"
                + " `slicewatch rules remove "
                + name
                + "`");
      } else if (given.put(name, text) != null) {
        throw new BadRequest("two of the files are named " + name + ". Rename one");
      }
    });
    return given;
  }

  /** The name of the one file that has a base name, or an empty string. */
  private static String find(Map<String, String> files, String baseName) {
    List<String> found =
        files.keySet().stream()
            .filter(name -> TeamNames.storedName(name).equals(baseName))
            .toList();
    if (found.size() > 1) {
      throw new BadRequest(
          ("the cluster has several files named %s: %s. Give them different names, and apply all"
                  + " of its files with --prune")
              .formatted(baseName, found));
    }
    return found.isEmpty() ? "" : found.getFirst();
  }
}
