package io.slicewatch.emitter.host;

import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.WireException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Looks at the spools of processes that are not seen to run, without adopting them. */
final class LeftSpools {
  private LeftSpools() {}

  /** What cannot be read matches nothing. An {@link Adopter} warns of it. */
  static boolean anyMatch(SpoolFiles spools, Predicate<Spool> condition) {
    return spools.rootsToScan().stream()
        .flatMap(LeftSpools::list)
        .filter(LeftSpools::isLeft)
        .flatMap(LeftSpools::spoolsIn)
        .anyMatch(file -> matches(file, condition));
  }

  private static Stream<Path> spoolsIn(Path folder) {
    try {
      return SpoolFiles.spoolsIn(folder).stream();
    } catch (IOException unreadable) {
      return Stream.empty();
    }
  }

  private static boolean isLeft(Path folder) {
    return ProcessIdentity.ofFolder(String.valueOf(folder.getFileName()))
        .filter(owner -> !owner.isRunning())
        .isPresent();
  }

  private static Stream<Path> list(Path folder) {
    try {
      return SpoolFiles.list(folder).stream();
    } catch (IOException unreadable) {
      return Stream.empty();
    }
  }

  private static boolean matches(Path file, Predicate<Spool> condition) {
    try {
      return condition.test(Spool.open(SpoolFile.mapLeft(file)));
    } catch (IOException | WireException | UnsupportedOperationException unreadable) {
      return false;
    }
  }
}
