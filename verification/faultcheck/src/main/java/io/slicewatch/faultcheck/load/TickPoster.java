package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.ArrayList;
import java.util.List;

/**
 * A client that posts numbered ticks to any node. Only its own order and its tags matter, so its
 * events do happen on arrival, and every count must be exact through any fault.
 */
final class TickPoster {
  private static final int BATCH = 40;

  private final RunContext run;
  private final String name;
  private final RetriedPosts posts;

  TickPoster(RunContext run, String name, RetriedPosts.Choice choice) {
    this.run = run;
    this.name = run.name(name);
    posts = new RetriedPosts(run, this.name, choice);
  }

  /** Counts on one counter. */
  void count() throws InterruptedException {
    long count = 0;
    while (run.playing()) {
      List<String> lines = new ArrayList<>();
      for (int i = 0; i < BATCH; i++) {
        lines.add(tick(name, ++count, ""));
      }
      lines.add("{\"event\":\"probe\",\"counter\":\"" + name + "\"}");
      post(lines);
      run.sent("probe", name, count, TimeSpan.UNKNOWN);
      Thread.sleep(50);
    }
  }

  /**
   * Passes counters from emitter to emitter, to HTTP, and back. The first tick is stamped in the
   * future, and ties would go the wrong way by name, so only the tags keep the ticks in order.
   */
  void relay() throws InterruptedException {
    List<RecordedSource> runners = new ArrayList<>();
    for (String runner : List.of("relay-c", "relay-b", "relay-a")) {
      runners.add(run.connect(runner, Types.TICK, Types.PROBE));
    }
    runners.forEach(source -> source.emitter.connected().join());
    for (long lap = 0; run.playing(); lap++) {
      String key = name + lap;
      long tag = runners.getFirst().emitter.clusterTimeNs() + 300 * MILLISECOND;
      for (int n = 1; n <= 2; n++) {
        RecordedSource source = runners.get(n - 1);
        tag = source.emit(source.event(Types.TICK).set("counter", key).set("n", n), tag).latestNs();
      }
      tag = post(List.of(tick(key, 3, ",\"after\":\"" + CausalTag.format(tag) + "\"")));
      RecordedSource last = runners.getLast();
      run.sent("probe", key, 3, last.emit(last.event(Types.PROBE).set("counter", key), tag));
      Thread.sleep(100);
    }
    runners.forEach(run::close);
  }

  private static String tick(String key, long n, String more) {
    return "{\"event\":\"tick\",\"counter\":\"%s\",\"n\":%d%s}".formatted(key, n, more);
  }

  private long post(List<String> lines) throws InterruptedException {
    return posts.post(lines, "&on_arrival=true");
  }
}
