package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EventType;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.SplittableRandom;

/**
 * One source gives a baton and another takes it, back to back and with no tag between them. One in
 * five is taken first, and one in ten is never taken. In one story of three an unrelated tag lifts
 * the first event past the second, so that the trace has them in the wrong order. Each event's
 * {@code n} in the history is its true place in its story.
 */
final class Batons {
  private static final long LIFT_NS = 5 * MILLISECOND;

  private Batons() {}

  static void play(RunContext run) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(run.workload.seed());
    RecordedSource giver = run.connect("giver", Types.GIVE);
    RecordedSource taker = run.connect("taker", Types.TAKE);
    giver.emitter.connected().join();
    taker.emitter.connected().join();
    for (long baton = 0; run.playing(); baton++) {
      String key = run.name("b" + baton);
      long tag = baton % 3 == 0 ? giver.emitter.clusterTimeNs() + LIFT_NS : CausalTag.NONE;
      int draw = random.nextInt(10);
      if (draw == 0) {
        run.sent("give", key, 1, emit(giver, Types.GIVE, key, tag));
      } else if (draw <= 2) {
        TimeSpan taken = emit(taker, Types.TAKE, key, tag);
        run.sent("give", key, 2, emit(giver, Types.GIVE, key, CausalTag.NONE));
        run.sent("take", key, 1, taken);
      } else {
        TimeSpan given = emit(giver, Types.GIVE, key, tag);
        run.sent("take", key, 2, emit(taker, Types.TAKE, key, CausalTag.NONE));
        run.sent("give", key, 1, given);
      }
      Thread.sleep(20);
    }
    run.close(giver);
    run.close(taker);
  }

  private static TimeSpan emit(RecordedSource source, EventType type, String key, long tag)
      throws InterruptedException {
    return source.emit(source.event(type).set("baton", key), tag);
  }
}
