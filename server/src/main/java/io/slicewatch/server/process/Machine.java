package io.slicewatch.server.process;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.slicewatch.cluster.map.Member;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machine, or the container, that this process runs in. */
public final class Machine {
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<String> NETWORK_FILE_SYSTEMS = Set.of("nfs", "nfs4", "cifs", "smb3");

  private Machine() {}

  /**
   * A name that is equal for nodes whose copies could be lost together.
   *
   * <p>For a folder on a file server that is the server. Otherwise it is the running kernel, which
   * all of a host's containers share, whatever host names and mounts they are given. Nothing that
   * outlasts a reboot will do: containers have their own machine IDs, and machines cloned from one
   * image have the same file system IDs.
   */
  public static String nameFor(Path dataFolder) {
    try {
      FileStore store = Files.getFileStore(dataFolder);
      String server = fileServer(store.type(), store.name());
      if (server != null) {
        return server;
      }
    } catch (IOException notInTheMountTable) {
      // Then it is a local folder in a chroot.
    }
    try {
      return Member.KERNEL_PREFIX + Files.readString(BOOT_ID).replace("-", "").substring(0, 12);
    } catch (IOException notLinux) {
      return hostName();
    }
  }

  /** The server in a mount's source, such as {@code nas:/data}, or null for a local file system. */
  static @Nullable String fileServer(String type, String source) {
    return NETWORK_FILE_SYSTEMS.contains(type)
        ? "server-" + source.replaceFirst("^/+", "").replaceFirst(":?/.*", "")
        : null;
  }

  private static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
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
