package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.Uptime;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the thread up once, after each of its readings of a clock in turn. */
class ClockMemoryTest {
  private static final long SECOND = 1_000_000_000;
  private static final long START_NS = 1_800_000_000 * SECOND;
  private static final long PAUSE_NS = SECOND / 20;

  private long monotonicNs = 100 * SECOND;
  private int readingsLeft = -1;
  private byte[] file = {};
  private final Context context = fake(Context.class, (method, _) -> answer(method));

  static IntStream readings() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("readings")
  void aPauseInTheLastSaveDoesNotShiftTheTimeAfterARestart(int reading) {
    ClockMemory before = memoryOf(runningClock());
    readingsLeft = reading;
    before.refresh(() -> {});
    readingsLeft = -1;
    monotonicNs += 15 * SECOND;

    ClockMemory after = memoryOf(unsetClock());
    after.load(() -> {});

    assertThat(after.vote().basis()).isEqualTo(ClockVote.Basis.CONFIRMED);
    assertThat(after.vote().nowNs()).isEqualTo(START_NS + monotonicNs);
  }

  @ParameterizedTest
  @MethodSource("readings")
  void aPauseInASnapshotDoesNotShiftWhatItDates(int reading) {
    SlewedClock clock = runningClock();
    long momentNs = monotonicNs;
    readingsLeft = reading;
    ClockSnapshot snapshot = memoryOf(clock).snapshot();
    readingsLeft = -1;

    assertDated(snapshot.date(momentNs, context, clock), momentNs);
  }

  @ParameterizedTest
  @MethodSource("readings")
  void norDoesAPauseInTheDating(int reading) {
    SlewedClock clock = runningClock();
    long momentNs = monotonicNs;
    ClockSnapshot snapshot = memoryOf(clock).snapshot();
    monotonicNs += SECOND;
    readingsLeft = reading;

    assertDated(snapshot.date(momentNs, context, clock), momentNs);
  }

  private static void assertDated(ClockSnapshot.Dating dating, long momentNs) {
    assertThat(START_NS + momentNs).isBetween(dating.earliestNs(), dating.latestNs());
    assertThat(dating.latestNs() - dating.earliestNs()).isLessThan(PAUSE_NS);
  }

  private SlewedClock unsetClock() {
    return new SlewedClock(context::monotonicNs, context::wallNs, context::uptime);
  }

  private SlewedClock runningClock() {
    SlewedClock clock = unsetClock();
    clock.aimAt(START_NS);
    clock.bound(START_NS, START_NS, 0);
    monotonicNs += SECOND / 5;
    return clock;
  }

  private ClockMemory memoryOf(SlewedClock clock) {
    return new ClockMemory(context, clock, new EmitterWitnesses(context, clock, 1));
  }

  private Object answer(String method) {
    return switch (method) {
      case "monotonicNs" -> read();
      case "wallNs" -> START_NS + read();
      case "uptime" -> new Uptime("boot", read() / Uptime.GRAIN_NS * Uptime.GRAIN_NS);
      case "disk" -> fake(Disk.class, this::useTheDisk);
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private long read() {
    long readNs = monotonicNs;
    if (readingsLeft-- == 0) {
      monotonicNs += PAUSE_NS;
    }
    return readNs;
  }

  @SuppressWarnings("unchecked")
  private Object useTheDisk(String method, Object[] arguments) {
    switch (method) {
      case "replace" -> file = (byte[]) arguments[1];
      case "readAll" -> ((Consumer<byte[]>) arguments[1]).accept(file);
      default -> throw new UnsupportedOperationException(method);
    }
    return file;
  }

  private static <T> T fake(Class<T> type, BiFunction<String, Object[], Object> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> answers.apply(method.getName(), arguments)));
  }
}
