import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.time.Duration;
import java.util.Scanner;

/** At its first line of input, captures more holds than its buffer takes. It closes at the end. */
public final class Captures {
  public static void main(String[] arguments) {
    EventType capture = EventType.named("capture").key("hold");
    Emitter emitter = Emitter.builder("pay").bufferBytes(1 << 20).declare(capture).connect();
    emitter.connected().join();
    System.out.println("ready");
    Scanner input = new Scanner(System.in);
    input.nextLine();
    for (int hold = 0; hold < 100_000; hold++) {
      emitter.event(capture).set("hold", "h" + hold).emit();
    }
    System.out.println(System.currentTimeMillis());
    while (input.hasNextLine()) {
      input.nextLine();
    }
    System.out.println(emitter.close(Duration.ofSeconds(60)) + " " + emitter.stats());
  }
}
