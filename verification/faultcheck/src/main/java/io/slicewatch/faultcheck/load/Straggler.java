package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Two sources that give their own times: one asks, and one answers in time but keeps falling
 * silent. Once, if the run is long enough, it is silent for longer than the cluster waits.
 */
final class Straggler {
  private record Answer(String key, long timeNs) {}

  private Straggler() {}

  static void play(RunContext run) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(run.workload.seed());
    RecordedSource asker =
        run.connect("asker", builder -> builder.declare(Types.ASK).ownTimes(Duration.ZERO));
    RecordedSource answerer =
        run.connect("straggler", builder -> builder.declare(Types.ANSWER).ownTimes(Duration.ZERO));
    long firstNs = Math.max(asker.emitter.connected().join(), answerer.emitter.connected().join());
    while (asker.emitter.clusterTimeNs() <= firstNs) {
      Thread.sleep(10);
    }
    long waitNs = run.workload.sourceWait().toNanos();
    boolean outlast = run.workload.length().toNanos() >= 3 * waitNs;
    Queue<Answer> answers = new ArrayDeque<>();
    long asks = 0;
    long askedNs = firstNs;
    for (int round = 0; run.playing(); round++) {
      boolean stall = round % 2 == 1;
      boolean tooLong = outlast && round == 5;
      long fromNs = asker.emitter.clusterTimeNs();
      long untilNs = fromNs + (tooLong ? waitNs + 5 * SECOND : random.nextLong(SECOND, 3 * SECOND));

      while (askedNs < untilNs && run.playing()) {
        String key = run.name("r" + asks++);
        askedNs = Math.max(askedNs + 2, asker.emitter.clusterTimeNs());
        asker.emit(asker.event(Types.ASK).at(askedNs).set("request", key));
        asker.emitter.promise(askedNs);
        run.sent("ask", key, 0, TimeSpan.at(askedNs));
        // Exactly at the deadline is in time, and a nanosecond later is not.
        int draw = random.nextInt(10);
        if (draw > 0) {
          answers.add(new Answer(key, askedNs + SECOND + (draw == 1 ? 1 : 0)));
        }
        if (!stall) {
          catchUp(run, answerer, answers, askedNs);
        }
        Thread.sleep(25);
      }
      if (stall) {
        run.history.add(new Entry.Stalled(fromNs, askedNs, tooLong));
      }
    }
    Thread.sleep(1100);
    catchUp(run, answerer, answers, asker.emitter.clusterTimeNs() + 100 * MILLISECOND);
    run.close(asker);
    run.close(answerer);
  }

  private static void catchUp(
      RunContext run, RecordedSource answerer, Queue<Answer> answers, long nowNs)
      throws InterruptedException {
    while (!answers.isEmpty() && answers.element().timeNs() <= nowNs) {
      Answer answer = answers.remove();
      answerer.emit(answerer.event(Types.ANSWER).at(answer.timeNs()).set("request", answer.key()));
      run.sent("answer", answer.key(), 0, TimeSpan.at(answer.timeNs()));
    }
    answerer.emitter.promise(nowNs);
  }
}
