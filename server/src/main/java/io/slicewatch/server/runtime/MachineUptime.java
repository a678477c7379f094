package io.slicewatch.server.runtime;

import io.slicewatch.cluster.runtime.Uptime;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the machine's uptime from Linux, which counts a suspension too. */
final class MachineUptime {
  private MachineUptime() {}

  static @Nullable Uptime read() {
    try {
      String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return new Uptime(boot, new BigDecimal(seconds).movePointRight(9).longValue());
    } catch (IOException | NumberFormatException notLinux) {
      return null;
    }
  }
}
