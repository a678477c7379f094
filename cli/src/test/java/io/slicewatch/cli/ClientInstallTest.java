package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Installs the clients from a git URL and from a package, with no network, and emits with each. */
@SuppressWarnings("NullAway.Init")
class ClientInstallTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final String GO_MODULE = "git.example.invalid/slicewatch.git/clients/go";

  /** The system's pip comes with setuptools and wheel, so it builds without a registry. */
  private static final Path PIP = Path.of("/usr/bin/pip3");

  @TempDir Path folder;
  private Path repository;
  private int applications;
  private final Map<String, String> environment = new HashMap<>();

  @BeforeEach
  void commitTheClients() throws IOException {
    assumeTrue(Processes.isInstalled("git"));
    repository = Files.createDirectory(folder.resolve("repository"));
    Path settings = folder.resolve("gitconfig");
    Files.writeString(
        settings,
        """
        [user]
          name = test
          email = test@example.invalid
        [url "file://%s"]
          insteadOf = https://git.example.invalid/slicewatch
          insteadOf = https://git.example.invalid/slicewatch.git
        """
            .formatted(repository));
    environment.put("GIT_CONFIG_GLOBAL", settings.toString());
    environment.put("GIT_ALLOW_PROTOCOL", "file:https");
    run(ROOT, "cp -r .gitignore clients examples package.json pom.xml", repository);
    run(repository, "git init -b main");
    run(repository, "git add .");
    run(repository, "git commit -m clients");
  }

  @Test
  void npmInstallsTheNodeClientAlone() throws IOException {
    assumeTrue(Processes.isInstalled("npm"));
    environment.put("npm_config_cache", folder.resolve("cache").toString());
    environment.put("npm_config_offline", "true");
    environment.put("npm_config_update_notifier", "false");
    String tarball = run(folder, "npm pack --silent", repository.resolve("clients/node")).strip();

    for (String from : List.of("git+file://" + repository, "../" + tarball)) {
      Path application = newApplication();
      Files.writeString(application.resolve("package.json"), "{}");
      run(application, "npm install --no-audit", from);

      assertEmits(
          application,
          "node -e",
          "new (require('slicewatch').Emitter)('app', {events: ['hold']}).emit('hold', {id: 7})");
      assertThat(filesIn(application.resolve("node_modules/slicewatch")))
          .map(file -> file.getFileName().toString())
          .containsOnly(ROOT.resolve("clients/node").toFile().list());
    }
  }

  @Test
  void bothOfNpmsManifestsSayTheSame() {
    var expected =
        (ObjectNode) JsonMapper.shared().readTree(ROOT.resolve("clients/node/package.json"));
    for (String entry : List.of("main", "types")) {
      expected.put(entry, "clients/node/" + expected.required(entry).asString());
    }

    var atTheRoot = (ObjectNode) JsonMapper.shared().readTree(ROOT.resolve("package.json"));

    assertThat(atTheRoot.remove(List.of("//", "files"))).isEqualTo(expected);
  }

  @Test
  void pipInstallsThePythonClient() throws IOException {
    assumeTrue(Files.isExecutable(PIP));
    String offline = " --no-index --no-build-isolation --no-cache-dir ";
    Path wheels = Files.createDirectory(folder.resolve("wheels"));
    run(wheels, PIP + " wheel" + offline, repository.resolve("clients/python"));

    for (String from :
        List.of(
            "git+file://" + repository + "#subdirectory=clients/python",
            filesIn(wheels).getFirst().toString())) {
      Path application = newApplication();
      run(application, PIP + " install --target ." + offline, from);

      assertEmits(
          application,
          "python3 -c",
          "import slicewatch.direct; slicewatch.Emitter('app', ['hold']).emit('hold', {'id': 7})");
      assertThat(application.resolve("slicewatch/py.typed")).exists();
    }
  }

  /** Go's package is the zip that a module proxy serves. The fetch from git builds it. */
  @Test
  void goFetchesTheGoClient() throws IOException {
    assumeTrue(Processes.isInstalled("go"));
    environment.putAll(
        Map.of(
            "CGO_ENABLED", "0",
            "GOTOOLCHAIN", "local",
            "GOSUMDB", "off",
            "GOFLAGS", "-modcacherw -buildvcs=false"));
    String proxy = "direct";
    String version = "main";

    for (Path modules : List.of(folder.resolve("from-git"), folder.resolve("from-zip"))) {
      environment.put("GOPROXY", proxy);
      environment.put("GOMODCACHE", modules.toString());
      Path application = newApplication();
      Files.writeString(
          application.resolve("main.go"),
          """
          package main
          import "slicewatch"
          func main() {
            emitter, _ := slicewatch.New("app", []string{"hold"}, slicewatch.Options{})
            emitter.Emit("hold", slicewatch.Int("id", 7))
          }
          """);
      run(application, "go mod init app");
      run(application, "go mod edit -replace=slicewatch=" + GO_MODULE + "@" + version);
      run(application, "go mod tidy");

      assertEmits(application, "go run", ".");
      version = run(application, "go list -m -f {{.Replace.Version}} slicewatch").strip();
      proxy = "file://" + modules.resolve("cache/download");
    }
  }

  private Path newApplication() throws IOException {
    // A spool's path must be short, for its socket.
    return Files.createDirectory(folder.resolve("" + applications++));
  }

  private void assertEmits(Path application, String command, String program) throws IOException {
    environment.put("SLICEWATCH_SPOOL_DIR", application.toString());
    run(application, command, program);

    assertThat(filesIn(application.resolve("clients")))
        .filteredOn(file -> file.endsWith("0.log"))
        .map(Files::readString)
        .singleElement()
        .asString()
        .contains("\"@event\":\"hold\"", "\"id\":7");
  }

  /** Runs a command, whose words are split at spaces, with more words that are not. */
  private String run(Path directory, String command, Object... more) {
    ProcessBuilder builder = new ProcessBuilder(command.strip().split(" ", -1));
    Stream.of(more).forEach(word -> builder.command().add(word.toString()));
    builder.environment().putAll(environment);
    return Processes.run(builder.directory(directory.toFile()), "").outIfOk();
  }

  private static List<Path> filesIn(Path directory) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
