package io.slicewatch.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.ImmediateEventExecutor;
import io.slicewatch.server.net.HeldBytes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import javax.management.NotificationEmitter;
import org.junit.jupiter.api.Test;

class HeapGaugeTest {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int BLOCKS_A_STEP = 128;
  private static final int STEPS = 25;

  /** Their bound is a quarter of the heap, and the backlog grows to over three quarters. */
  @Test
  void slowClientsKeepAllTheirRoomUntilABacklogNeedsIt() throws IOException, InterruptedException {
    Process node = NodeJvm.start(HeapGaugeTest.class);
    List<String> heldMebibytes = node.inputReader().lines().toList();

    assertThat(node.waitFor()).isZero();
    assertThat(heldMebibytes.subList(0, STEPS * 2 / 3)).containsOnly("64");
    assertThat(heldMebibytes.getLast()).isEqualTo("16");
  }

  /** Prints what the clients hold after each step of the backlog. */
  public static void main(String[] arguments) throws InterruptedException {
    HeapGauge.start();
    Semaphore heard = new Semaphore(0);
    ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().contains("Old"))
        .map(NotificationEmitter.class::cast)
        .forEach(old -> old.addNotificationListener((_, _) -> heard.release(), null, null));
    HeldBytes held = new HeldBytes(64 << 20);
    Set<byte[]> uploads = Collections.newSetFromMap(new IdentityHashMap<>());
    List<byte[]> backlog = new ArrayList<>();
    for (int step = 0; step < STEPS; step++) {
      for (int i = 0; i < 1024; i++) {
        byte[] upload = new byte[BLOCK_BYTES];
        uploads.add(upload);
        held.hold(() -> uploads.remove(upload), ImmediateEventExecutor.INSTANCE, BLOCK_BYTES);
      }
      System.out.println((uploads.size() * BLOCK_BYTES) >> 20);
      for (int i = 0; i < BLOCKS_A_STEP; i++) {
        backlog.add(new byte[BLOCK_BYTES]);
      }
      heard.drainPermits();
      System.gc();
      heard.acquire();
    }
    System.exit(backlog.size() == STEPS * BLOCKS_A_STEP ? 0 : 1);
  }
}
