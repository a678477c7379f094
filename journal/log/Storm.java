import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.time.Duration;
import java.util.UUID;

/** Opens many holds on one account, closes it, and prints the time of the close in ms. */
public class Storm {
  public static void main(String[] arguments) throws InterruptedException {
    EventType hold = EventType.named("hold").key("account").key("hold");
    EventType close = EventType.named("close").key("account");
    try (Emitter emitter = Emitter.builder("storm").cluster(arguments[0]).declare(hold, close).connect()) {
      for (int i = Integer.parseInt(arguments[1]); i > 0; i--) {
        emitter.awaitRoom(Duration.ofSeconds(60));
        emitter.event(hold).set("account", "a").set("hold", UUID.randomUUID()).emit();
      }
      emitter.flush(Duration.ofSeconds(60));
      Thread.sleep(5_000);
      System.out.println(System.currentTimeMillis());
      emitter.event(close).set("account", "a").emit();
      emitter.flush(Duration.ofSeconds(60));
    }
  }
}
