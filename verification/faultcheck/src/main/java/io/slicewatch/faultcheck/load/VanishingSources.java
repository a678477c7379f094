package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import io.slicewatch.faultcheck.history.Timestamps;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * One source after another repays loans over HTTP, with its own times, and is then lost for good.
 * The operator retires each, and dismisses the gaps of some, before or after that.
 */
final class VanishingSources {
  private enum Dismissal {
    NEVER,
    WHILE_OPEN,
    AFTER_RETIRING
  }

  private record Repayment(String key, long timeNs) {}

  private final RunContext run;
  private final RecordedSource lender;
  private final SplittableRandom random;
  private long loans;

  VanishingSources(RunContext run) {
    this.run = run;
    random = new SplittableRandom(run.workload.seed());
    lender = run.connect("lender", Types.LEND);
    lender.emitter.connected().join();
  }

  void play() throws IOException, InterruptedException {
    for (long life = run.workload.seed(); run.playing(); life++) {
      String name = run.name("vanishing" + life);
      long promiseNs = repay(name);
      for (int i = 0; i < 40; i++) {
        lend();
      }
      Dismissal dismissal = Dismissal.values()[Math.floorMod(life, Dismissal.values().length)];
      bury(name, dismissal);
      TimeSpan stretch = new TimeSpan(promiseNs, lender.emitter.clusterTimeNs());
      run.history.add(new Entry.Vanished(stretch, dismissal != Dismissal.NEVER));
      Thread.sleep(1500);
    }
    run.close(lender);
  }

  /** Repays most loans for a few seconds, and returns the source's last promise. */
  private long repay(String name) throws InterruptedException {
    RetriedPosts posts = new RetriedPosts(run, name, RetriedPosts.Choice.STICKY);
    Queue<Repayment> due = new ArrayDeque<>();
    long endNs = lender.emitter.clusterTimeNs() + random.nextLong(3 * SECOND, 8 * SECOND);
    while (true) {
      long nowNs = lender.emitter.clusterTimeNs();
      List<String> lines = new ArrayList<>();
      while (!due.isEmpty() && due.element().timeNs() <= nowNs) {
        Repayment next = due.remove();
        run.sent("repay", next.key(), 0, TimeSpan.at(next.timeNs()));
        lines.add(
            "{\"event\":\"repay\",\"loan\":\"%s\",\"time\":\"%s\"}"
                .formatted(next.key(), Timestamps.format(next.timeNs())));
      }
      posts.post(lines, "&types=repay&error_ms=0&promise=" + Timestamps.format(nowNs));
      if (nowNs > endNs) {
        return nowNs;
      }
      for (int i = 0; i < 4; i++) {
        Repayment repayment = lend();
        if (random.nextInt(5) > 0) {
          due.add(repayment);
        }
      }
    }
  }

  /** Makes a loan, and returns the repayment that would be in time for it. */
  private Repayment lend() throws InterruptedException {
    String key = run.name("l" + loans++);
    TimeSpan lent = lender.emit(lender.event(Types.LEND).set("loan", key));
    run.sent("lend", key, 0, lent);
    Thread.sleep(25);
    return new Repayment(key, lent.latestNs() + 500 * MILLISECOND);
  }

  private void bury(String name, Dismissal dismissal) throws IOException, InterruptedException {
    String gap = "";
    while (gap.isEmpty()) {
      Thread.sleep(500);
      gap = listed(name).path("gap").asString("");
    }
    if (dismissal == Dismissal.WHILE_OPEN) {
      dismiss(gap);
    }
    do {
      run.api.command("/v1/sources/retire", Map.of("names", List.of(name)));
      Thread.sleep(200);
    } while (!listed(name).isMissingNode());
    if (dismissal == Dismissal.AFTER_RETIRING) {
      dismiss(gap);
    }
  }

  /** While rules are behind, no verdict may name a retired source's gap yet. */
  private void dismiss(String gap) throws IOException, InterruptedException {
    try {
      run.api.command("/v1/gaps/dismiss", Map.of("gap", gap));
    } catch (IOException refused) {
      if (!String.valueOf(refused.getMessage())
          .matches("(?s).* got 400 .*there is no gap " + gap + ".*")) {
        throw refused;
      }
      run.api.command("/v1/gaps/dismiss", Map.of("gap", gap, "force", true));
    }
  }

  private JsonNode listed(String name) throws InterruptedException {
    return run.api
        .insist("GET", "/v1/sources", "")
        .json()
        .path("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals(name))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }
}
