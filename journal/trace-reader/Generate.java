import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.*;

/**
 * Prints a Tallyfin-like trace: java Generate.java EVENTS EVENTS_PER_SECOND SOURCES [SHAPE...].
 *
 * <p>Shapes: named (every event names its account), by-source (one source after another), long and
 * unicode (keys), escaped (non-ASCII as \\u escapes), nested (an undeclared object in each line),
 * spaced (as Python's json.dumps writes), decimals, closes (2% parent events), failing (a third of
 * the holds violate), lost (1 line in 1,000), millis (times to the ms), many (1,500 event types).
 */
public class Generate {
  record Line(long ns, int source, String text) {}

  static Set<String> shapes;
  static final SplittableRandom random = new SplittableRandom(7);

  public static void main(String[] args) throws IOException {
    long events = Long.parseLong(args[0]), rate = Long.parseLong(args[1]);
    int sources = Integer.parseInt(args[2]);
    shapes = Set.of(Arrays.copyOfRange(args, 3, args.length));
    String[] accounts = new String[100_000];
    Arrays.setAll(accounts, i -> key("acct_" + Long.toString(random.nextLong(1L << 62), 36) + "X"));
    var pending = new PriorityQueue<Line>(Comparator.comparingLong(Line::ns));
    var held = new ArrayList<Line>();
    var out = new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.UTF_8), 1 << 20);
    long longest = Math.max(60_000_000, Math.min(20_000_000_000L, events * 250_000_000 / rate));
    long now = 1_799_056_800_000_000_000L;
    for (long printed = 0; printed < events; printed++) {
      if (pending.isEmpty() || pending.peek().ns > now) {
        int rank = random.nextDouble() < 0.3 ? 0 : (int) Math.pow(1e5, random.nextDouble()) - 1;
        String account = ",\"account\":\"" + accounts[rank] + '"';
        String hold = ",\"hold\":\"" + key(new UUID(random.nextLong(), random.nextLong()).toString()) + '"';
        String n = shapes.contains("many") ? "" + random.nextInt(500) : "";
        int amount = random.nextInt(100, 9999);
        pending.add(line("hold" + n, now, random.nextInt(sources), account + hold + amount(amount)));
        long due = now + random.nextLong(50_000_000, longest);
        double chance = random.nextDouble();
        String rest = ",\"after\":\"" + stamp(now) + '"' + (shapes.contains("named") ? account : "") + hold;
        int over = chance < (shapes.contains("failing") ? 0.33 : 0.0001) ? 1 : 0;
        int source = random.nextInt(sources);
        pending.add(chance < 0.85 ? line("capture" + n, due, source, rest + amount(amount + over))
            : line("release" + n, due, source, rest));
        if (shapes.contains("closes") && random.nextInt(50) == 0) {
          String other = ",\"account\":\"" + accounts[random.nextInt(1000, 100_000)] + '"';
          pending.add(line("close", now, source, other));
          pending.add(line("reopen", now + 1_000_000, source, other));
        }
        now += 2_000_000_000 / rate;
      }
      if (shapes.contains("by-source")) held.add(pending.poll());
      else out.write(pending.poll().text);
    }
    held.sort(Comparator.comparingInt(Line::source));
    for (Line line : held) out.write(line.text);
    out.flush();
  }

  static String key(String key) {
    if (shapes.contains("long")) return "arn:aws:payments:eu-west-1:123456789012:ledger/merchant-of-record/settlement/" + key;
    if (shapes.contains("unicode")) return "口座/é-" + key;
    return shapes.contains("escaped") ? "\\u53e3\\u5ea7\\/\\u00e9-" + key : key;
  }

  static String amount(int cents) {
    return ",\"amount\":" + (shapes.contains("decimals") ? java.math.BigDecimal.valueOf(cents, 2) : cents);
  }

  static String stamp(long ns) {
    return Instant.ofEpochSecond(0, shapes.contains("millis") ? ns - ns % 1_000_000 : ns).toString();
  }

  static Line line(String type, long ns, int source, String rest) {
    if (shapes.contains("nested")) rest += ",\"ctx\":{\"region\":\"eu\",\"tags\":[1,2]}";
    if (shapes.contains("lost") && random.nextInt(1000) == 0) rest += ",\"lost\":true";
    String text = "{\"event\":\"" + type + "\",\"time\":\"" + stamp(ns) + "\",\"source\":\"svc-" + source + '"' + rest + "}\n";
    return new Line(ns, source, shapes.contains("spaced") ? text.replace("\":", "\": ").replace(",\"", ", \"") : text);
  }
}
