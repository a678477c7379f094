package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * An application that goes on through faults, and posts some events without times, under the
 * default. A quote is posted 2.5 s before its order is emitted, and a shipment 0.5 s after, so a
 * longer delay of either breaks a rule that the application kept. One in five of each is left out.
 */
final class Shop {
  private static final long STEP_MS = 50;
  private static final int ORDER_STEP = 50;
  private static final int SHIP_STEP = 60;

  private record Happened(String key, long timeNs) {}

  private final RunContext run;
  private final RecordedSource orders;
  private final BlockingQueue<Happened> quotes = new LinkedBlockingQueue<>();
  private final BlockingQueue<Happened> shipments = new LinkedBlockingQueue<>();
  private volatile boolean open = true;

  Shop(RunContext run) throws IOException, InterruptedException {
    this.run = run;
    // Rules wait only for types that they know to be posted, so a slow first post would be late.
    ClusterApi.Answer announced =
        run.api.insist("POST", "/v1/events?max_delay_ms=0&types=quote,ship", "");
    if (announced.status() != 200) {
      throw new IOException("the shop's types were refused: " + announced.body());
    }
    orders = run.connect("orders", Types.ORDER);
    orders.emitter.connected().join();
  }

  void play() throws InterruptedException {
    SplittableRandom random = new SplittableRandom(run.workload.seed());
    long stories = 0;
    for (long step = 0; step - SHIP_STEP < stories; step++) {
      if (step == stories && run.playing()) {
        stories++;
        if (random.nextInt(5) > 0) {
          happen("quote", step, quotes);
        }
      }
      if (step >= ORDER_STEP && step - ORDER_STEP < stories) {
        String key = key(step - ORDER_STEP);
        run.sent("order", key, 0, orders.emit(orders.event(Types.ORDER).set("order", key)));
      }
      if (step >= SHIP_STEP && random.nextInt(5) > 0) {
        happen("ship", step - SHIP_STEP, shipments);
      }
      Thread.sleep(STEP_MS);
    }
    open = false;
    run.close(orders);
  }

  void postQuotes() throws InterruptedException {
    post("quote", quotes);
  }

  void postShipments() throws InterruptedException {
    post("ship", shipments);
  }

  /** A delay of under a second may count as the event happening later. */
  private void happen(String type, long story, BlockingQueue<Happened> backlog) {
    long nowNs = orders.emitter.clusterTimeNs();
    run.sent(type, key(story), 0, new TimeSpan(nowNs, nowNs + SECOND));
    backlog.add(new Happened(key(story), nowNs));
  }

  private void post(String type, BlockingQueue<Happened> backlog) throws InterruptedException {
    RetriedPosts posts = new RetriedPosts(run, run.name(type), RetriedPosts.Choice.STICKY);
    while (open || !backlog.isEmpty()) {
      Happened first = backlog.poll(STEP_MS, TimeUnit.MILLISECONDS);
      if (first != null) {
        List<Happened> batch = new ArrayList<>(List.of(first));
        backlog.drainTo(batch);
        long tag = posts.post(batch.stream().map(e -> line(type, e.key())).toList(), "");
        for (Happened event : batch) {
          TimeSpan stamp = new TimeSpan(event.timeNs() - 100 * MILLISECOND, tag);
          run.history.add(new Entry.Arrived(type, event.key(), stamp));
        }
      }
    }
  }

  private static String line(String type, String key) {
    return "{\"event\":\"%s\",\"order\":\"%s\"}".formatted(type, key);
  }

  private String key(long story) {
    return run.name("o" + story);
  }
}
