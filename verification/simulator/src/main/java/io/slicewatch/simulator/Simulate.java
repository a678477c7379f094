package io.slicewatch.simulator;

import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.oracle.OracleTally;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code verification/simulator/run}. */
@Command(
    name = "verification/simulator/run",
    mixinStandardHelpOptions = true,
    description = "Runs whole clusters under faults, one for each seed. Exits 1 if any seed fails.")
public final class Simulate implements Callable<Integer> {
  private static final int DETAIL_CHARS = 5_000;
  private static final Pattern WORD = Pattern.compile("'[^']*'|\\S+");
  private static final Duration SLOW = Duration.ofSeconds(10);

  @Option(names = "--seed", description = "Replay this seed, and print what happens in it.")
  private @Nullable Long seed;

  @Option(names = "--replay", description = "Replay the run that is saved in this file.")
  private @Nullable Path replayed;

  @Option(
      names = "--save-in",
      description = "The folder for runs that fail. Default: ${DEFAULT-VALUE}.")
  private Path savedIn = Path.of("verification/simulator/target/failed");

  @Option(names = "--seeds", description = "How many seeds to run. Default: ${DEFAULT-VALUE}.")
  private int count = 100;

  @Option(names = "--from", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  private long from;

  @Option(names = "--threads", description = "Seeds at a time. Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      description = "Stop after this many. Default: ${DEFAULT-VALUE}.")
  private int maxFailures = 20;

  @Option(
      names = "--faults",
      split = ",",
      description = "Draw only from these: ${COMPLETION-CANDIDATES}.")
  private Set<Fault> faults = EnumSet.allOf(Fault.class);

  @Option(names = "--without", split = ",", description = "Never draw these faults.")
  private Set<Fault> left = EnumSet.noneOf(Fault.class);

  @Option(names = "--nodes", description = "The size of each cluster. Default: 2 to 6, by seed.")
  private int nodes;

  @Option(
      names = "--excuse",
      split = ",",
      description = "Go on with the other checks if these invariants break.")
  private Set<Invariant> excused = EnumSet.noneOf(Invariant.class);

  @Option(
      names = "--only",
      description = "Excuse only breaches in whose message this regular expression is found.")
  private String excusedMessage = "";

  @Option(names = "--crowded", description = "Treat each lane as if it had hundreds of sources.")
  private boolean isCrowded;

  @Option(names = "--no-faults", description = "Strike nothing.")
  private boolean noFaults;

  @Option(
      names = "--show",
      split = ",",
      description =
          "In a replay, also print: rules, events, verdicts, maps, or messages by class name.")
  private List<String> shown = List.of();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Simulate()).execute(arguments));
  }

  /** The inverse of {@link Recipe#command}. */
  static Recipe recipeOf(String command) {
    String[] options =
        WORD.matcher(command)
            .results()
            .skip(1)
            .map(word -> word.group().replace("'", ""))
            .toArray(String[]::new);
    Simulate parsed = CommandLine.populateCommand(new Simulate(), options);
    return parsed.recipe(Long.parseLong(options[1]));
  }

  private Recipe recipe(long number) {
    Set<Fault> allowed = EnumSet.copyOf(faults);
    allowed.removeIf(fault -> noFaults || left.contains(fault));
    return new Recipe(number, allowed, nodes, excused, excusedMessage, isCrowded);
  }

  @Override
  public Integer call() throws InterruptedException {
    if (replayed != null) {
      return replay(replayed);
    } else if (seed != null) {
      Simulation simulation = new Simulation(recipe(seed), System.out::println);
      if (new SeedReplay(simulation, shown).run().passed()) {
        return 0;
      }
      System.out.println(save(simulation, seed));
      return 1;
    }
    List<Outcome> outcomes = Collections.synchronizedList(new ArrayList<>());
    AtomicLong next = new AtomicLong(from);
    AtomicInteger failures = new AtomicInteger();
    Runnable worker =
        () -> {
          for (long one = next.getAndIncrement();
              one < from + count && failures.get() < maxFailures;
              one = next.getAndIncrement()) {
            Simulation simulation = new Simulation(recipe(one), _ -> {});
            Outcome outcome = runTimed(simulation);
            outcomes.add(outcome);
            if (!outcome.passed()) {
              failures.incrementAndGet();
              System.out.println(shortened(outcome.report()) + "\n" + save(simulation, one));
            }
          }
        };
    long startNs = System.nanoTime();
    List<Thread> workers =
        IntStream.range(0, threads).mapToObj(_ -> Thread.ofPlatform().start(worker)).toList();
    for (Thread thread : workers) {
      thread.join();
    }
    summarize(outcomes, System.nanoTime() - startNs);
    return failures.get() == 0 && outcomes.size() == count ? 0 : 1;
  }

  private int replay(Path file) {
    SavedRun saved;
    try {
      saved = SavedRun.parse(Files.readString(file));
    } catch (IOException | IllegalArgumentException | CommandLine.ParameterException e) {
      System.err.println("cannot read " + file.toAbsolutePath() + ": " + e);
      return CommandLine.ExitCode.USAGE;
    }
    return new SeedReplay(new Simulation(saved, System.out::println), shown).run().passed() ? 0 : 1;
  }

  /** Returns a line for the report, which must be printed even if the file cannot be written. */
  private String save(Simulation simulation, long number) {
    try {
      Path file = Files.createDirectories(savedIn).resolve(number + ".txt");
      return "  saved:  verification/simulator/run --replay "
          + Files.writeString(file, simulation.asText());
    } catch (IOException e) {
      return "  not saved: " + e;
    }
  }

  /** A seed that is far slower than the rest has usually found something that lacks a bound. */
  private static Outcome runTimed(Simulation simulation) {
    long startNs = System.nanoTime();
    Outcome outcome = simulation.run();
    Duration took = Duration.ofNanos(System.nanoTime() - startNs);
    if (took.compareTo(SLOW) > 0) {
      System.out.println("slow: seed " + outcome.seed() + " took " + took.toSeconds() + " s");
    }
    return outcome;
  }

  private static String shortened(String report) {
    int replayAt = report.lastIndexOf('\n');
    return replayAt <= DETAIL_CHARS
        ? report
        : report.substring(0, DETAIL_CHARS) + "..." + report.substring(replayAt);
  }

  private static void summarize(List<Outcome> outcomes, long tookNs) {
    System.out.printf(
        Locale.ROOT,
        "%d of %d seeds passed in %.0f s: %.1f simulated hours, %d faults, %d events, %d resolutions, %s%n",
        outcomes.stream().filter(Outcome::passed).count(),
        outcomes.size(),
        tookNs / 1e9,
        outcomes.stream().mapToLong(Outcome::virtualNs).sum() / 3600e9,
        outcomes.stream()
            .flatMap(outcome -> outcome.faults().values().stream())
            .mapToLong(n -> n)
            .sum(),
        outcomes.stream().mapToLong(Outcome::events).sum(),
        outcomes.stream().mapToLong(Outcome::resolutions).sum(),
        outcomes.stream().map(Outcome::tally).reduce(OracleTally.NONE, OracleTally::plus));
    Map<String, List<Long>> failed = new TreeMap<>();
    outcomes.stream()
        .filter(outcome -> !outcome.passed())
        .sorted(Comparator.comparingLong(Outcome::seed))
        .forEach(outcome ->
            failed
                .computeIfAbsent(String.valueOf(outcome.broken()), _ -> new ArrayList<>())
                .add(outcome.seed()));
    failed.forEach((invariant, seeds) -> System.out.println(invariant + " " + seeds));
  }
}
