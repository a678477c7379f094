package io.slicewatch.faultcheck.load;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.io.IOException;

/** An operator who edits a rule's message every few seconds, so that edits meet every fault. */
final class Rewordings {
  private static final String FILE = "faultcheck-reworded.rules";
  private static final String TEXT =
      """
      event knock(door: key)
      rule reworded per door { state start { on knock fail "wording %d" } }
      """;

  private final RunContext run;
  private final RecordedSource knocker;

  Rewordings(RunContext run) throws IOException, InterruptedException {
    this.run = run;
    RuleEditor.apply(run.api, FILE, TEXT.formatted(0), true);
    knocker = run.connect("knocker", Types.KNOCK);
    knocker.emitter.connected().join();
  }

  /** A try that got no answer may have been applied, so only a span is known. */
  void edit() throws IOException, InterruptedException {
    for (int wording = 1; run.playing(); wording++) {
      Thread.sleep(4000);
      long beforeNs = knocker.emitter.clusterTimeNs() - knocker.emitter.stats().clockErrorNs();
      long effectiveNs = RuleEditor.apply(run.api, FILE, TEXT.formatted(wording), false);
      run.history.add(
          new Entry.Reworded(wording, new TimeSpan(Math.min(beforeNs, effectiveNs), effectiveNs)));
    }
  }

  void knock() throws InterruptedException {
    for (long door = 0; run.playing(); door++) {
      String key = run.name("k" + door);
      run.sent("knock", key, 0, knocker.emit(knocker.event(Types.KNOCK).set("door", key)));
      Thread.sleep(100);
    }
    run.close(knocker);
  }
}
