package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Times.MILLISECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Span;
import io.slicewatch.faultcheck.history.Times;
import java.util.ArrayList;
import java.util.List;

/** A client that posts numbered events to any node, and repeats requests. */
final class Poster {
  private static final int BATCH = 40;

  private final Run run;
  private final String name;
  private long sequence;

  Poster(Run run, String name) {
    this.run = run;
    this.name = run.name(name);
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
      run.sent("probe", name, count, Span.UNKNOWN);
      Thread.sleep(50);
    }
  }

  /**
   * Passes counters from emitter to emitter, to HTTP, and back. The first tick is stamped in the
   * future, and ties would go the wrong way by name, so only the tags keep the ticks in order.
   */
  void relay() throws InterruptedException {
    List<Source> runners = new ArrayList<>();
    for (String runner : List.of("relay-c", "relay-b", "relay-a")) {
      runners.add(run.connect(runner, Types.TICK, Types.PROBE));
    }
    runners.forEach(source -> source.emitter.connected().join());
    for (long lap = 0; run.playing(); lap++) {
      String key = name + lap;
      long tag = runners.getFirst().emitter.clusterTimeNs() + 300 * MILLISECOND;
      for (int n = 1; n <= 2; n++) {
        Source source = runners.get(n - 1);
        tag = source.emit(source.event(Types.TICK).set("counter", key).set("n", n), tag).latestNs();
      }
      tag = post(List.of(tick(key, 3, ",\"after\":\"" + Times.format(tag) + "\"")));
      Source last = runners.getLast();
      run.sent("probe", key, 3, last.emit(last.event(Types.PROBE).set("counter", key), tag));
      Thread.sleep(100);
    }
    runners.forEach(run::close);
  }

  private static String tick(String key, long n, String more) {
    return "{\"event\":\"tick\",\"counter\":\"%s\",\"n\":%d%s}".formatted(key, n, more);
  }

  /** Posts until the events are accepted, every third request twice, and returns their tag. */
  private long post(List<String> lines) throws InterruptedException {
    Api.Answer answer = insist(lines, false);
    if (sequence / lines.size() % 3 == 0) {
      answer = insist(lines, true);
    }
    sequence += lines.size();
    return Times.parse(answer.json().path("tag").asString());
  }

  private Api.Answer insist(List<String> lines, boolean again) throws InterruptedException {
    String path = "/v1/events?source=%s&incarnation=one&sequence=%d".formatted(name, sequence);
    long sentMs = System.currentTimeMillis();
    while (true) {
      Api.Answer answer = run.api.send(run.api.anyNode(), "POST", path, String.join("\n", lines));
      run.history.add(
          new Entry.Posted(
              sentMs,
              System.currentTimeMillis(),
              lines.size(),
              again,
              answer.status(),
              answer.headers().firstValue("Retry-After").isPresent(),
              answer.body()));
      if (answer.status() == 200 || answer.status() == 422) {
        return answer;
      }
      Thread.sleep(200);
    }
  }
}
