package io.slicewatch.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleWarnings;
import io.slicewatch.rules.syntax.Diagnostic;
import io.slicewatch.rules.syntax.RuleException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Mutates the example rules token by token. Whatever comes of that must either be refused with
 * errors that point into the text, or go through every later stage. {@code -Dfuzz.rounds} runs
 * more.
 */
class ParserFuzzTest {
  private static final Pattern TOKEN = Pattern.compile("\"[^\"]*\"|[\\w.]+|->|[<>=!]=|\\s+|.");
  private static final List<String> ODD =
      List.of(
          "\"",
          "\\",
          "(",
          ")",
          "{",
          "}",
          "-",
          "#",
          "\r",
          "\uFEFF",
          "\0",
          "é",
          "😀",
          "0s",
          "1.",
          "99999999999999999999",
          "999999999999d",
          "-9223372036854775808",
          "\"\\ud800\"",
          "f\"{\"",
          " not ",
          " since ",
          " at ",
          " time ",
          " done ",
          " else fail ",
          " true ");

  @Test
  void anyTextCompilesOrIsRefusedCleanly() throws IOException {
    List<List<String>> corpus = corpus();
    int rounds = Integer.getInteger("fuzz.rounds", 20_000);
    int compiled = 0;
    for (int seed = 0; seed < rounds; seed++) {
      String text = mutate(corpus, new SplittableRandom(seed));
      try {
        compiled += compiles(text) ? 1 : 0;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ":\n" + text, e);
      }
    }
    assertThat(compiled).isBetween(rounds / 50, rounds / 2);
  }

  private static boolean compiles(String text) {
    RuleSet rules;
    try {
      rules = RuleSet.compile(text);
    } catch (RuleException e) {
      assertThat(e.diagnostics()).isNotEmpty();
      for (Diagnostic error : e.diagnostics()) {
        assertThat(text).contains(error.sourceLine());
        assertThat(error.place().column()).isBetween(1, error.sourceLine().length() + 1);
      }
      return false;
    }
    assertThat(Program.of(rules).rules()).hasSameSizeAs(rules.rules());
    assertThat(RuleWarnings.of(rules)).allMatch(warning -> warning.startsWith("rules:"));
    StringBuilder events = new StringBuilder();
    rules
        .declarations()
        .values()
        .forEach(event -> events.append("event ").append(event).append('\n'));
    for (Rule rule : rules.rules()) {
      assertThat(Diagram.mermaid(rule)).startsWith("stateDiagram");
      // The normal form is a rule too, unless it shows a variable that only a shorthand may name.
      String normal = RuleText.rule(rule);
      if (!normal.contains("var _") && !normal.contains("807ns")) {
        Rule again = RuleSet.compile(events + normal).rules().getFirst();
        assertThat(RuleText.rule(again)).isEqualTo(normal);
      }
    }
    return true;
  }

  private static String mutate(List<List<String>> corpus, SplittableRandom random) {
    List<String> tokens = new ArrayList<>(pick(corpus, random));
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(tokens.size());
      switch (random.nextInt(6)) {
        case 0 -> tokens.remove(at);
        case 1 -> tokens.set(at, pick(tokens, random));
        case 2 -> tokens.add(at, " " + pick(pick(corpus, random), random) + " ");
        case 3 -> tokens.set(at, pick(ODD, random));
        case 4 -> tokens.subList(at, Math.min(tokens.size() - 1, at + random.nextInt(20))).clear();
        default -> {
          int from = random.nextInt(tokens.size());
          int to = Math.min(tokens.size(), from + random.nextInt(20));
          tokens.addAll(at, List.copyOf(tokens.subList(from, to)));
        }
      }
    }
    return String.join("", tokens);
  }

  private static <T> T pick(List<T> values, SplittableRandom random) {
    return values.get(random.nextInt(values.size()));
  }

  private static List<List<String>> corpus() throws IOException {
    List<List<String>> corpus = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of("../examples"))) {
      for (Path file : files.filter(f -> f.toString().endsWith(".rules")).sorted().toList()) {
        corpus.add(
            TOKEN.matcher(Files.readString(file)).results().map(MatchResult::group).toList());
      }
    }
    return corpus;
  }
}
