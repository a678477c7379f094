import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The load of bench/listing: PileUp.java INSTANCES THREADS. It ends at any standard input. */
final class PileUp {
  private static final EventType PAID = EventType.named("paid").key("order");
  private static final EventType SHIPPED = EventType.named("shipped").key("order");
  private static final EventType PROBE = EventType.named("probe").key("sent_ms");
  private static final int ORDERS_A_PROBE = 200;

  public static void main(String[] arguments) throws Exception {
    long instances = Long.parseLong(arguments[0]);
    int threads = Integer.parseInt(arguments[1]);
    for (Thread thread :
        IntStream.range(0, threads)
            .mapToObj(n -> Thread.ofPlatform().start(() -> fill(n, threads, instances)))
            .toList()) {
      thread.join();
    }
    System.out.println("ready");
    try (Emitter emitter = connect("shop", PAID, SHIPPED, PROBE)) {
      for (long next = instances; System.in.available() == 0; ) {
        for (int n = 0; n < ORDERS_A_PROBE; n++) {
          emitter.event(PAID).set("order", next++).emit();
          emitter.event(SHIPPED).set("order", ThreadLocalRandom.current().nextLong(next)).emit();
        }
        emitter.event(PROBE).set("sent_ms", System.currentTimeMillis()).emit();
        Thread.sleep(20);
      }
    }
  }

  private static void fill(int first, int step, long instances) {
    try (Emitter emitter = connect("filler-" + first, PAID)) {
      for (long order = first; order < instances; order += step) {
        emitter.awaitRoom(Duration.ofHours(1));
        emitter.event(PAID).set("order", order).emit();
      }
      emitter.flush(Duration.ofHours(1));
    }
  }

  private static Emitter connect(String name, EventType... types) {
    Emitter emitter =
        Emitter.builder(name).cluster(System.getenv("SLICEWATCH_CLUSTER")).declare(types).connect();
    emitter.connected().join();
    return emitter;
  }
}
