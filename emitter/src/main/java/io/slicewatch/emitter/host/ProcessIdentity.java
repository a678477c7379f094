package io.slicewatch.emitter.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells one process from every other that a host has run, even one with the same ID. Where there is
 * no {@code /proc}, the parts other than the ID are 0.
 *
 * @param startTicks its start, in ticks since boot, which no change of the wall clock alters
 */
record ProcessIdentity(String boot, long pidNamespace, long pid, long startTicks) {
  static final ProcessIdentity SELF = self();

  private static final Pattern FOLDER =
      Pattern.compile("([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,18})-([0-9a-f]+)-[0-9a-f]+");

  private static ProcessIdentity self() {
    long pid = ProcessHandle.current().pid();
    try {
      String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      String namespace = Files.readSymbolicLink(Path.of("/proc/self/ns/pid")).toString();
      return new ProcessIdentity(
          boot.replaceAll("[^0-9a-f]", ""),
          Long.parseLong(namespace.replaceAll("[^0-9]", "")),
          pid,
          startTicksOf("self"));
    } catch (IOException e) {
      return new ProcessIdentity("0", 0, pid, 0);
    }
  }

  /** Returns the start of a process, or -1 if it has exited and only waits to be reaped. */
  private static long startTicksOf(String pid) throws IOException {
    String stat = Files.readString(Path.of("/proc", pid, "stat"), ISO_8859_1);
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return fields[0].equals("Z") || fields[0].equals("X") ? -1 : Long.parseLong(fields[19]);
  }

  static Optional<ProcessIdentity> ofFolder(String name) {
    Matcher parts = FOLDER.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new ProcessIdentity(
            parts.group(4),
            Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(1)),
            Long.parseLong(parts.group(2))));
  }

  /** Returns a folder's name. The suffix keeps apart copies of this library in one process. */
  String folderName(int suffix) {
    return pid
        + "-"
        + startTicks
        + "-"
        + pidNamespace
        + "-"
        + boot
        + "-"
        + Integer.toHexString(suffix);
  }

  /** Returns whether its memory-mapped writes are sure to have survived it. */
  boolean isOfThisBoot() {
    return !boot.equals("0") && boot.equals(SELF.boot);
  }

  /** Returns whether it would be seen if it ran. One in another PID namespace would not. */
  boolean canBeSeen() {
    return boot.equals(SELF.boot) && pidNamespace == SELF.pidNamespace;
  }

  /** Returns whether it is seen to run. */
  boolean isRunning() {
    if (!canBeSeen()) {
      return false;
    } else if (startTicks == 0) {
      return ProcessHandle.of(pid).isPresent();
    }
    try {
      return startTicksOf(Long.toString(pid)) == startTicks;
    } catch (IOException e) {
      return Files.exists(Path.of("/proc", Long.toString(pid)));
    }
  }
}
