package io.slicewatch.faultcheck.load;

import io.slicewatch.faultcheck.history.TimeSpan;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Python and Node processes that count, one after another, and end with no goodbye. Their agent is
 * killed in the middle of every fifth count.
 */
final class Scripts implements AutoCloseable {
  private static final int BEATS = 100;

  private static final String PYTHON =
      """
      import os, sys, time
      from slicewatch import Emitter
      emitter = Emitter(sys.argv[1], events=["beat", "audit"])
      assert emitter.wait_until_watched(600)
      print(flush=True)
      for n in range(1, int(sys.argv[2]) + 1):
          emitter.emit("beat", {"counter": sys.argv[1], "n": n})
          time.sleep(0.02)
      os._exit(0 if emitter.emit("audit", {"counter": sys.argv[1]}) else 1)
      """;

  private static final String NODE =
      """
      const { Emitter } = require(process.env.NODE_CLIENT);
      const [, counter, beats] = process.argv;
      const emitter = new Emitter(counter, { events: ['beat', 'audit'] });
      emitter.waitUntilWatched(600000).then(async (watched) => {
        console.log();
        for (let n = 1; n <= beats; n++) {
          emitter.emit('beat', { counter, n });
          await new Promise((wake) => setTimeout(wake, 20));
        }
        process.exit(watched && emitter.emit('audit', { counter }) ? 0 : 1);
      });
      """;

  private final RunContext run;
  private final Path command;
  private final Path spools = Files.createTempDirectory(Path.of("/dev/shm"), "faultcheck");
  private volatile Process agent;

  /** The command is that of a checkout, which has the clients beside it. */
  Scripts(RunContext run, Path command) throws IOException {
    this.run = run;
    this.command = command;
    agent = startAgent();
  }

  void play() throws IOException, InterruptedException {
    for (int life = 0; run.playing(); life++) {
      String key = run.name("script" + life);
      List<String> program =
          life % 2 == 0 ? List.of("python3", "-B", "-c", PYTHON) : List.of("node", "-e", NODE);
      ProcessBuilder builder = builder(program).redirectError(Redirect.DISCARD);
      builder.command().addAll(List.of(key, Integer.toString(BEATS)));
      Process script = builder.start();
      try {
        if (script.getInputStream().read() >= 0 && life % 5 == 2) {
          Thread.sleep(500);
          agent.destroyForcibly().waitFor();
          agent = startAgent();
        }
        if (script.waitFor() != 0) {
          throw new IOException("the script for " + key + " failed");
        }
      } finally {
        script.destroyForcibly();
      }
      run.sent("audit", key, BEATS, TimeSpan.UNKNOWN);
      Thread.sleep(3000);
    }
  }

  private Process startAgent() throws IOException {
    return builder(List.of(command.toString(), "agent"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start();
  }

  private ProcessBuilder builder(List<String> words) {
    ProcessBuilder builder = run.api.asClient(new ProcessBuilder(words.toArray(String[]::new)));
    builder.environment().put("SLICEWATCH_SPOOL_DIR", spools.toString());
    builder.environment().put("PYTHONPATH", command.resolveSibling("clients/python").toString());
    builder.environment().put("NODE_CLIENT", command.resolveSibling("clients/node").toString());
    return builder;
  }

  @Override
  public void close() throws IOException {
    agent.destroyForcibly().onExit().join();
    new ProcessBuilder("rm", "-rf", spools.toString()).start().onExit().join();
  }
}
