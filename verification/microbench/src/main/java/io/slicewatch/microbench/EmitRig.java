package io.slicewatch.microbench;

import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** A real emitter, with its spool, sender and socket, and the standard workload's {@code hold}. */
final class EmitRig implements AutoCloseable {
  private static final EventType HOLD =
      EventType.named("hold").key("account").key("hold").integer("amount");
  private static final int KEYS = 1024;
  private static final String SYMBOLS =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

  final Emitter emitter;
  private final DiscardingNode node = new DiscardingNode();
  private final Path spools;
  private final String[] accounts = new String[KEYS];
  private final String[] holds = new String[KEYS];

  EmitRig(int bufferBytes) throws IOException {
    Path sharedMemory = Path.of("/dev/shm");
    spools =
        Files.isDirectory(sharedMemory)
            ? Files.createTempDirectory(sharedMemory, "emit-benchmark")
            : Files.createTempDirectory("emit-benchmark");
    emitter =
        Emitter.builder("benchmark")
            .cluster(node.address())
            .spoolDirectory(spools)
            .bufferBytes(bufferBytes)
            .closeOnExit(false)
            .declare(HOLD)
            .connect();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < KEYS; i++) {
      StringBuilder account = new StringBuilder("acct_");
      random
          .ints(14, 0, SYMBOLS.length())
          .forEach(symbol -> account.append(SYMBOLS.charAt(symbol)));
      accounts[i] = account.toString();
      holds[i] = new UUID(random.nextLong(), random.nextLong()).toString();
    }
  }

  String account(int n) {
    return accounts[n & (KEYS - 1)];
  }

  String hold(int n) {
    return holds[n & (KEYS - 1)];
  }

  static EmitStatus emit(Emitter emitter, String account, String hold, long tag) {
    return emitter
        .event(HOLD)
        .set("account", account)
        .set("hold", hold)
        .set("amount", 1200)
        .after(tag)
        .emit();
  }

  void stopCluster() throws IOException {
    node.close();
  }

  @Override
  public void close() throws IOException {
    emitter.close(Duration.ofSeconds(1));
    node.close();
    try (Stream<Path> files = Files.walk(spools)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
  }
}
