package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;

import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Makes one part's sources straggle, as {@link Stalls} plans, and restarts some of them.
 *
 * <p>A paused or cut-off source goes on emitting, and only its frames wait. Wrong host clocks are
 * not played, since an emitter never reads its host's wall clock.
 */
final class Stragglers {
  private static final long RESTART_EVERY_NS = 3 * SECOND_NS;
  private static final long VICTIM_LIFE_NS = 8 * SECOND_NS;

  private final Workload workload;
  private final int part;
  private final Target target;
  private final ClusterEndpoint destination;
  private final SplittableRandom random;
  private final List<EmitterSource> members = new ArrayList<>();
  private final Map<Stalls.Service, List<EmitterSource>> services =
      new EnumMap<>(Stalls.Service.class);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final List<CompletableFuture<?>> mischief = new ArrayList<>();

  Stragglers(Workload workload, int part, Target target) {
    this.workload = workload;
    this.part = part;
    this.target = target;
    this.destination = target.destination();
    this.random = new SplittableRandom(workload.seed() + part + 1);
  }

  LoadSource source(String name, List<EventType> types) {
    EmitterSource member = EmitterSource.of(target.source(name, types));
    members.add(member);
    services.computeIfAbsent(serviceOf(types), _ -> new ArrayList<>()).add(member);
    return member;
  }

  private static Stalls.Service serviceOf(List<EventType> types) {
    String first = types.getFirst().schema().name();
    if (first.startsWith("hold")) {
      return Stalls.Service.HOLDING;
    }
    return first.startsWith("capture") ? Stalls.Service.SETTLING : Stalls.Service.CLOSING;
  }

  /** Schedules everything for a run that starts at this reading of the host's clock. */
  void play(long startNanos, Consumer<String> log) {
    for (Stalls.Stall stall : Stalls.of(workload).all()) {
      if (stall.part() == part && stall.cause() == Stalls.Cause.KILL) {
        mischief.add(
            at(startNanos + stall.fromNs() - VICTIM_LIFE_NS)
                .thenApply(_ -> startVictim())
                .thenAcceptBoth(at(startNanos + stall.fromNs()), (victim, _) -> kill(victim)));
      } else if (stall.part() == part) {
        EmitterSource source = any(services.getOrDefault(stall.service(), members));
        mischief.add(at(startNanos + stall.fromNs()).thenRun(() -> begin(stall, source, log)));
      }
    }
    long stepNs = RESTART_EVERY_NS * workload.parts();
    for (long atNs = RESTART_EVERY_NS * part; atNs < workload.endNs() - SECOND_NS; atNs += stepNs) {
      mischief.add(at(startNanos + atNs).thenRun(any(members)::restart));
    }
  }

  /** Throws if any of the mischief could not be done, since the run was then too easy. */
  void finish() {
    mischief.forEach(CompletableFuture::join);
    timer.shutdown();
  }

  private static void begin(Stalls.Stall stall, EmitterSource source, Consumer<String> log) {
    source.newest().stall(stall.cause().lengthNs);
    if (stall.cause() == Stalls.Cause.CUT_OFF) {
      log.accept("%4d s  cutting off %s".formatted(stall.fromNs() / SECOND_NS, source.name()));
    }
  }

  private EmitterSource any(List<EmitterSource> among) {
    return among.get(random.nextInt(among.size()));
  }

  private CompletableFuture<Boolean> at(long nanos) {
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    var _ =
        timer.schedule(() -> due.complete(true), nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    return due;
  }

  private Process startVictim() {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            Victim.class.getName(),
            Team.all(workload).getFirst().suffix(),
            Boolean.toString(!workload.has(Profile.HOLD_ONLY)));
    builder.environment().put("SLICEWATCH_CLUSTER", String.join(",", destination.seeds()));
    if (destination.spoolDirectory() != null) {
      builder.environment().put("SLICEWATCH_SPOOL_DIR", destination.spoolDirectory().toString());
    }
    if (destination.credentials() != null) {
      builder.environment().put(Credentials.VARIABLE, destination.credentials().toString());
    }
    try {
      return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void kill(Process victim) {
    try {
      victim.getOutputStream().write('\n');
      victim.getOutputStream().flush();
      if (victim.inputReader().readLine() == null) {
        throw new IOException("the process that was to be killed failed by itself");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      victim.destroyForcibly();
    }
  }
}
