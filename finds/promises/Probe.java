import io.slicewatch.emitter.*;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.*;

/** The Java side of clients.py. The first argument chooses what it does. */
public class Probe {
  static final EventType SEEN = EventType.named("seen").decimal("d").key("k").integer("n");
  static final EventType ODD = EventType.named("odd").key("k");
  static final EventType END = EventType.named("end").key("k");
  static final Duration LONG = Duration.ofSeconds(30);

  static Object seen(Emitter emitter, String key) {
    return emitter.event(SEEN).set("k", key).set("n", 1).set("d", 1).emit();
  }

  static Emitter watched(Emitter emitter) throws Exception {
    emitter.connected().get();
    return emitter;
  }

  static void say(Object... words) {
    System.out.println(Arrays.toString(words));
  }

  public static void main(String[] args) throws Exception {
    var builder = Emitter.builder(args[0]).cluster(args[1]);
    switch (args[0]) {
      case "values" -> {
        Emitter emitter = watched(builder.declare(SEEN).start());
        emitter.event(SEEN).set("n", Long.MAX_VALUE).set("k", -42)
            .set("d", new BigDecimal("999999999999.999999")).emit();
        emitter.event(SEEN).set("n", 1).set("d", 1).set("k", new UUID(10, -1)).emit();
        seen(emitter, "é😀\0");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
          java.util.concurrent.locks.LockSupport.parkNanos(3_000_000_000L);
          seen(emitter, "hook");
        }));
      }
      case "statuses" -> {
        Emitter emitter = watched(builder.declare(ODD).start());
        say(emitter.event(ODD).after("junk").set("k", "a").emit(), emitter.flush(LONG));
        Thread other = new Thread(() -> say(emitter.event(ODD).set("k", "x".repeat(513)).emit()));
        other.start();
        other.join();
        say(emitter.flush(LONG), emitter.event(ODD).after("2100-01-01T00:00:00Z").set("k", "a").emit(),
            emitter.event(EventType.named("stray").key("k")).set("k", "a").emit(),
            emitter.close(LONG), emitter.event(ODD).set("k", "a").emit());
      }
      case "shared" -> {
        for (int i = 0; i < 20; i++) {
          seen(watched(Emitter.builder("twin").cluster(args[1]).sharedConnection().declare(SEEN)
              .start()), "shared");
        }
      }
      case "acts" -> {
        Emitter emitter = watched(builder.actsOnceAccepted().declare(SEEN).declare(END).start());
        seen(emitter, "acted");
        say(emitter.flush(LONG));
        Runtime.getRuntime().halt(0);
      }
      default -> {
        long start = System.nanoTime();
        Emitter emitter = builder.declare(SEEN).connectWait(Duration.ofSeconds(2)).connect();
        long connected = System.nanoTime();
        seen(emitter, "unheard");
        say(emitter.isWatched(), emitter.flush(Duration.ofMillis(1)));
        emitter.close();
        say((connected - start) / 1e9, (System.nanoTime() - connected) / 1e9);
      }
    }
  }
}
