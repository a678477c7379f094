import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.locks.LockSupport;

/** Emits one event at each monotonic time on its input, and prints the times around that. */
public final class Orders {
  public static void main(String[] arguments) {
    EventType type = EventType.named(arguments[0]).key("order");
    Emitter emitter = Emitter.builder(arguments[0]).declare(type).connect();
    emitter.connected().join();
    System.out.println("ready");
    Scanner times = new Scanner(System.in);
    for (int order = 0; times.hasNextLong(); order++) {
      for (long due = times.nextLong(); System.nanoTime() < due; ) {
        LockSupport.parkNanos(200_000);
      }
      long before = System.nanoTime();
      emitter.event(type).set("order", order).emit();
      long after = System.nanoTime();
      System.out.println(before + " " + after);
    }
    emitter.close(Duration.ofSeconds(10));
  }
}
