package io.slicewatch.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.cycle_detection.CycleDetector;
import com.tngtech.archunit.library.cycle_detection.Edge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps modules and packages in layers, and the engine and the actors deterministic. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.slicewatch");

  /** Each module, with those that it may use. */
  private static final Map<String, Set<String>> MAY_USE =
      Map.of(
          "wire", Set.of(),
          "emitter", Set.of("wire"),
          "rules", Set.of("wire"),
          "engine", Set.of("wire", "rules"),
          "traces", Set.of("wire", "rules", "engine", "emitter"),
          "feeds", Set.of("wire", "emitter", "traces"),
          "cluster", Set.of("wire", "rules", "engine"),
          "server", Set.of("wire", "rules", "engine", "emitter", "traces", "cluster"),
          "bench", Set.of("wire", "emitter"));

  private static final String[] DETERMINISTIC = {
    "io.slicewatch.rules..", "io.slicewatch.engine..", "io.slicewatch.cluster.."
  };

  /** A file's own package, which comes first, and those that it imports from. */
  private static final Pattern PACKAGE_NAMED =
      Pattern.compile("(?m)^(?:package|import|import static) (io\\.slicewatch(?:\\.[a-z]\\w*)+)");

  private static final Pattern OUTSIDE_TYPE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.net\\.(?!URI).*",
              "javax\\.net\\..*",
              "io\\.netty\\..*",
              "java\\.nio\\.(file|channels)\\..*",
              "java\\.io\\.(File.*|RandomAccessFile)",
              "java\\.lang\\.(Thread|ThreadGroup|Process.*)",
              "java\\.util\\.Timer",
              "java\\.util\\.concurrent\\.(Executors|.*ExecutorService|.*PoolExecutor|ForkJoin.*|ThreadLocalRandom)",
              "java\\.util\\.concurrent\\.locks\\.LockSupport",
              "java\\.security\\.SecureRandom"));

  private static final Pattern OUTSIDE_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
              "java\\.time\\..*\\.(now|system.*)\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
              ".*\\.(parallel|parallelStream|parallelSort)\\(.*"));

  @Test
  void modulesDependInOneDirection() {
    MAY_USE.forEach((module, allowed) ->
        noClasses()
            .that()
            .resideInAPackage("io.slicewatch." + module + "..")
            .should()
            .dependOnClassesThat(
                describe(
                    "are in a module other than " + allowed,
                    used -> isOutside(used, module, allowed)))
            .allowEmptyShould(true)
            .check(CLASSES));
  }

  @Test
  void onlyTheKafkaRelayNeedsKafkasClasses() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.slicewatch.feeds.kafka")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.kafka..", "org.apache.avro..", "com.squareup..")
        .check(CLASSES);
  }

  @Test
  void onlyTheKafkaAndOtlpRelaysNeedProtobuf() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.slicewatch.feeds.kafka", "io.slicewatch.feeds.otlp")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.google.protobuf..", "io.opentelemetry.proto..")
        .check(CLASSES);
  }

  @Test
  void onlyTheReaperNeedsTheKubernetesClient() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.slicewatch.feeds.kubernetes")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.fabric8..")
        .check(CLASSES);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("io.slicewatch.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** This also sees constants, and the modules that the command does not contain. */
  @Test
  void theImportsOfEveryModuleFormNoCycle() throws IOException {
    Set<String> packages = new HashSet<>();
    Set<List<String>> uses = new HashSet<>();
    for (Path file : mainSources()) {
      List<String> named =
          PACKAGE_NAMED
              .matcher(Files.readString(file))
              .results()
              .map(it -> it.group(1))
              .distinct()
              .toList();
      packages.addAll(named);
      named.stream().skip(1).forEach(imported -> uses.add(List.of(named.getFirst(), imported)));
    }
    List<Edge<String>> edges =
        uses.stream().map(use -> Edge.create(use.getFirst(), use.getLast())).toList();

    assertThat(packages).contains("io.slicewatch.simulator.world", "io.slicewatch.faultcheck.load");
    assertThat(CycleDetector.detectCycles(packages, edges)).isEmpty();
  }

  @Test
  void noTwoClassesHaveOneName() throws IOException {
    assertThat(mainSources())
        .map(file -> file.getFileName().toString())
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void engineAndActorsUseNoThreadsSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC)
        .should()
        .dependOnClassesThat(
            describe(
                "reach outside",
                (JavaClass used) -> OUTSIDE_TYPE.matcher(used.getName()).matches()))
        .check(CLASSES);
  }

  @Test
  void engineAndActorsReadNoClockAndNoUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC)
        .should()
        .accessTargetWhere(
            describe(
                "it differs from run to run",
                access ->
                    access instanceof JavaCodeUnitAccess
                        && OUTSIDE_CALL.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  private static List<Path> mainSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> product = Files.list(Path.of(".."));
        Stream<Path> verification = Files.list(Path.of("../verification"))) {
      for (Path root :
          Stream.concat(product, verification)
              .map(module -> module.resolve("src/main/java"))
              .filter(Files::isDirectory)
              .toList()) {
        try (Stream<Path> files = Files.walk(root)) {
          files
              .filter(file -> file.getFileName().toString().matches("\\w+\\.java"))
              .forEach(sources::add);
        }
      }
    }
    return sources;
  }

  private static boolean isOutside(JavaClass used, String module, Set<String> allowed) {
    String[] parts = used.getPackageName().split("\\.", -1);
    return used.getName().startsWith("io.slicewatch.")
        && !parts[2].equals(module)
        && !allowed.contains(parts[2]);
  }
}
