import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.*;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.Keys;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;

/**
 * The busiest shard's cost when positions are cut at the quantiles of their steps, either anywhere
 * or only between accounts. One core divided by that cost is the rate that no cluster can pass.
 *
 * <p>java -cp CLASSES HotKey.java (inside|between) SHARDS HOT_PERCENT (four|five|total)
 */
public class HotKey {
  static final long START = 1_800_000_000_000_000_000L;
  static final String TOTAL = """
      rule total per account { var sum: int = 0
        state start { on hold set sum = sum + amount  on capture set sum = sum - amount } }
      """;

  record Open(byte[] account, byte[] hold) {}

  static final SplittableRandom random = new SplittableRandom(1);
  static final ArrayDeque<Open> open = new ArrayDeque<>();
  static final ByteWriter fields = new ByteWriter(64);
  static int hotPercent, hold, capture;

  /** Writes the next event's fields, and returns its type. */
  static int next() {
    boolean settles = open.size() > 1_000_000;
    int account = random.nextInt(100) < hotPercent ? 0 : (int) Math.exp(random.nextDouble() * Math.log(5e6));
    Open keys = settles ? open.poll() : new Open(Keys.pack("acct_" + Long.toString(account * 0x9E3779B97F4A7C15L | 1L << 62, 36).replace('-', 'x')), Keys.pack(new UUID(random.nextLong(), random.nextLong()).toString()));
    if (!settles) open.add(keys);
    fields.clear();
    fields.writeRaw(keys.account, 0, keys.account.length);
    fields.writeRaw(keys.hold, 0, keys.hold.length);
    fields.writeSigned(1200);
    return settles ? capture : hold;
  }

  public static void main(String[] args) throws Exception {
    int shards = Integer.parseInt(args[1]);
    hotPercent = Integer.parseInt(args[2]);
    String four = Files.readString(Path.of("examples/tallyfin.rules")).replace("event capture(", "event capture(account: key, ").replace("event release(", "event release(account: key, ");
    String events = "event hold(account: key, hold: key, amount: int) event capture(account: key, hold: key, amount: int) ";
    Program program = Program.of(RuleSet.compile(switch (args[3]) { case "four" -> four; case "five" -> four + TOTAL; default -> events + TOTAL; }));
    hold = program.typesNamed("hold").getFirst().index();
    capture = program.typesNamed("capture").getFirst().index();
    List<Long> steps = new ArrayList<>();
    for (int i = 0; i < 1_040_000; i++) {
      EventType type = program.type(next());
      if (i < 1_000_000) continue;
      int[] offsets = new int[3];
      type.locateFields(fields.array(), 0, false, offsets);
      long[] hashes = {program.hashKey(fields.array(), 0, offsets[1]), program.hashKey(fields.array(), offsets[1], offsets[2] - offsets[1]), 0};
      for (Route route : type.routes()) steps.add(route.firstPosition(hashes, random.nextLong()));
    }
    open.clear();
    steps.sort(Long::compareUnsigned);
    TreeSet<Long> cuts = new TreeSet<>(Long::compareUnsigned);
    for (int i = 1; i < shards; i++) {
      long cut = steps.get(steps.size() * i / shards);
      // A quantile inside an account becomes a cut on each side of it.
      if (args[0].equals("between")) cuts.addAll(List.of(cut >>> 32 << 32, (cut >>> 32) + 1 << 32));
      else cuts.addAll(List.of(cut, cut + 1));
    }
    List<PositionRange> ranges = new ArrayList<>();
    long first = 0;
    for (long cut : cuts) { ranges.add(new PositionRange(first, cut - 1)); first = cut; }
    ranges.add(new PositionRange(first, -1L));
    SourceNames names = new SourceNames();
    for (int s = 0; s < 1000; s++) names.put(s, "service-" + s, s);
    Router router = new Router(program, ranges, names);
    InputSources sources = new InputSources(new Sources());
    List<Inbox> inboxes = ranges.stream().map(r -> new Inbox(program, sources, null)).toList();
    List<TraceSink> sinks = ranges.stream().map(r -> TraceSink.of(Engine.create(program, r, sources.sources(), v -> {}))).toList();
    long[] costNs = new long[ranges.size()];
    var threads = ManagementFactory.getThreadMXBean();
    int turns = 60, perTurn = 200_000, lanes = 8;
    for (int turn = 0; turn < turns; turn++) {
      if (turn == turns / 2) Arrays.fill(costNs, 0);
      long fromNs = START + turn * 100_000_000L;
      for (int lane = 0; lane < lanes; lane++) {
        for (int i = lane; i < perTurn; i += lanes) {
          router.route(next(), 0, fromNs + 1 + i * 500L, 0, random.nextInt(1000), (long) turn * perTurn + i, fields.array(), 0, fields.size(), -1);
        }
        for (int i = 0; i < ranges.size(); i++) {
          byte[] batch = router.take(i);
          if (batch != null) inboxes.get(i).add(0, turn, batch);
        }
        router.clear();
      }
      for (int i = 0; i < ranges.size(); i++) {
        long startNs = threads.getCurrentThreadCpuTime();
        while (inboxes.get(i).advance(sinks.get(i), rule -> fromNs - 200_000_000L)) {}
        inboxes.get(i).release(sinks.get(i)::cutNs, Long.MAX_VALUE);
        costNs[i] += threads.getCurrentThreadCpuTime() - startNs;
      }
    }
    double count = turns / 2.0 * perTurn, busiest = Arrays.stream(costNs).max().getAsLong() / count;
    System.out.printf("%s: all shards %.0f ns an event, the busiest %.0f, so at most %.1fM events/s%n", String.join(" ", args), Arrays.stream(costNs).sum() / count, busiest, 1e3 / busiest);
  }
}
