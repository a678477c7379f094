package io.slicewatch.cli;

import io.slicewatch.bench.BenchShape;
import io.slicewatch.bench.Part;
import io.slicewatch.bench.PartTally;
import io.slicewatch.bench.Profile;
import io.slicewatch.bench.Result;
import io.slicewatch.bench.ShapeFiles;
import io.slicewatch.bench.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.core.JacksonException;

/** {@code slicewatch bench}. */
@Command(
    name = "bench",
    description = {
      "Drive synthetic Tallyfin load, and check every verdict.",
      "It starts a local cluster, unless --cluster is on the command line. There it adds its rules as"
          + " bench.rules. The last line is the result as JSON. Exit status 1 means a wrong verdict"
          + " or a lost event, and 3 that the cluster did not finish judging the run."
    },
    sortOptions = false)
final class BenchCommand implements Callable<Integer> {
  private static final Duration START_DELAY = Duration.ofMillis(700);

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT,...",
      description = "A running cluster to load. $SLICEWATCH_CLUSTER is ignored.")
  @Nullable String cluster;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:SLICEWATCH_CREDENTIALS}",
      description = "Credentials for that cluster. Default: $SLICEWATCH_CREDENTIALS.")
  @Nullable Path credentials;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Events a second. Default: ${DEFAULT-VALUE}.")
  long rate = 100_000;

  @Option(
      names = "--sources",
      paramLabel = "N",
      description = "Emitters, each with its own connection. Default: ${DEFAULT-VALUE}.")
  int sources = 1000;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to measure. Default: ${DEFAULT-VALUE}.")
  int seconds = 40;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description = "Seconds to play first. Their verdicts are checked, but not timed.")
  int warmup;

  @Option(names = "--seed", paramLabel = "K", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--profile",
      paramLabel = "P",
      split = ",",
      converter = ProfileName.class,
      description = "Any of: ${COMPLETION-CANDIDATES}.")
  Set<Profile> profiles = EnumSet.noneOf(Profile.class);

  @Option(
      names = "--shape",
      paramLabel = "NAME",
      converter = ShapeName.class,
      description = "Other rules and traffic to play. One of: ${COMPLETION-CANDIDATES}.")
  @Nullable BenchShape shape;

  @Option(
      names = "--through",
      paramLabel = "WAY",
      description =
          "Send the shape without emitters: posts, otlp=HOST:PORT, or pipe=FILE for lines of JSON"
              + " that another program sends on.")
  @Nullable String through;

  @Option(
      names = "--write",
      paramLabel = "DIR",
      description = "Use no cluster, and write the shape's rules, events and expected violations.")
  @Nullable Path write;

  @Option(
      names = "--overload-factor",
      paramLabel = "X",
      description = "What the overload profile multiplies the rate by. Default: 2.")
  @Nullable Double overloadFactor;

  @Option(
      names = "--overload-seconds",
      paramLabel = "S",
      description = "For how long. Default: a third of --seconds, and at most 60.")
  @Nullable Integer overloadSeconds;

  @Option(
      names = "--buffer-kib",
      paramLabel = "N",
      description = "Each emitter's buffer, from 64. Default: an emitter's own, which is 32 MiB.")
  @Nullable Integer bufferKib;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The size of the local cluster. Default: ${DEFAULT-VALUE}.")
  int nodes = 3;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Load processes. Default: one for each 4,000 sources.")
  @Nullable Integer parts;

  @Option(
      names = "--part",
      paramLabel = "I",
      description =
          "Play only this part, from 0, and print a line for --merge. For load from several machines.")
  @Nullable Integer part;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "When every part starts, such as 2027-01-04T10:00:00Z.")
  @Nullable Instant startAt;

  @Option(
      names = "--merge",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Play nothing, and add up the parts' lines. Give the same workload options.")
  List<Path> merge = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Workload workload = workload();
    if (write != null) {
      Terminal.println("{\"events\":" + ShapeFiles.write(workload, write) + "}");
      return 0;
    }
    if (part != null) {
      if (cluster == null) {
        throw CommandFailure.badInput("--part needs --cluster on the command line");
      }
      Part playing = connect(workload, part, ClusterOption.parse(cluster));
      Terminal.println(play(playing, startAt == null ? BenchParts.awaitStart() : startAt).toLine());
      return 0;
    }
    Result result = new Result(workload, merge.isEmpty() ? playAll(workload) : merged());
    result.failures().forEach(failure -> System.err.println("FAILED: " + failure));
    Terminal.println(result.toLine());
    if (result.failures().isEmpty()) {
      return 0;
    }
    return result.isWrong() ? 1 : CommandFailure.UNFINISHED;
  }

  private Workload workload() {
    if ((overloadFactor != null || overloadSeconds != null)
        && !profiles.contains(Profile.OVERLOAD)) {
      throw CommandFailure.badInput(
          "--overload-factor and --overload-seconds need --profile overload");
    }
    if (shape == null && (through != null || write != null)) {
      throw CommandFailure.badInput("--through and --write need --shape");
    }
    if (write != null && (through != null || cluster != null)) {
      throw CommandFailure.badInput("--write takes no --cluster or --through");
    }
    if (through != null && !through.matches(BenchFeeds.FORMS)) {
      throw CommandFailure.badInput("--through is posts, otlp=HOST:PORT or pipe=FILE");
    }
    if (bufferKib != null && (bufferKib < 64 || bufferKib > 1 << 20)) {
      throw CommandFailure.badInput("--buffer-kib is from 64 to " + (1 << 20));
    }
    Workload.Overload usual = Workload.Overload.usual(seconds);
    try {
      Workload workload =
          new Workload(
              rate,
              sources,
              seconds,
              warmup,
              seed,
              profiles,
              parts == null ? Workload.partsFor(sources) : parts,
              new Workload.Overload(
                  Objects.requireNonNullElse(overloadFactor, usual.factor()),
                  Objects.requireNonNullElse(overloadSeconds, usual.seconds())),
              shape);
      if (part != null && (part < 0 || part >= workload.parts())) {
        throw new IllegalArgumentException("--part must be below --parts");
      }
      return workload;
    } catch (IllegalArgumentException wrong) {
      throw CommandFailure.badInput(String.valueOf(wrong.getMessage()));
    }
  }

  private PartTally playAll(Workload workload) throws IOException {
    if (cluster != null) {
      return playAll(workload, ClusterOption.parse(cluster));
    }
    try (ScratchCluster local = new ScratchCluster(nodes, LocalCluster.freePorts(nodes))) {
      return playAll(workload, local.cluster().endpoints());
    }
  }

  private PartTally playAll(Workload workload, List<String> endpoints) throws IOException {
    Supplier<Instant> start = () -> startAt == null ? Instant.now().plus(START_DELAY) : startAt;
    // An emitter would take another cluster's credentials from this process's environment.
    boolean foreignCredentials = cluster == null && credentials != null;
    if (workload.parts() == 1 && !foreignCredentials) {
      return play(connect(workload, 0, endpoints), start.get());
    }
    List<String> arguments =
        new ArrayList<>(List.of("bench", "--cluster=" + String.join(",", endpoints)));
    arguments.addAll(List.of("--rate=" + rate, "--sources=" + sources, "--seconds=" + seconds));
    arguments.addAll(
        List.of("--warmup=" + warmup, "--seed=" + seed, "--parts=" + workload.parts()));
    profiles.forEach(profile -> arguments.add("--profile=" + profile));
    if (profiles.contains(Profile.OVERLOAD)) {
      arguments.add("--overload-factor=" + workload.overload().factor());
      arguments.add("--overload-seconds=" + workload.overload().seconds());
    }
    if (through != null) {
      arguments.add("--through=" + through);
    }
    if (shape != null) {
      arguments.add("--shape=" + shape);
    }
    if (bufferKib != null) {
      arguments.add("--buffer-kib=" + bufferKib);
    }
    if (cluster != null && credentials != null) {
      arguments.add("--credentials=" + credentials);
    }
    try (BenchParts children = new BenchParts(workload.parts(), arguments)) {
      return children.play(start);
    }
  }

  private Part connect(Workload workload, int index, List<String> endpoints) {
    String prefix = workload.parts() == 1 ? "" : "part " + index + ": ";
    try {
      return new Part(
          workload,
          index,
          new BenchTarget(
              workload,
              endpoints,
              credentials,
              bufferKib == null ? null : bufferKib << 10,
              through),
          line -> System.err.println(prefix + Terminal.safe(line)));
    } catch (Part.CannotStart cause) {
      throw CommandFailure.unfinished(String.valueOf(cause.getMessage()));
    }
  }

  private static PartTally play(Part playing, Instant start) {
    if (start.isBefore(Instant.now())) {
      throw CommandFailure.unfinished("the start had passed before all sources were connected");
    }
    return playing.play(start);
  }

  private PartTally merged() throws IOException {
    PartTally tally = new PartTally();
    for (Path file : merge) {
      try {
        Files.readAllLines(file).stream()
            .filter(line -> line.startsWith("{"))
            .forEach(tally::addLine);
      } catch (JacksonException | IllegalArgumentException wrong) {
        throw CommandFailure.badInput(file + " is not what 'bench --part' prints");
      }
    }
    return tally;
  }

  static final class ProfileName implements ITypeConverter<Profile> {
    @Override
    public Profile convert(String name) {
      return named(name, List.of(Profile.values()));
    }
  }

  static final class ShapeName implements ITypeConverter<BenchShape> {
    @Override
    public BenchShape convert(String name) {
      return named(name, List.of(BenchShape.values()));
    }
  }

  private static <T> T named(String name, List<T> choices) {
    return choices.stream()
        .filter(choice -> choice.toString().equals(name))
        .findFirst()
        .orElseThrow(() -> new TypeConversionException("expected one of " + choices));
  }
}
