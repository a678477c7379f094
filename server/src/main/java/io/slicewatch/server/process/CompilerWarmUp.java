package io.slicewatch.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import io.slicewatch.wire.Varints;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Routes and checks made-up events in memory and discards the verdicts, so that the JVM has
 * compiled that code before real events come. See journal/tallyfin-whole.md.
 */
public final class CompilerWarmUp {
  /** Has each kind of step that the sieve takes: timers, variables, a parent, a sum, a reader. */
  private static final String RULES =
      """
      event begin(owner: key, job: key, size: int)
      event finish(owner: key, job: key, size: int)
      event cancel(owner: key, job: key)
      event block(owner: key)
      event unblock(owner: key)
      rule ends_once per job {
        state start { on begin -> running }
        state running { on finish -> finished  on cancel -> cancelled  after 5s fail "late" -> done }
        state finished { on cancel fail "both" -> done  after 15s -> done }
        state cancelled { on finish fail "both" -> done  after 15s -> done }
      }
      rule never_grows per job {
        var first: int = 0
        state start { on begin set first = size -> running }
        state running { on finish if size > first fail "grew" -> done
                        on finish or cancel -> done  after 5s -> done }
      }
      rule stops_with_owner per owner, job {
        state start { on begin -> running }
        state running { on finish or cancel -> done  on block -> stopping  after 1d -> done }
        state stopping { on cancel -> done  after 2s fail "went on" -> done }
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

  private static final long LEAST_MEMORY_BYTES = 8L << 30;
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final long TICK_NS = 100_000_000;
  private static final int TICKS = 300;
  private static final int JOBS_A_TICK = 4_000;
  private static final int SOURCES = 2_000;

  /** Each router's batches leave once in this many ticks, so that they overlap in time. */
  private static final int ROUTERS = 4;

  /** The compiler drops what it has queued once that is no longer called, so take some time. */
  private static final long REST_NS = 10_000_000;

  private final Program program =
      Program.of(List.of(AppliedRules.always(RuleSet.compile(RULES)).placingByOwnKey(true)), 0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Router[] routers = new Router[ROUTERS];
  private final long[] sequences = new long[SOURCES];
  private final byte[] fields = new byte[128];
  private int violations;

  /**
   * Starts it and the {@link HeapWarmUp} in the background, on a node whose {@code --memory} shows
   * that it is meant for a heavy load. Elsewhere it would not repay its 8 CPU-seconds.
   */
  public static void startIfLarge(@Nullable Long memoryBytes) {
    if (memoryBytes != null && memoryBytes >= LEAST_MEMORY_BYTES && Machine.cores() > 1) {
      Threads.background("warm-up").newThread(() -> new CompilerWarmUp().run(REST_NS)).start();
      Threads.background("heap-warm-up").newThread(HeapWarmUp::run).start();
    }
  }

  /** Returns how many violations the events had. */
  int run(long restNs) {
    List<PositionRange> halves = List.of(PositionRange.part(0, 2), PositionRange.part(1, 2));
    for (int input = 0; input < ROUTERS; input++) {
      SourceNames names = new SourceNames();
      for (int source = input; source < SOURCES; source += ROUTERS) {
        names.put(source / ROUTERS, "source-" + source, random.nextLong() >>> 2 << 1);
      }
      routers[input] = new Router(program, halves, names);
    }
    Sources sources = new Sources();
    Inbox inbox = new Inbox(program, sources, null);
    try (Engine engine =
        Engine.create(
            program,
            halves.getFirst(),
            sources,
            each -> violations += each.isViolation() ? 1 : 0)) {
      engine.useSieve();
      for (int tick = 0; tick < TICKS; tick++) {
        play(tick);
        Router router = routers[tick % ROUTERS];
        byte[] batch = router.take(0);
        if (batch != null) {
          inbox.add(tick % ROUTERS, tick, batch);
        }
        router.clear();
        long frontierNs = START_NS + (tick - ROUTERS) * TICK_NS;
        while (inbox.advance(new EngineSink(engine), _ -> frontierNs)) {}
        inbox.release(engine::cutNs, Long.MAX_VALUE);
        if (tick % (TICKS / 3) == 0) {
          try (Snapshot snapshot = engine.snapshot(halves.getFirst())) {
            while (snapshot.nextChunk() != null) {}
          }
        }
        LockSupport.parkNanos(restNs);
      }
    }
    return violations;
  }

  private void play(long tick) {
    for (long job = tick * JOBS_A_TICK; job < (tick + 1) * JOBS_A_TICK; job++) {
      long timeNs = START_NS + job * (TICK_NS / JOBS_A_TICK);
      route("begin", timeNs, job);
      long ending = job - (job % 100 == 0 ? JOBS_A_TICK / 2 : 30 * JOBS_A_TICK);
      if (ending >= 0 && random.nextInt(2_000) > 0) {
        route(random.nextInt(6) == 0 ? "cancel" : "finish", timeNs, ending);
      }
      if (job % JOBS_A_TICK == 1) {
        route("block", timeNs, job - 2 * JOBS_A_TICK);
        route("unblock", timeNs, job - 10 * JOBS_A_TICK);
      }
    }
  }

  private void route(String name, long timeNs, long job) {
    SplittableRandom ofJob = new SplittableRandom(job);
    long owner =
        job % JOBS_A_TICK == 1 || job < 0 ? -job << 24 : ofJob.nextInt(1 << ofJob.nextInt(20));
    int type = program.latestType(name).index();
    int fieldCount = program.type(type).fieldTypes().length;
    int end = pack("Owner_" + Long.toUnsignedString(~owner * 0x9E37_79B9_7F4A_7C15L, 36), 0);
    if (fieldCount > 1) {
      end = pack(new UUID(ofJob.nextLong(), ofJob.nextLong()).toString(), end);
    }
    if (fieldCount > 2) {
      int growth = random.nextInt(2_000) == 0 ? 1 : 0;
      end = Varints.writeSigned(ofJob.nextLong(60_000) + growth, fields, end);
    }
    int source = random.nextInt(random.nextBoolean() ? 2 * ROUTERS : SOURCES);
    long errorNs = 500_000 + 1_000L * source;
    Router router = routers[source % ROUTERS];
    router.setTiming(errorNs, errorNs, Tags.NONE);
    router.route(type, 0, timeNs, 0, source / ROUTERS, sequences[source]++, fields, 0, end, -1);
  }

  private int pack(String key, int at) {
    return Keys.pack(key.getBytes(UTF_8), 0, key.length(), fields, at);
  }
}
