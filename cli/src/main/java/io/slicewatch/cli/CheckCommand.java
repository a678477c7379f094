package io.slicewatch.cli;

import static io.slicewatch.cli.TraceFileOptions.note;

import io.slicewatch.engine.VerdictJson;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Durations;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.Spelling;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Ignored;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceSummary;
import io.slicewatch.traces.check.TraceCheck;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a trace with no cluster. */
@Command(
    name = "check",
    sortOptions = false,
    description = {
      "Check a trace against rules, with no cluster.",
      "Exit status 1 means that there was a violation."
    })
final class CheckCommand implements Callable<Integer> {
  private static final long PROGRESS_EVERY_MS = 5000;
  private static final int NAMES_SHOWN = 5;
  private static final int NAMES_COMPARED = 200;

  @Parameters(paramLabel = "RULES", arity = "1..*", description = "The rule files.")
  List<Path> ruleFiles = List.of();

  @Option(
      names = "--events",
      paramLabel = "FILE",
      required = true,
      description = "JSON lines, a JSON array, CSV or TSV, perhaps gzipped. - is standard input.")
  String events = "";

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "The file is complete only from here, as an export is. All before is a gap.")
  @Nullable String since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "Let time run on to here. Default: it stops at the last event.")
  @Nullable String until;

  @Option(names = "--json", description = "Print verdicts only, one line of JSON each.")
  boolean json;

  @Mixin TraceFileOptions reading = new TraceFileOptions();

  /**
   * Reads the usual command line without picocli, which takes longer to start than a small check
   * takes to run. Returns null for any other words, right or wrong, and those are left to picocli.
   */
  static @Nullable CheckCommand ofPlainWords(String... words) {
    CheckCommand command = new CheckCommand();
    command.ruleFiles = new ArrayList<>();
    for (int i = 1; i < words.length && words[0].equals("check"); i++) {
      boolean valueFollows = i + 1 < words.length && isValue(words[i + 1]);
      if (words[i].equals("--json") && !command.json) {
        command.json = true;
      } else if (words[i].equals("--events") && valueFollows && command.events.isEmpty()) {
        command.events = words[++i];
      } else if (words[i].equals("--until") && valueFollows && command.until == null) {
        command.until = words[++i];
      } else if (isValue(words[i]) && words[i].endsWith(".rules")) {
        command.ruleFiles.add(Path.of(words[i]));
      } else {
        return null;
      }
    }
    return command.ruleFiles.isEmpty() || command.events.isEmpty() ? null : command;
  }

  private static boolean isValue(String word) {
    return word.equals("-") || (!word.isEmpty() && word.charAt(0) != '-');
  }

  @Override
  public Integer call() throws IOException {
    RuleSet rules = RuleFiles.compile(ruleFiles);
    OptionalLong untilNs = time("--until", until);
    OptionalLong sinceNs = time("--since", since);
    if (sinceNs.orElse(Long.MIN_VALUE) > untilNs.orElse(Long.MAX_VALUE)) {
      throw CommandFailure.badInput("--since is later than --until");
    }
    if (sinceNs.isPresent()) {
      rules.rules().forEach(rule -> requireWholePast(rule, sinceNs.getAsLong()));
    }
    TraceCheck check =
        new TraceCheck(rules, reading.options(), sinceNs, untilNs, reading.resources());
    SortedOutput output = new SortedOutput(json);
    Timer progress = new Timer("progress", true);
    TraceCheck.Result result;
    try (InputStream stream = TraceFileOptions.open(events)) {
      boolean sized = !events.equals("-") && Files.isRegularFile(Path.of(events));
      TraceInput input = new TraceInput(stream, sized ? Files.size(Path.of(events)) : 0);
      progress.schedule(new Progress(check, input), PROGRESS_EVERY_MS, PROGRESS_EVERY_MS);
      result = check.run(input, output::add);
    } catch (TraceException e) {
      throw TraceFileOptions.unreadable(events, e);
    } finally {
      progress.cancel();
    }
    output.flush();
    String summary = summary(result, rules, untilNs);
    if (json) {
      System.err.println(summary);
    } else {
      Terminal.println(summary);
    }
    printNotes(result, rules);
    return result.violations() > 0 ? 1 : 0;
  }

  private OptionalLong time(String option, @Nullable String text) {
    try {
      return text == null
          ? OptionalLong.empty()
          : OptionalLong.of(new TimeParser(reading.options()).parse(text));
    } catch (DateTimeException e) {
      throw CommandFailure.badInput(option + " is '" + text + "', " + e.getMessage());
    }
  }

  private static String summary(TraceCheck.Result result, RuleSet rules, OptionalLong untilNs) {
    TraceSummary trace = result.trace();
    StringBuilder out = new StringBuilder(count(result.violations(), "violation"));
    if (result.inconclusive() > 0) {
      out.append(" and ").append(count(result.inconclusive(), "inconclusive verdict"));
    }
    out.append(" in ").append(count(trace.events(), "event"));
    out.append(" from ").append(count(trace.sources(), "source"));
    out.append(", against ").append(count(rules.rules().size(), "rule")).append('.');
    if (trace.events() > 0) {
      out.append(" Time stopped at ").append(VerdictJson.time(untilNs.orElse(trace.lastNs())));
      out.append(untilNs.isEmpty() ? "; --until fires later deadlines." : ".");
    }
    return out.toString();
  }

  private static void printNotes(TraceCheck.Result result, RuleSet rules) {
    Ignored ignored = result.trace().ignored();
    if (ignored.events() > 0) {
      List<String> spellings =
          Declarations.typesOf(rules).stream().map(EventDeclaration::spelling).toList();
      // Near misses come first, since only a few names are shown.
      List<String> types = new ArrayList<>();
      int misspelt = 0;
      for (String name : ignored.linesByType().keySet().stream().limit(NAMES_COMPARED).toList()) {
        Optional<String> near = Spelling.nearest(name, spellings);
        if (near.isPresent()) {
          types.add(misspelt++, name + " (did you mean " + near.get() + "?)");
        } else {
          types.add(name);
        }
      }
      note("ignored " + count(ignored.events(), "event") + " of undeclared types: " + some(types));
    }
    if (ignored.unselected() > 0) {
      note(
          "ignored "
              + count(ignored.unselected(), "event")
              + " for which no declaration's 'if' holds");
    }
    if (ignored.fields() > 0) {
      note("ignored " + count(ignored.fields(), "value") + " of undeclared fields");
    }
    if (ignored.traceIds() > 0) {
      note("ignored " + count(ignored.traceIds(), "value") + " of 'trace' with no W3C trace ID");
    }
    TraceFileOptions.printNotes(result.trace());
    result.lookAlikes().forEach(TraceFileOptions::note);
    if (result.eventsBeforeStart() > 0) {
      note("did not check " + count(result.eventsBeforeStart(), "event") + " earlier than --since");
    }
    if (result.eventsAfterEnd() > 0) {
      note("did not check " + count(result.eventsAfterEnd(), "event") + " later than --until");
    }
    if (!result.idleRules().isEmpty()) {
      note("no event in the trace starts these rules: " + some(result.idleRules()));
    }
  }

  private static String some(List<String> names) {
    String shown = String.join(", ", names.subList(0, Math.min(names.size(), NAMES_SHOWN)));
    return names.size() > NAMES_SHOWN ? shown + " and others" : shown;
  }

  /** A number with its thousands marked, and its noun. Formatter would load locale data. */
  static String count(long number, String noun) {
    StringBuilder digits = new StringBuilder(Long.toString(number));
    for (int at = digits.length() - 3; at > 0; at -= 3) {
      digits.insert(at, ',');
    }
    return digits.append(' ').append(noun).append(number == 1 ? "" : "s").toString();
  }

  private static final class Progress extends TimerTask {
    private final TraceCheck check;
    private final TraceInput input;

    Progress(TraceCheck check, TraceInput input) {
      this.check = check;
      this.input = input;
    }

    @Override
    public void run() {
      String read = count(check.eventsRead(), "event");
      int checked = check.percentChecked();
      if (checked >= 0) {
        System.err.println("checking " + read + ": " + checked + "%");
      } else if (input.percentRead() >= 0) {
        System.err.println("read " + read + ": " + input.percentRead() + "%");
      } else {
        System.err.println("read " + read);
      }
    }
  }

  /** The gap before {@code --since} starts at time 0, so it must hold what a rule remembers. */
  private static void requireWholePast(Rule rule, long sinceNs) {
    long memoryNs = Durations.longestNs(rule);
    if (sinceNs <= (memoryNs == Durations.ENDLESS ? 0 : memoryNs)) {
      throw CommandFailure.badInput(
          "--since is too early for rule "
              + rule.name()
              + ": no gap reaches before time 0, which is 1970. Add a constant to the file's times");
    }
  }
}
