package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.io.IOException;
import java.nio.file.Path;

/** Sources that come and go under one name, whatever state the cluster is in. */
public final class Restarts {
  private static final int BEATS = 100;
  private static final int DIED_AS_PLANNED = 9;

  private Restarts() {}

  /** Closes a source and starts it again, over and over, while it counts on one counter. */
  static void restart(RunContext run) throws InterruptedException {
    String key = run.name("restarting");
    long count = 0;
    long tag = CausalTag.NONE;
    while (run.playing()) {
      RecordedSource source = run.connect("restarting", Types.BEAT, Types.AUDIT);
      if (run.api.isOutOfReach()) {
        source.emitter.connected().join();
      }
      for (int i = 0; i < BEATS; i++) {
        source.emit(source.event(Types.BEAT).set("counter", key).set("n", ++count), tag);
        Thread.sleep(10);
      }
      tag = source.emit(source.event(Types.AUDIT).set("counter", key)).latestNs();
      run.sent("audit", key, count, TimeSpan.UNKNOWN);
      run.close(source);
    }
  }

  /** Starts processes that emit and die at once, so that their spools must be adopted. */
  static void kill(RunContext run) throws IOException, InterruptedException {
    for (int life = 0; run.playing(); life++) {
      String key = run.name("killed" + life);
      ProcessBuilder builder =
          new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-XX:TieredStopAtLevel=1",
              "-XX:+UseSerialGC",
              "-cp",
              System.getProperty("java.class.path"),
              Restarts.class.getName(),
              run.name("killed"),
              key);
      Process process =
          run.api.asClient(builder).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try {
        if (process.waitFor() != DIED_AS_PLANNED) {
          throw new IOException("the process for " + key + " failed");
        }
      } finally {
        process.destroyForcibly();
      }
      run.sent("audit", key, BEATS, TimeSpan.UNKNOWN);
      for (int i = 0; i < 50 && run.playing(); i++) {
        Thread.sleep(100);
      }
    }
  }

  /** The process that dies. Its arguments are a source's name and a counter. */
  public static void main(String[] arguments) {
    Emitter emitter = Emitter.builder(arguments[0]).declare(Types.BEAT, Types.AUDIT).connect();
    emitter.connected().join();
    for (int n = 1; n <= BEATS; n++) {
      emitter.event(Types.BEAT).set("counter", arguments[1]).set("n", n).emit();
    }
    EmitStatus last = emitter.event(Types.AUDIT).set("counter", arguments[1]).emit();
    Runtime.getRuntime().halt(last == EmitStatus.BUFFERED ? DIED_AS_PLANNED : 1);
  }
}
