package io.slicewatch.microbench;

import com.sun.management.ThreadMXBean;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Times every single {@code emit}, for the tail and the maximum, which JMH's sampling misses. Each
 * figure includes one reading of the clock.
 */
public final class EmitLatency {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int DEFAULT_BUFFER_BYTES = 32 << 20;
  private static final int WARM_UP_EVENTS = 100_000;

  private enum Scenario {
    /** Runs first, 2 s after the first emitter connects, with no warm-up by the caller. */
    NEW_JVM_50_A_SECOND(1, 50, 3000),
    LOOP(1, 0, 20_000_000),
    EIGHT_THREADS_200K_A_SECOND_EACH(8, 200_000, 2_000_000),
    EIGHT_THREADS_LOOP(8, 0, 2_000_000),
    CLUSTER_DOWN_20K_A_SECOND(1, 20_000, 300_000),
    FULL_BUFFER_20K_A_SECOND(1, 20_000, 200_000),
    IDLE_50_A_SECOND(1, 50, 3000),
    EVICTED_CACHES_50_A_SECOND(1, 50, 3000);

    final int threads;
    final int perSecond;
    final int eventsEach;

    Scenario(int threads, int perSecond, int eventsEach) {
      this.threads = threads;
      this.perSecond = perSecond;
      this.eventsEach = eventsEach;
    }
  }

  private record Result(Histogram latency, long dropped, long allocatedBytes) {}

  private EmitLatency() {}

  /** Runs the scenarios whose names contain the argument, or all. */
  public static void main(String[] args) throws IOException {
    System.out.printf(
        "%-34s %8s %8s %8s %9s %9s %8s%n",
        "ns", "median", "p99", "p99.9", "max", "dropped", "B/emit");
    for (Scenario scenario : Scenario.values()) {
      if (args.length == 0 || scenario.name().contains(args[0].toUpperCase(Locale.ROOT))) {
        run(scenario);
      }
    }
  }

  private static void run(Scenario scenario) throws IOException {
    if (scenario != Scenario.NEW_JVM_50_A_SECOND) {
      try (EmitRig rig = new EmitRig(DEFAULT_BUFFER_BYTES)) {
        for (int round = 0; round < 20; round++) {
          measure(rig, Scenario.LOOP, WARM_UP_EVENTS);
          LockSupport.parkNanos(SECOND_NS / 20);
        }
      }
    }
    try (EmitRig rig = new EmitRig(DEFAULT_BUFFER_BYTES)) {
      LockSupport.parkNanos(2 * SECOND_NS);
      if (scenario == Scenario.CLUSTER_DOWN_20K_A_SECOND
          || scenario == Scenario.FULL_BUFFER_20K_A_SECOND) {
        rig.stopCluster();
      }
      while (scenario == Scenario.FULL_BUFFER_20K_A_SECOND && rig.emitter.hasRoom()) {
        measure(rig, Scenario.LOOP, 100);
      }
      List<CompletableFuture<Result>> threads = new ArrayList<>();
      for (int i = 0; i < scenario.threads; i++) {
        threads.add(
            CompletableFuture.supplyAsync(
                () -> measure(rig, scenario, scenario.eventsEach),
                task -> new Thread(task).start()));
      }
      print(scenario, threads.stream().map(CompletableFuture::join).toList());
    }
  }

  private static Result measure(EmitRig rig, Scenario scenario, int events) {
    ThreadMXBean bean = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Histogram latency = new Histogram(10 * SECOND_NS, 2);
    long[] junk = new long[scenario == Scenario.EVICTED_CACHES_50_A_SECOND ? 8 << 20 : 0];
    long intervalNs = scenario.perSecond == 0 ? 0 : SECOND_NS / scenario.perSecond;
    long dropped = 0;
    long allocatedBefore = bean.getCurrentThreadAllocatedBytes();
    long dueNs = System.nanoTime();
    for (int i = 0; i < events; i++) {
      for (int line = 0; line < junk.length; line += 8) {
        junk[line]++;
      }
      dueNs += intervalNs;
      waitUntil(dueNs);
      dropped += timeOne(rig.emitter, rig.account(i), rig.hold(i), latency) ? 0 : 1;
    }
    return new Result(latency, dropped, bean.getCurrentThreadAllocatedBytes() - allocatedBefore);
  }

  private static boolean timeOne(Emitter emitter, String account, String hold, Histogram latency) {
    // An application has just used its keys, so they are in the cache even when all else is not.
    long tag = account.charAt(18) + hold.charAt(35) > 0 ? 0 : 1;
    long startNs = System.nanoTime();
    EmitStatus status = EmitRig.emit(emitter, account, hold, tag);
    latency.recordValue(System.nanoTime() - startNs);
    return status == EmitStatus.BUFFERED;
  }

  private static void waitUntil(long dueNs) {
    for (long leftNs = dueNs - System.nanoTime(); leftNs > 0; leftNs = dueNs - System.nanoTime()) {
      if (leftNs > SECOND_NS / 1000) {
        LockSupport.parkNanos(leftNs);
      }
    }
  }

  private static void print(Scenario scenario, List<Result> results) {
    Histogram all = new Histogram(2);
    results.forEach(result -> all.add(result.latency()));
    double events = (double) all.getTotalCount();
    System.out.printf(
        "%-34s %8d %8d %8d %9d %8.1f%% %8.3f%n",
        scenario.name().toLowerCase(Locale.ROOT),
        all.getValueAtPercentile(50),
        all.getValueAtPercentile(99),
        all.getValueAtPercentile(99.9),
        all.getMaxValue(),
        100 * results.stream().mapToLong(Result::dropped).sum() / events,
        results.stream().mapToLong(Result::allocatedBytes).sum() / events);
  }
}
