package io.slicewatch.faultcheck.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Gives each node clocks, syncs and a boot ID of its own, through a library that it preloads. */
final class Shim {
  /** The words of a node's file of settings, which {@code shim.c} maps. */
  enum Setting {
    /** How long the monotonic clock has stood still, in all. */
    STOPPED_NS,
    WALL_AHEAD_NS,
    DRIFT_PPM,
    /** The monotonic clock drifts for 12 s until this time, and back for 12 s after it. */
    DRIFT_PEAK_NS,
    /** How much longer each sync takes. Below 0, it fails. */
    SYNC_MS
  }

  private final Path folder;
  private final Map<Integer, LongBuffer> settings = new HashMap<>();

  Shim(Path parent) throws IOException, InterruptedException {
    folder = Files.createDirectory(parent.resolve("shim"));
    try (InputStream source = requireNonNull(Shim.class.getResourceAsStream("shim.c"))) {
      Files.copy(source, folder.resolve("shim.c"));
    }
    Commands.run("cc", "-O2", "-shared", "-fPIC", "-o", folder + "/shim.so", folder + "/shim.c");
  }

  Map<String, String> environment(int node) throws IOException {
    Path file = folder.resolve("settings-" + node);
    if (!settings.containsKey(node)) {
      try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
        settings.put(
            node,
            channel
                .map(FileChannel.MapMode.READ_WRITE, 0, (long) Setting.values().length * Long.BYTES)
                .order(ByteOrder.nativeOrder())
                .asLongBuffer());
      }
      reboot(node);
    }
    return Map.of(
        "LD_PRELOAD",
        folder + "/shim.so",
        "SHIM_SETTINGS",
        file.toString(),
        "SHIM_BOOT_ID",
        bootId(node).toString(),
        // Or it would adopt the clients' spools, and take them for those of an earlier boot.
        "SLICEWATCH_SPOOL_DIR",
        folder + "/spools-" + node);
  }

  @SuppressWarnings("EnumOrdinal") // The order is the file's layout.
  void add(int node, Setting setting, long amount) {
    LongBuffer words = requireNonNull(settings.get(node));
    words.put(setting.ordinal(), words.get(setting.ordinal()) + amount);
  }

  /** Gives a node's machine a new boot ID, so that its uptime says nothing of an outage. */
  void reboot(int node) throws IOException {
    Files.writeString(bootId(node), UUID.randomUUID() + "\n");
  }

  private Path bootId(int node) {
    return folder.resolve("boot-" + node);
  }
}
