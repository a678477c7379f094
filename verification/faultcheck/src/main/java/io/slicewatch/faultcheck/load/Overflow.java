package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.Event;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Delivers most parcels at once, through a buffer that a burst or an outage of some seconds
 * overflows. It keeps the keys of so few drops that the rest are a gap with unknown keys.
 */
final class Overflow {
  private static final int BURST = 1000;

  /** Short keys would all fit in the least room that an emitter keeps for its drops. */
  private static final String LONG_PREFIX = "x".repeat(100);

  private final RunContext run;
  private final RecordedSource depot;
  private final RecordedSource courier;
  private final SplittableRandom random;
  private long parcels;
  private @Nullable TimeSpan firstDrop;

  Overflow(RunContext run) {
    this.run = run;
    random = new SplittableRandom(run.workload.seed());
    depot = run.connect("depot", Types.DISPATCH);
    courier =
        run.connect(
            "courier",
            builder ->
                builder
                    .declare(Types.DELIVER)
                    .maxEventBytes(256)
                    .bufferBytes(32 << 10)
                    .knownDrops(1));
    depot.emitter.connected().join();
    courier.emitter.connected().join();
  }

  void play() throws InterruptedException {
    for (long step = 1; run.playing() || firstDrop != null; step++) {
      for (int i = step % 1700 == 400 ? BURST : 1; i > 0; i--) {
        dispatch();
      }
      Thread.sleep(10);
    }
    run.close(depot);
    run.close(courier);
  }

  private void dispatch() throws InterruptedException {
    String key = run.name(LONG_PREFIX + parcels++);
    TimeSpan sent = depot.emit(depot.event(Types.DISPATCH).set("parcel", key));
    run.sent("dispatch", key, 0, sent);
    if (random.nextInt(20) == 0) {
      return;
    }
    Event delivery = courier.emitter.event(Types.DELIVER).set("parcel", key).after(sent.latestNs());
    AtomicBoolean buffered = new AtomicBoolean();
    TimeSpan time = courier.time(sent.latestNs(), () -> buffered.set(courier.offer(delivery)));
    run.history.add(new Entry.Sent("deliver", "", key, 0, time, !buffered.get()));
    if (!buffered.get() && firstDrop == null) {
      firstDrop = time;
    } else if (buffered.get() && firstDrop != null) {
      run.history.add(new Entry.Overflowed(new TimeSpan(firstDrop.earliestNs(), time.latestNs())));
      firstDrop = null;
    }
  }
}
