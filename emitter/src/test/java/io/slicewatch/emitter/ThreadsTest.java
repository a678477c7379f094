package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.HOLD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real threads emit while the test's thread runs the sender, and so moves the clock under them. */
class ThreadsTest {
  private static final int THREADS = 8;
  private static final int EVENTS = 40_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 8 << 20})
  void orderPromisesAndTagsHoldAndEveryEventIsAccountedFor(int bufferBytes) {
    VirtualHost host = new VirtualHost(1);
    host.driftPerMillion = 300;
    Emitter emitter = host.connect(Holds.source().bufferBytes(bufferBytes));
    long[] tags = new long[THREADS * EVENTS];
    boolean[] buffered = new boolean[THREADS * EVENTS];
    List<Thread> threads = new ArrayList<>();
    for (int t = 0; t < THREADS; t++) {
      int first = t * EVENTS;
      threads.add(new Thread(() -> emit(emitter, first, tags, buffered)));
    }
    threads.forEach(Thread::start);
    while (threads.stream().anyMatch(Thread::isAlive)) {
      host.run(100);
    }
    host.run(5000);
    CompletableFuture<Delivery> closed = emitter.closeAsync();
    host.run(5000);
    assertThat(closed).isCompleted();

    int[] lastOfThread = new int[THREADS];
    Arrays.fill(lastOfThread, -1);
    boolean[] taken = new boolean[THREADS * EVENTS];
    for (FakeLane.Taken record : host.lane.only().records) {
      if (!record.text().startsWith("OVERFLOW")) {
        int id = Integer.parseInt(record.text().substring(0, record.text().indexOf(' ')));
        assertThat(id).isGreaterThan(lastOfThread[id / EVENTS]);
        assertThat(record.timeNs()).isLessThanOrEqualTo(tags[id]);
        lastOfThread[id / EVENTS] = id;
        taken[id] = true;
      }
    }
    assertThat(Arrays.mismatch(taken, buffered)).isEqualTo(-1);
    assertThat(emitter.stats().accepted()).isPositive();
    assertThat(emitter.stats().accepted() + emitter.stats().dropped()).isEqualTo(THREADS * EVENTS);
  }

  private static void emit(Emitter emitter, int first, long[] tags, boolean[] buffered) {
    for (int id = first; id < first + EVENTS; id++) {
      buffered[id] =
          emitter.event(HOLD).set("hold", id).set("amount", id).emit() == EmitStatus.BUFFERED;
      tags[id] = emitter.tag();
    }
  }
}
