package io.slicewatch.cli;

import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.syntax.RuleException;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.traces.ruletest.Coverage;
import io.slicewatch.traces.ruletest.Script;
import io.slicewatch.traces.ruletest.ScriptParser;
import io.slicewatch.traces.ruletest.ScriptRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs tests of rules. */
@Command(
    name = "test",
    description = {
      "Run tests of rules on virtual time, with no cluster.",
      "Exit status 1 means that a test failed."
    })
final class TestCommand implements Callable<Integer> {
  private static final String RULES = ".rules";
  private static final String TESTS = ".tests";
  private static final int DIFFERENCES_SHOWN = 20;

  @Parameters(
      paramLabel = "PATH",
      arity = "1..*",
      description = {
        "Rule files, which are one scope, and .tests files. With only one kind given, NAME.rules"
            + " and NAME.tests find each other. A folder stands for all such files in it and its"
            + " subfolders."
      })
  List<Path> paths = List.of();

  // Catches lines that no test reaches. It is off so that a first test can pass before all are
  // written. Turn it on in CI. See journal/switches.md.
  @Option(names = "--strict", description = "Also fail if some line is reached by no test.")
  boolean strict;

  private int passed;
  private int failed;
  private int lines;
  private final List<String> unreached = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    for (Map.Entry<List<Path>, List<Path>> suite : suites().entrySet()) {
      List<Path> rules = suite.getKey();
      // A file with no tests may only declare events.
      run(
          suite.getValue().isEmpty() ? RuleFiles.declarations(rules) : RuleFiles.compile(rules),
          suite.getValue());
    }
    if (passed + failed == 0) {
      throw CommandFailure.badInput("there are no tests. Put them in NAME.tests beside NAME.rules");
    }
    if (!unreached.isEmpty()) {
      Terminal.println("\nNo test reaches:");
      unreached.forEach(line -> Terminal.println("  " + Terminal.safe(line)));
    }
    Terminal.println(
        "\n%d passed, %d failed. The tests reach %d of %d lines."
            .formatted(passed, failed, lines - unreached.size(), lines));
    return failed > 0 || (strict && !unreached.isEmpty()) ? 1 : 0;
  }

  /** The test files for each scope of rule files. */
  private Map<List<Path>, List<Path>> suites() throws IOException {
    List<Path> folders = paths.stream().filter(Files::isDirectory).toList();
    List<Path> files = paths.stream().filter(path -> !folders.contains(path)).toList();
    List<Path> rules = files.stream().filter(file -> !has(file, TESTS)).toList();
    List<Path> tests = new ArrayList<>(files.stream().filter(file -> has(file, TESTS)).toList());
    Map<List<Path>, List<Path>> suites = new LinkedHashMap<>();
    for (Path folder : folders) {
      List<Path> inside = rules.isEmpty() ? filesIn(folder, RULES) : List.of();
      if (compileAlone(inside)) {
        inside.forEach(file -> suites.put(List.of(file), List.of()));
        tests.addAll(filesIn(folder, TESTS));
      } else {
        suites.put(inside, filesIn(folder, TESTS));
      }
    }
    if (rules.isEmpty()) {
      tests.forEach(test -> suites.put(List.of(sibling(test, RULES)), List.of(test)));
    } else if (tests.isEmpty()) {
      suites.put(
          rules, rules.stream().map(file -> sibling(file, TESTS)).filter(Files::exists).toList());
    } else {
      suites.put(rules, tests);
    }
    return suites;
  }

  /** Leaves out what is hidden, such as an editor's copies, or those of a mounted ConfigMap. */
  private static List<Path> filesIn(Path folder, String extension) throws IOException {
    try (Stream<Path> inside = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return inside
          .filter(file -> has(file, extension) && !Files.isDirectory(file))
          .filter(file -> !("/" + folder.relativize(file)).contains("/."))
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Files that do may be unrelated, and declare one event in different ways. */
  private static boolean compileAlone(List<Path> files) throws IOException {
    try {
      for (RuleFile file : RuleFiles.read(files)) {
        var _ = RuleSet.compile(List.of(file));
      }
      return true;
    } catch (RuleException needsOthersOrIsWrong) {
      return false;
    }
  }

  private static boolean has(Path file, String extension) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(extension);
  }

  private static Path sibling(Path file, String extension) {
    return Path.of(file.toString().replaceFirst("(?i)\\.(rules|tests)$", "") + extension);
  }

  private void run(RuleSet rules, List<Path> testFiles) throws IOException {
    Coverage coverage = new Coverage(rules);
    for (Path file : testFiles) {
      List<Script> scripts;
      try {
        scripts = ScriptParser.parse(RuleFiles.read(file), rules);
      } catch (RuleException e) {
        throw CommandFailure.badInput("the tests do not compile\n" + e.getMessage());
      }
      for (Script script : scripts) {
        report(script, ScriptRunner.differences(script, rules));
        coverage.add(script);
      }
    }
    lines += coverage.lineCount();
    unreached.addAll(coverage.unreached());
  }

  private void report(Script script, List<String> differences) {
    String name = Terminal.safe(script.name());
    if (differences.isEmpty()) {
      passed++;
      Terminal.println(Terminal.styled("green", "ok  ") + " " + name);
      return;
    }
    failed++;
    Terminal.println(
        Terminal.styled("bold,red", "FAIL") + " " + name + " (" + script.place() + ")");
    differences.stream()
        .limit(DIFFERENCES_SHOWN)
        .forEach(difference -> Terminal.println("  " + Terminal.safe(difference)));
    if (differences.size() > DIFFERENCES_SHOWN) {
      Terminal.println("  and more");
    }
  }
}
