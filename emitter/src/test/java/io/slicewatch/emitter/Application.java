package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.HOLD;
import static io.slicewatch.emitter.Holds.hold;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A process for {@link ProcessTest} to run. It takes its cluster from the environment. */
final class Application {
  static final int THREADS = 4;

  private Application() {}

  public static void main(String[] args) throws Exception {
    Emitter emitter =
        Emitter.builder("app").declare(HOLD).connectWait(Duration.ofMinutes(1)).connect();
    switch (args[0]) {
      case "exit" -> hold(emitter, "last").emit();
      case "hook" ->
          Runtime.getRuntime().addShutdownHook(new Thread(() -> emitOnceClosed(emitter)));
      case "threads" -> emitFromThreads(emitter);
      default -> {
        loseTheLock();
        System.out.println("ready");
        System.in.read();
        hold(emitter, "alive").emit();
      }
    }
  }

  private static void emitOnceClosed(Emitter emitter) {
    emitter.session().ended().join();
    hold(emitter, "from-hook").emit();
  }

  /** Keeps printing how many events each thread has finished emitting. */
  private static void emitFromThreads(Emitter emitter) {
    AtomicLongArray emitted = new AtomicLongArray(THREADS);
    for (int t = 0; t < THREADS; t++) {
      int thread = t;
      new Thread(
              () -> {
                for (long n = 0; emitter.awaitRoom(Duration.ofMinutes(1)); n++) {
                  emitter.event(HOLD).set("hold", thread).set("amount", n).emit();
                  emitted.set(thread, n + 1);
                }
              })
          .start();
    }
    while (true) {
      System.out.println(emitted);
      LockSupport.parkNanos(5_000_000);
    }
  }

  private static void loseTheLock() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(System.getenv("SLICEWATCH_SPOOL_DIR")))) {
      for (Path lock : files.filter(file -> file.endsWith("lock")).toList()) {
        Files.readAllBytes(lock);
      }
    }
  }
}
