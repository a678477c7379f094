package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** A relay keeps each batch until the cluster has answered, and so for longer than a collection. */
final class RelayHeapTest {
  private static final int LIVE_MIB = 32;
  private static final int PIECES_A_MIB = 1024;

  @Test
  void theHeapOfARelayFollowsWhatItHoldsAndNotWhatHasPassedThroughIt()
      throws IOException, InterruptedException {
    Process relay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/dist/conf/relay.options",
                "-XX:MaxRAM=16g",
                "-cp",
                System.getProperty("java.class.path"),
                RelayHeapTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(relay.inputReader().readLine()).asLong().isLessThan(1536L << 20);
    assertThat(relay.waitFor()).isZero();
  }

  /** Passes 4 GiB through a queue, and prints the largest heap that this took. */
  public static void main(String[] arguments) {
    ArrayDeque<byte[]> waiting = new ArrayDeque<>();
    long mostBytes = 0;
    for (int i = 0; i < 4096 * PIECES_A_MIB; i++) {
      waiting.add(new byte[1024]);
      if (waiting.size() > LIVE_MIB * PIECES_A_MIB) {
        waiting.remove();
      }
      mostBytes =
          i % PIECES_A_MIB == 0
              ? Math.max(mostBytes, Runtime.getRuntime().totalMemory())
              : mostBytes;
    }
    System.out.println(mostBytes);
  }
}
