package io.slicewatch.cli;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** PostgreSQL on loopback, set up for change capture. */
final class RealPostgres implements AutoCloseable {
  /** Postgres does not run as root. */
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  private static final int NOBODY = 65_534;

  private final Path data;
  private final int port;

  RealPostgres(Path folder, int port) throws IOException {
    this.data = Files.createDirectory(folder.resolve("postgres"));
    this.port = port;
    if (IS_ROOT) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
      Files.setAttribute(data, "unix:uid", NOBODY);
    }
    asOwner("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-sync");
    Files.writeString(
        data.resolve("postgresql.auto.conf"),
        "port=%d\nlisten_addresses='127.0.0.1'\nunix_socket_directories=''\nwal_level=logical\nfsync=off\n"
            .formatted(port));
    asOwner("pg_ctl", "start", "--log=log");
  }

  /** The folder of its programs, which Debian keeps off the PATH. */
  static Optional<Path> programs() {
    return Stream.concat(
            Stream.of(System.getenv("PATH").split(File.pathSeparator, -1)).map(Path::of),
            Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
                .flatMap(Stream::of)
                .map(version -> version.toPath().resolve("bin")))
        .filter(folder ->
            Stream.of("initdb", "pg_ctl", "psql")
                .map(folder::resolve)
                .allMatch(Files::isExecutable))
        .max(Comparator.naturalOrder());
  }

  private void asOwner(String program, String... words) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups"));
    }
    command.addAll(List.of(pathOf(program), "--pgdata=" + data));
    command.addAll(List.of(words));
    Processes.run(new ProcessBuilder(command).directory(data.toFile()), "").outIfOk();
  }

  private static String pathOf(String program) {
    return programs().orElseThrow().resolve(program).toString();
  }

  /** Runs a script of psql's, in which each statement is a transaction. */
  void run(String script) {
    String url = "postgresql://postgres@127.0.0.1:" + port;
    Processes.run(new ProcessBuilder(pathOf("psql"), "-qX", "-vON_ERROR_STOP=1", url), script)
        .outIfOk();
  }

  void crashAndRestart() {
    asOwner("pg_ctl", "restart", "--mode=immediate", "--log=log");
  }

  @Override
  public void close() {
    asOwner("pg_ctl", "stop", "--mode=immediate");
  }
}
