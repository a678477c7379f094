package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.Event;
import io.slicewatch.faultcheck.history.Entry.Sent;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One thread's share of the bulk load: numbered ticks, and holds with their captures.
 *
 * <p>The load is uneven. It comes in bursts, a few sources emit most of it, and one counter and one
 * account each have 30% of their kind, for 20 s at a time. A counter keeps to one source and has no
 * tags, so it tests a source's own order. A hold's events come from any sources, and each is tagged
 * with the hold's event before, which proves their order. Holds and closes are tagged with the last
 * hold or close of any account. That puts them in order in the trace, but proves it only for
 * neighbours, so a close races with other sources' recent holds. Half of a storm's holds share its
 * close's source.
 */
final class PaymentLoad {
  private static final int COUNTERS = 2000;
  private static final int HOT_SECONDS = 20;
  private static final int STORM_HOLDS = 400;
  private static final int MOST_STORM_HOLDS = 20_000;

  private enum Ending {
    CAPTURE,
    CAPTURE_AND_RELEASE,
    LOST_CAPTURE,
    CRAMPED_CAPTURE
  }

  private record Open(Sent hold, Ending ending, long dueNs) {}

  private final RunContext run;
  private final String name;
  private final double eventsPerSecond;
  private final int largeStormHolds;
  private final SplittableRandom random;
  private final List<RecordedSource> sources = new ArrayList<>();

  /** A source whose buffer is so small that a storm overflows it. */
  private final RecordedSource cramped;

  private final long[] ticks = new long[COUNTERS];
  private final long[] probed = new long[COUNTERS];
  private final PriorityQueue<Open> open =
      new PriorityQueue<>(Comparator.comparingLong(Open::dueNs));
  private long holds;
  private int hot;

  /** The tag of the last hold or close. */
  private long lastTag = CausalTag.NONE;

  PaymentLoad(RunContext run, int index, int threads) {
    this.run = run;
    name = run.name("p" + index);
    eventsPerSecond = (double) run.workload.eventsPerSecond() / threads;
    largeStormHolds =
        index == 0 ? Math.min(run.workload.eventsPerSecond() / 2, MOST_STORM_HOLDS) : STORM_HOLDS;
    random = new SplittableRandom(run.workload.seed() * 1000 + index);
    for (int i = 0; i < Math.max(2, run.workload.sources() / threads); i++) {
      sources.add(
          run.connect(
              "p" + index + "-" + i,
              builder ->
                  builder
                      .declare(Types.TICK, Types.PROBE, Types.HOLD)
                      .declare(Types.CAPTURE, Types.RELEASE, Types.CLOSE)
                      .connectWait(Duration.ZERO)));
    }
    cramped =
        run.connect(
            "p" + index + "-cramped",
            builder -> builder.declare(Types.CAPTURE).maxEventBytes(256).bufferBytes(16 << 10));
    sources.forEach(source -> source.emitter.connected().join());
  }

  void play() throws InterruptedException {
    long beganNs = System.nanoTime();
    long lastNs = beganNs;
    long second = 0;
    double owed = 0;
    while (run.playing() || !open.isEmpty()) {
      long nowNs = System.nanoTime();
      while (!open.isEmpty() && open.element().dueNs() - nowNs <= 0) {
        end(open.remove());
      }
      if (run.playing()) {
        double pace = second % 7 == 6 ? 2.5 : 0.75;
        owed += pace * eventsPerSecond * Math.min(nowNs - lastNs, SECOND / 10) / SECOND;
        for (; owed >= 4; owed -= 4) {
          tick();
          tick();
          begin();
        }
        if ((nowNs - beganNs) / SECOND > second) {
          everySecond(++second);
        }
      }
      lastNs = nowNs;
      Thread.sleep(2);
    }
    for (int counter = 0; counter < COUNTERS; counter++) {
      probe(counter);
    }
    sources.forEach(source -> source.emitter.closeAsync().isDone());
    sources.forEach(run::close);
    run.close(cramped);
  }

  private void everySecond(long second) throws InterruptedException {
    probe(hot);
    hot = run.workload.isBasic() ? 0 : (int) (second / HOT_SECONDS % COUNTERS);
    if (second % 2 == 0) {
      close(anySource(), name + "-hot" + hot);
    }
    if (second % 13 == 3) {
      String account = name + "-storm" + second;
      // Every sixth storm is a large one, with two alerts for each hold.
      int size = second % 78 == 29 ? largeStormHolds : STORM_HOLDS;
      RecordedSource closer = anySource();
      for (int i = 0; i < size; i++) {
        RecordedSource drawn = anySource();
        run.history.add(hold(i % 2 == 0 ? closer : drawn, account, false));
      }
      close(closer, account);
    } else if (second % 13 == 8) {
      long dueNs = System.nanoTime() + 100 * MILLISECOND;
      for (int i = 0; i < STORM_HOLDS; i++) {
        open.add(
            new Open(hold(anySource(), name + "-hot" + hot, false), Ending.CRAMPED_CAPTURE, dueNs));
      }
    }
  }

  private void tick() throws InterruptedException {
    int counter = random.nextInt(10) < 3 ? hot : random.nextInt(COUNTERS);
    RecordedSource source = sourceOf(counter);
    source.emit(
        source.event(Types.TICK).set("counter", name + "-c" + counter).set("n", ++ticks[counter]));
    if (rarely(40)) {
      probe(counter);
    }
  }

  private void probe(int counter) throws InterruptedException {
    if (ticks[counter] > probed[counter]) {
      probed[counter] = ticks[counter];
      RecordedSource source = sourceOf(counter);
      String key = name + "-c" + counter;
      run.sent(
          "probe", key, ticks[counter], source.emit(source.event(Types.PROBE).set("counter", key)));
    }
  }

  private void begin() throws InterruptedException {
    String account = name + (random.nextInt(10) < 3 ? "-hot" + hot : "-a" + random.nextInt(10_000));
    boolean lose = rarely(2);
    Sent hold = hold(anySource(), account, lose);
    Ending ending = Ending.CAPTURE;
    long delayMs = random.nextLong(700);
    if (!hold.lost()) {
      if (rarely(40)) {
        run.history.add(hold);
        return;
      } else if (rarely(200)) {
        delayMs = random.nextBoolean() ? random.nextLong(4990, 5010) : random.nextLong(4000);
      } else if (rarely(20)) {
        ending = Ending.CAPTURE_AND_RELEASE;
      } else if (rarely(4)) {
        ending = Ending.LOST_CAPTURE;
      }
    } else {
      // It is captured at once, so that no stall of this thread can make it a violation too.
      end(new Open(hold, ending, 0));
      return;
    }
    open.add(new Open(hold, ending, System.nanoTime() + delayMs * MILLISECOND));
  }

  private Sent hold(RecordedSource source, String account, boolean lose)
      throws InterruptedException {
    String key = name + "-h" + holds++;
    Event event = source.event(Types.HOLD).set("account", account).set("hold", key);
    TimeSpan time = emit(source, event, lastTag, lose);
    Sent hold = new Sent("hold", account, key, 0, time, lose, source.name, lastTag);
    lastTag = time.latestNs();
    return hold;
  }

  private void end(Open story) throws InterruptedException {
    Sent hold = story.hold();
    RecordedSource source = anySource();
    source.awaitRoom();
    boolean timely = source.emitter.clusterTimeNs() - hold.time().earliestNs() < 800 * MILLISECOND;
    boolean lost = timely && story.ending() == Ending.LOST_CAPTURE;
    long tag = hold.time().latestNs();
    TimeSpan captured;
    if (timely && story.ending() == Ending.CRAMPED_CAPTURE) {
      Event squeezed = cramped.emitter.event(Types.CAPTURE).set("hold", hold.key()).after(tag);
      AtomicBoolean buffered = new AtomicBoolean();
      captured = cramped.time(tag, () -> buffered.set(cramped.offer(squeezed)));
      lost = !buffered.get();
    } else {
      captured = emit(source, source.event(Types.CAPTURE).set("hold", hold.key()), tag, lost);
    }
    boolean released = story.ending() == Ending.CAPTURE_AND_RELEASE;
    if (lost
        || hold.lost()
        || released
        || captured.latestNs() - hold.time().earliestNs() >= SECOND) {
      run.history.add(hold);
      run.history.add(new Sent("capture", "", hold.key(), 0, captured, lost));
    }
    if (released) {
      RecordedSource other = anySource();
      Event release = other.event(Types.RELEASE).set("hold", hold.key());
      run.sent("release", hold.key(), 0, other.emit(release, captured.latestNs()));
    }
  }

  private void close(RecordedSource source, String account) throws InterruptedException {
    TimeSpan time = source.emit(source.event(Types.CLOSE).set("account", account), lastTag);
    run.history.add(new Sent("close", account, "", 0, time, false, source.name, lastTag));
    lastTag = time.latestNs();
  }

  private static TimeSpan emit(RecordedSource source, Event event, long tag, boolean lose) {
    return lose ? source.time(tag, () -> event.after(tag).emitAsLost()) : source.emit(event, tag);
  }

  /** True for about this many events a second, whatever the rate. */
  private boolean rarely(double perSecond) {
    return random.nextDouble() < perSecond / Math.max(1000, run.workload.eventsPerSecond() / 2.0);
  }

  private RecordedSource sourceOf(int counter) {
    return sources.get(counter % sources.size());
  }

  private RecordedSource anySource() {
    double draw = random.nextDouble();
    return sources.get(sources.size() - 1 - (int) (draw * draw * sources.size()));
  }
}
