package io.slicewatch.microbench;

import io.slicewatch.microbench.EventFeeder.Spelling;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The engine's time for one event of a parent that has very many children. */
@State(Scope.Thread)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(value = 1, jvmArgsAppend = "-XX:+UseSerialGC")
@SuppressWarnings("NullAway.Init") // JMH sets the parameter and calls the set-up.
public class FanOutBenchmark {
  private static final String RULES =
      """
      event hold(account: key, hold: key)
      event release(account: key, hold: key)
      event flip(account: key)
      event tally(account: key)
      event audit(account: key)
      rule children per account, hold {
        var tallies: int = 0
        state start  { on hold -> open }
        state open   { on release -> done  on flip -> frozen
                       on tally set tallies = tallies + 1 -> open
                       on audit fail "still open" -> done  after 7d -> done }
        state frozen { on release -> done  on flip -> open  after 1h -> done }
      }
      """;

  @Param({"500000", "5000000"})
  public int children;

  private EventFeeder feeder;
  private long holds;

  @Setup(Level.Iteration)
  public void openHolds() {
    feeder = new EventFeeder(RULES, false);
    for (holds = 0; holds < children; holds++) {
      child("hold", holds);
      if (feeder.isFull()) {
        feeder.apply();
      }
    }
    feeder.apply();
  }

  @TearDown(Level.Iteration)
  public void close() {
    feeder.close();
  }

  /** The first event that moves them all, with cold caches and little compiled. */
  @Benchmark
  @BenchmarkMode(Mode.SingleShotTime)
  @Warmup(iterations = 1)
  @Measurement(iterations = 5)
  public void moveOnce() {
    parent("flip");
  }

  /** Moves them back and forth. Between two moves, 20 children come and 20 go. */
  @Benchmark
  @BenchmarkMode(Mode.AverageTime)
  @Warmup(iterations = 1, time = 1)
  @Measurement(iterations = 3, time = 1)
  public void flipWithChurn() {
    for (int i = 0; i < 20; i++) {
      child("release", holds - children);
      child("hold", holds++);
    }
    parent("flip");
  }

  /** A line that sets each child's own variable, so that each takes a step. */
  @Benchmark
  @BenchmarkMode(Mode.SingleShotTime)
  @Warmup(iterations = 2)
  @Measurement(iterations = 3)
  public void stepEach() {
    parent("tally");
  }

  /** Every child fails, so a verdict is made for each. */
  @Benchmark
  @BenchmarkMode(Mode.SingleShotTime)
  @Warmup(iterations = 2)
  @Measurement(iterations = 3)
  public void failEach() {
    parent("audit");
  }

  private void child(String type, long hold) {
    feeder.event(feeder.type(type)).key(Spelling.ACCOUNT, 0).key(Spelling.UUID, hold);
  }

  private void parent(String type) {
    feeder.event(feeder.type(type)).key(Spelling.ACCOUNT, 0);
    feeder.apply();
  }
}
