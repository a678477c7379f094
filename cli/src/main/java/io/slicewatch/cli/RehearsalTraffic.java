package io.slicewatch.cli;

import io.slicewatch.bench.FaultyPlatform;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Made-up jobs for a {@link NodeRehearsal}. They have a little of everything, since compiled code
 * is thrown away when it meets a branch that was never taken.
 */
final class RehearsalTraffic implements AutoCloseable {
  /** Has each kind of step that the sieve takes: timers, variables, a parent, a sum, a reader. */
  static final String RULES =
      """
      event begin(owner: key, job: key, size: int)
      event finish(owner: key, job: key, size: int)
      event cancel(owner: key, job: key)
      event block(owner: key)
      event unblock(owner: key)
      rule ends_once per job {
        state start { on begin -> running }
        state running { on finish -> finished  on cancel -> cancelled  after 3s fail "late" -> done }
        state finished { on cancel fail "both" -> done  after 4s -> done }
        state cancelled { on finish fail "both" -> done  after 4s -> done }
      }
      rule never_grows per job {
        var first: int = 0
        state start { on begin set first = size -> running }
        state running { on finish if size > first fail "grew" -> done
                        on finish or cancel -> done  after 3s -> done }
      }
      rule stops_with_owner per owner, job {
        state start { on begin -> running }
        state running { on finish or cancel -> done  on block -> stopping  after 1d -> done }
        state stopping { on cancel -> done  on finish fail "finished" -> done
                         after 1s fail "went on" -> done }
      }
      rule stays_blocked per owner {
        state start { on block -> blocked }
        state blocked { on begin fail "blocked"  on unblock -> done }
      }
      rule within_quota per owner {
        var used: int = 0
        state start { on begin if used + size > 1000000000000 set used = used + size fail "over"
                      on begin set used = used + size  on finish set used = used - size }
      }
      """;

  private static final EventType BEGIN =
      EventType.named("begin").key("owner").key("job").integer("size");
  private static final EventType FINISH =
      EventType.named("finish").key("owner").key("job").integer("size");
  private static final EventType CANCEL = EventType.named("cancel").key("owner").key("job");
  private static final EventType BLOCK = EventType.named("block").key("owner");
  private static final EventType UNBLOCK = EventType.named("unblock").key("owner");

  private static final int SOURCES = 32;
  private static final int BUSY_SOURCES = 8;
  private static final int BUFFER_BYTES = 8 << 20;
  private static final int JOBS_A_TICK = 60;
  private static final long JOB_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int JOBS_A_MISTAKE = 300;
  private static final int TICKS_BETWEEN_STALLS = 500;
  private static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  private record Job(String owner, UUID id, long size, long tag, long dueNs) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Emitter> sources = new ArrayList<>();
  private final Queue<Job> open = new PriorityQueue<>(Comparator.comparingLong(Job::dueNs));
  private final Supplier<Platform> platforms;
  private final ClusterEndpoint cluster;
  private long ticks;

  /** The last source's. Rules that wait for an overdue source take other code. */
  private @Nullable FaultyPlatform stalling;

  RehearsalTraffic(ClusterEndpoint cluster) {
    this.cluster = cluster;
    this.platforms = HostSenders.separatePlatforms(cluster);
  }

  /** Starts the sources, each with a connection of its own, and returns once all are watched. */
  void connect(long patienceNs) {
    while (sources.size() < SOURCES) {
      stalling = new FaultyPlatform(platforms.get());
      sources.add(
          Emitter.builder("source-" + sources.size())
              .declare(
                  sources.size() % 2 == 0
                      ? List.of(BEGIN, BLOCK, UNBLOCK)
                      : List.of(FINISH, CANCEL))
              .bufferBytes(BUFFER_BYTES)
              .start(new Sender(stalling, cluster.seeds())));
    }
    CompletableFuture.allOf(
            sources.stream().map(Emitter::connected).toArray(CompletableFuture<?>[]::new))
        .orTimeout(patienceNs, TimeUnit.NANOSECONDS)
        .join();
  }

  /** Emits the events of 10 ms. */
  void tick() {
    if (++ticks % TICKS_BETWEEN_STALLS == 0 && stalling != null) {
      stalling.stall(STALL_NS);
    }
    for (long nowNs = System.nanoTime(); !open.isEmpty() && open.element().dueNs < nowNs; ) {
      end(open.remove());
    }
    for (int i = 0; i < JOBS_A_TICK; i++) {
      begin(random.nextInt(3) == 0 ? 0 : random.nextInt(1 << random.nextInt(20)));
    }
    if (ticks % 4 == 0) {
      // Owners of their own, so that few jobs are caught.
      long owner = -1000 - ticks;
      begin(owner);
      var _ = source(0).event(BLOCK).set("owner", nameOf(owner + 40)).emit();
      var _ = source(0).event(UNBLOCK).set("owner", nameOf(owner + 400)).emit();
      begin(ticks % 16 == 0 ? owner + 200 : 0);
    }
  }

  private void begin(long owner) {
    Emitter source = source(0);
    String name = nameOf(owner);
    UUID id = new UUID(random.nextLong(), random.nextLong());
    long size = random.nextLong(60_000);
    var _ = source.event(BEGIN).set("owner", name).set("job", id).set("size", size).emit();
    open.add(new Job(name, id, size, source.tag(), System.nanoTime() + random.nextLong(JOB_NS)));
  }

  private void end(Job job) {
    int mistake = random.nextInt(3 * JOBS_A_MISTAKE);
    if (mistake == 0) {
      return;
    }
    boolean isCancelled = random.nextInt(6) == 0;
    Emitter source = source(1);
    if (!isCancelled || mistake == 1) {
      emit(source.event(FINISH).set("size", job.size + (mistake == 2 ? 1 : 0)), job);
    }
    if (isCancelled || mistake == 1) {
      emit(source.event(CANCEL), job);
    }
  }

  private static void emit(Event event, Job job) {
    var _ = event.set("owner", job.owner).set("job", job.id).after(job.tag).emit();
  }

  /** Any source with this parity. A few are busy, and some nearly idle. */
  private Emitter source(int parity) {
    int among = random.nextBoolean() ? BUSY_SOURCES : 1 + random.nextInt(SOURCES);
    return sources.get((random.nextInt(among) & ~1) | parity);
  }

  private static String nameOf(long owner) {
    return "Owner_" + Long.toUnsignedString(~owner * 0x9E37_79B9_7F4A_7C15L, 36);
  }

  @Override
  public void close() {
    CompletableFuture.allOf(
            sources.stream().map(Emitter::closeAsync).toArray(CompletableFuture<?>[]::new))
        .orTimeout(10, TimeUnit.SECONDS)
        .join();
  }
}
