package io.slicewatch.faultcheck.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Runs short commands that must succeed, and that print little. */
final class Commands {
  private static final long LIMIT_SECONDS = 300;

  private Commands() {}

  static void run(String... words) throws IOException, InterruptedException {
    run(new ProcessBuilder(words));
  }

  static void run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.redirectErrorStream(true).start();
    if (!process.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS)) {
      process.destroyForcibly();
      throw new IOException(command.command() + " did not return");
    }
    if (process.exitValue() != 0) {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      throw new IOException(command.command() + " failed: " + output);
    }
  }
}
