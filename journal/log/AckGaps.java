import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.time.Duration;
import java.time.LocalTime;

/**
 * Prints every wait of over 300 ms for an acknowledgement, as sixteen sources see them.
 *
 * <p>java -cp wire/target/classes:emitter/target/classes journal/log/AckGaps.java CLUSTER SECONDS
 */
public class AckGaps {
  public static void main(String[] arguments) {
    EventType probe = EventType.named("ack_probe").key("id");
    long endNs = System.nanoTime() + Duration.ofSeconds(Long.parseLong(arguments[1])).toNanos();
    for (int i = 0; i < 16; i++) {
      Emitter emitter = Emitter.builder("probe-" + i).cluster(arguments[0]).declare(probe).connect();
      Thread.ofPlatform().start(() -> watch(emitter, probe, endNs));
    }
  }

  private static void watch(Emitter emitter, EventType probe, long endNs) {
    for (long startNs = System.nanoTime(); startNs < endNs; startNs = System.nanoTime()) {
      emitter.event(probe).set("id", "x").emit();
      emitter.flush(Duration.ofSeconds(60));
      long tookMs = (System.nanoTime() - startNs) / 1_000_000;
      if (tookMs > 300) {
        System.out.println(LocalTime.now().withNano(0) + " waited " + tookMs + " ms");
      }
      java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
    }
    emitter.close();
  }
}
