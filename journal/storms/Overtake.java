import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.*;
import java.time.Duration;
import java.util.*;

/**
 * Closes an account with many holds while another rule fails every 10 ms, and times both kinds of
 * alert at the output of `alerts --follow`. Run it with the emitter's jars on the class path, on a
 * cluster that has overtake.rules: SLICEWATCH CLUSTER HOLDS close|expire [LINES_A_SECOND]
 */
public class Overtake {
  public static void main(String[] arguments) throws Exception {
    int holds = Integer.parseInt(arguments[2]);
    double linesPerMs = arguments.length > 4 ? Long.parseLong(arguments[4]) / 1000.0 : 1e9;
    EventType hold = EventType.named("hold").key("account").key("hold");
    EventType end = EventType.named(arguments[3]).key("account");
    EventType ping = EventType.named("ping").key("at");
    String account = UUID.randomUUID().toString();
    try (Emitter emitter = Emitter.builder("storm").cluster(arguments[1]).declare(hold, end, ping).connect()) {
      for (int i = 0; i < holds; i++) {
        emitter.awaitRoom(Duration.ofSeconds(60));
        emitter.event(hold).set("account", account).set("hold", UUID.randomUUID()).emit();
      }
      emitter.flush(Duration.ofSeconds(60));
      Process alerts =
          new ProcessBuilder(arguments[0], "alerts", "--cluster", arguments[1], "--json", "--follow", "--from", "end").start();
      Thread.sleep(4_000);
      long stormMs = System.currentTimeMillis() + (arguments[3].equals("expire") ? 1000 : 0);
      emitter.event(end).set("account", account).emit();
      Thread pings = Thread.ofPlatform().start(() -> {
        try {
          for (; ; Thread.sleep(10)) emitter.event(ping).set("at", "t" + System.currentTimeMillis()).emit();
        } catch (InterruptedException done) {}
      });
      BufferedReader lines = new BufferedReader(new InputStreamReader(alerts.getInputStream(), "ISO-8859-1"), 1 << 16);
      List<Long> delays = new ArrayList<>();
      long endMs = Long.MAX_VALUE - 1000;
      for (long seen = 0, firstMs = 0, atMs = 0; atMs < endMs; ) {
        String line = lines.readLine();
        int at = line.indexOf("\"at\":\"t", 0, Math.min(200, line.length()));
        if (at >= 0) {
          atMs = Long.parseLong(line.substring(at + 7, at + 20));
          delays.add(System.currentTimeMillis() - atMs);
        } else if (++seen == holds) {
          endMs = System.currentTimeMillis();
        } else if (seen == 1) {
          firstMs = System.currentTimeMillis();
        } else if (seen % 1000 == 0) {
          Thread.sleep(Math.max(0, firstMs + (long) (seen / linesPerMs) - System.currentTimeMillis()));
        }
      }
      pings.interrupt();
      pings.join();
      alerts.destroy();
      Collections.sort(delays);
      System.out.printf("%,d in %d ms; other alerts: median %d ms, longest %d ms%n",
          holds, endMs - stormMs, delays.get(delays.size() / 2), delays.getLast());
    }
  }
}
