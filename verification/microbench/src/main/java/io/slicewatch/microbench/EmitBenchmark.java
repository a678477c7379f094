package io.slicewatch.microbench;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitStatus;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The mean cost of emitting a hold in a loop, from its strings to the spool. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(2)
@State(Scope.Thread)
public class EmitBenchmark {
  @SuppressWarnings("NullAway.Init")
  private EmitRig rig;

  private int emitted;

  @Setup
  public void open() throws IOException {
    rig = new EmitRig(512 << 20);
  }

  @Benchmark
  public EmitStatus emit() {
    emitted++;
    return EmitRig.emit(rig.emitter, rig.account(emitted), rig.hold(emitted), CausalTag.NONE);
  }

  @Benchmark
  public long tag() {
    return rig.emitter.tag();
  }

  @TearDown
  public void close() throws IOException {
    rig.close();
    if (rig.emitter.stats().dropped() > 0) {
      throw new IllegalStateException("the buffer overflowed, so this timed drops");
    }
  }
}
