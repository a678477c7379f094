package io.slicewatch.server.process;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The machine, or the container, that this process runs in. */
public final class Machine {
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private Machine() {}

  /** A name that is equal for processes that lose power together: the host's name. */
  public static String name() {
    try {
      Path linux = Path.of("/proc/sys/kernel/hostname");
      return Files.exists(linux)
          ? Files.readString(linux).strip()
          : InetAddress.getLocalHost().getHostName();
    } catch (IOException unknown) {
      return "localhost";
    }
  }

  public static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  public static long memoryBytes() {
    return SYSTEM.getTotalMemorySize();
  }

  /** How many files and sockets this process may hold. */
  public static long openFileLimit() {
    return SYSTEM instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  /** The user and system time of this process. */
  public static double processCpuSeconds() {
    return SYSTEM.getProcessCpuTime() / 1e9;
  }

  /** The memory that this process holds, or 0 where the system does not say. */
  public static long processResidentBytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException unknown) {
      return 0;
    }
  }
}
