package io.slicewatch.server.runtime;

import io.slicewatch.cluster.runtime.CoreUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Reads from Linux how busy the cores are that this process may run on. */
final class CoreMeter {
  private static final long LEAST_SPAN_NS = Duration.ofSeconds(1).toNanos();
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** The kernel's running totals, in its own ticks. */
  record Totals(long all, long busy, long kernel) {
    CoreUse since(Totals earlier) {
      double span = (double) Math.max(1, all - earlier.all);
      return new CoreUse(
          (double) (busy - earlier.busy) / span, (double) (kernel - earlier.kernel) / span);
    }
  }

  private Totals last = read();
  private long readNs = System.nanoTime();
  private CoreUse use = CoreUse.IDLE;

  /** The use since the last reading that is at least a second old. */
  synchronized CoreUse use() {
    if (System.nanoTime() - readNs >= LEAST_SPAN_NS) {
      readNs = System.nanoTime();
      Totals now = read();
      use = now.all > last.all && last.all > 0 ? now.since(last) : CoreUse.IDLE;
      last = now;
    }
    return use;
  }

  private static Totals read() {
    try {
      return totals(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException notLinux) {
      return new Totals(0, 0, 0);
    }
  }

  /** Sums the lines of {@code /proc/stat} for the cores that a process's status allows. */
  static Totals totals(List<String> status, List<String> stat) {
    BitSet allowed = new BitSet();
    for (String line : status) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    long user = 0;
    long kernel = 0;
    long idle = 0;
    for (String line : stat) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        // user, nice, system, idle, iowait, irq, softirq, steal
        String[] columns = line.substring("cpu".length()).split(" ", -1);
        if (columns.length > 8 && allowed.get(Integer.parseInt(columns[0]))) {
          user += sum(columns, 1, 2);
          idle += sum(columns, 4, 5);
          kernel += sum(columns, 3, 6, 7, 8);
        }
      }
    }
    return new Totals(user + kernel + idle, user + kernel, kernel);
  }

  private static long sum(String[] columns, int... places) {
    return Arrays.stream(places).mapToLong(place -> Long.parseLong(columns[place])).sum();
  }
}
