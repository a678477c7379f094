package io.slicewatch.server.runtime;

import io.slicewatch.cluster.runtime.Uptime;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the machine's uptime from Linux, which counts a suspension too. */
public final class MachineUptime {
  private static final long PROMPT_NS = 200_000;
  private static final int MOST_TRIES = 5;

  /** Neither the boot nor the namespace changes while a process runs. */
  private static volatile @Nullable String knownBoot;

  private MachineUptime() {}

  /**
   * A container in a time namespace has the machine's boot ID, but clocks that are shifted by its
   * own amounts. Only readings with the same shifts can be compared. With none, this is empty.
   */
  private static String namespaceShifts() throws IOException {
    Path file = Path.of("/proc/self/timens_offsets");
    String shifts = Files.exists(file) ? Files.readString(file).replaceAll("\\s+", " ") : "";
    return shifts.matches(".*[1-9].*") ? " " + shifts.strip() : "";
  }

  public static @Nullable Uptime read() {
    try {
      String boot = knownBoot;
      if (boot == null) {
        boot =
            Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
                + namespaceShifts();
        knownBoot = boot;
      }
      // Callers compare the result with clocks that they read next, so a slow reading is repeated.
      for (int tries = 1; ; tries++) {
        long startNs = System.nanoTime();
        String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
        Uptime uptime = new Uptime(boot, new BigDecimal(seconds).movePointRight(9).longValue());
        if (System.nanoTime() - startNs < PROMPT_NS || tries == MOST_TRIES) {
          return uptime;
        }
      }
    } catch (IOException | NumberFormatException notLinux) {
      return null;
    }
  }
}
