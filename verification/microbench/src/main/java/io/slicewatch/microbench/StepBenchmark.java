package io.slicewatch.microbench;

import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.rows.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The engine's time for one event, through every rule that it matches and with its share of timers,
 * once state is full: about 10 million instances, or 30 million for {@link TrafficMix#WHOLE}. At
 * the end it prints the first engine's memory, and the size and time of a snapshot and a restore.
 * The collector and the compiler are set as in a node.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 2)
@Measurement(iterations = 5, time = 2)
@Fork(
    value = 1,
    jvmArgsAppend = {
      "-Xmx6g",
      "-XX:+UseG1GC",
      "-XX:+IgnoreUnrecognizedVMOptions",
      "-XX:+UseTransparentHugePages",
      "-XX:FreqInlineSize=100",
      "-XX:InlineSmallCode=1000"
    })
@SuppressWarnings("NullAway.Init") // JMH sets the parameter and calls the set-up.
public class StepBenchmark {
  /** Longer than a settled hold is remembered. */
  private static final int FILL_SECONDS = 210;

  @Param public TrafficMix traffic;

  private EventFeeder feeder;
  private HoldGenerator generator;

  @Setup(Level.Trial)
  public void fill() {
    feeder = new EventFeeder(traffic.rules(), traffic == TrafficMix.WHOLE);
    generator = new HoldGenerator(traffic, feeder);
    while (generator.seconds() < FILL_SECONDS) {
      generator.fillBlock();
      feeder.apply();
    }
  }

  @Setup(Level.Invocation)
  public void nextBlock() {
    generator.fillBlock();
  }

  @Benchmark
  @OperationsPerInvocation(EventFeeder.BLOCK_EVENTS)
  public void event() {
    feeder.apply();
  }

  @TearDown(Level.Trial)
  public void report() {
    Engine engine = feeder.engines.getFirst();
    double rows = engine.rows();
    List<byte[]> chunks = new ArrayList<>();
    long startNs = System.nanoTime();
    Snapshot snapshot = engine.snapshot(engine.range());
    long openedNs = System.nanoTime();
    for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
      chunks.add(chunk);
    }
    long writtenNs = System.nanoTime();
    try (Engine copy = Engine.create(engine.program(), engine.range(), engine.sources(), _ -> {})) {
      Restore restore = copy.restore();
      chunks.forEach(restore::add);
      restore.finish();
    }
    System.out.printf(
        "%n%s: %.0f instances of %.1f bytes, %d verdicts. A snapshot starts in %.1f ms, and a row"
            + " takes %.1f bytes, %.0f ns to write and %.0f ns to restore%n",
        traffic,
        rows,
        engine.bytes() / rows,
        feeder.verdicts,
        (openedNs - startNs) / 1e6,
        chunks.stream().mapToLong(chunk -> chunk.length).sum() / rows,
        (writtenNs - openedNs) / rows,
        (System.nanoTime() - writtenNs) / rows);
    feeder.close();
  }
}
