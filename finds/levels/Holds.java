import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Emits holds at the rate that a file gives, until that is 0, and prints each true violation. */
public final class Holds {
  public static void main(String[] arguments) throws Exception {
    String name = arguments[0];
    int open = Integer.parseInt(arguments[2]);
    String padding = "x".repeat(Integer.parseInt(arguments[3]));
    EventType hold = EventType.named("hold").key("account").key("hold").key("card").integer("n");
    EventType capture = EventType.named("capture").key("account").key("hold").integer("n");
    EventType flip = EventType.named("flip").key("account");
    Emitter emitter = Emitter.builder(name).declare(hold).declare(capture).declare(flip).connect();
    emitter.connected().join();
    int[] counts = new int[open];
    int flipEvery = 50_000;
    int n = 0;
    for (int rate; (rate = Integer.parseInt(Files.readString(Path.of(arguments[1])))) > 0; ) {
      for (int end = n + rate / 10; n < end; n++) {
        int card = n % 4 == 0 ? n % 100 : (int) (n * 7919L % open);
        counts[card]++;
        emitter
            .event(hold)
            .set("account", account(name, n))
            .set("hold", name + n + padding)
            .set("card", name + card + padding)
            .set("n", n % 997)
            .emit();
        if (n % 997 == 0) {
          System.out.println("total " + name + card + " " + counts[card]);
          System.out.println("recent " + name + card + " " + counts[card]);
        }
        if (n % flipEvery == flipEvery - 1) {
          emitter.event(flip).set("account", account(name, 0)).emit();
        }
        int old = n - open;
        if (old >= 0) {
          emitter
              .event(capture)
              .set("account", account(name, old))
              .set("hold", name + old + padding)
              .set("n", old % 997)
              .emit();
          if (old % 997 == 0) {
            boolean isOdd = old % 2 == 0 && ((n + 1) / flipEvery - old / flipEvery) % 2 == 1;
            System.out.println("flips " + name + old + (isOdd ? " odd" : " even"));
          }
        }
        // The buffer must never overflow.
        while (n % 20_000 == 0 && emitter.flush(Duration.ofSeconds(5)).name().equals("PENDING")) {
          System.err.println("waits at " + n);
        }
      }
      Thread.sleep(100);
    }
    System.err.println("closed " + n + " " + emitter.close(Duration.ofSeconds(200)));
  }

  private static String account(String name, int n) {
    return name + (n % 2 == 0 ? 0 : n % 1000);
  }
}
