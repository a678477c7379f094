import io.slicewatch.engine.*;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.*;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.*;
import java.nio.file.*;
import java.util.*;

/**
 * Times the router and the inbox alone, on the standard workload's shape, in ns of CPU an event.
 * From the checkout's root: java -cp 'cli/target/slicewatch/slicewatch/lib/*'
 * journal/ordering/Stages.java RATE LANES RANGES TICK_MS
 */
public class Stages {
  static long sink;

  static long cpu() {
    return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[0]), lanes = Integer.parseInt(args[1]);
    int shards = Integer.parseInt(args[2]);
    long tickNs = Long.parseLong(args[3]) * 1_000_000, frameNs = 250_000_000;
    String text = Files.readString(Path.of("examples/tallyfin.rules"))
        .replace("event capture(", "event capture(account: key, ")
        .replace("event release(", "event release(account: key, ")
        + "rule total per account { var t: int = 0 state s { on hold or capture set t = t + amount } }";
    Program program = Program.of(RuleSet.compile(text));
    int[] types = {program.typesNamed("hold").getFirst().index(), program.typesNamed("capture").getFirst().index()};
    List<PositionRange> ranges = new ArrayList<>();
    for (int i = 0; i < shards; i++) ranges.add(PositionRange.part(i, shards));
    SourceNames names = new SourceNames();
    int sources = rate / 50 / lanes;
    for (int i = 0; i < sources; i++) names.put(i, "source-" + i, i);
    Router[] routers = new Router[lanes];
    Arrays.setAll(routers, _ -> new Router(program, ranges, names));
    InputSources shared = new InputSources(new Sources());
    Inbox[] inboxes = new Inbox[2 * shards];
    Arrays.setAll(inboxes, _ -> new Inbox(program, shared, null));
    long[] cuts = new long[inboxes.length];
    BitSet[][] told = new BitSet[lanes][inboxes.length];
    for (BitSet[] each : told) Arrays.setAll(each, _ -> new BitSet());
    SplittableRandom random = new SplittableRandom(1);
    int count = (int) (rate * tickNs / 1e9 / lanes);
    byte[] entry = new byte[count * 48];
    int[] at = new int[count + 1], source = new int[count], type = new int[count];
    long[] time = new long[count], next = new long[sources];
    long route = 0, take = 0, order = 0, events = 0, bytes = 0, copies = 0;
    for (long now = 1_000_000_000; now < 25_000_000_000L; now += tickNs) {
      if (now % 5_000_000_000L == 0) {
        System.out.printf("route %d take %d order %d ns; %.1f bytes in %.2f copies%n",
            route / events, take / events, order / events, (double) bytes / copies, (double) copies / events);
        route = take = order = events = bytes = copies = 0;
      }
      for (int lane = 0; lane < lanes; lane++) {
        for (int i = 0; i < count; ) {
          boolean busy = i < count / 2;
          int from = busy ? random.nextInt(1 + sources / 400) : random.nextInt(sources);
          int run = Math.min(count - i, busy ? 2500 : 6), kind = types[from & 1];
          long start = now - frameNs - random.nextLong(tickNs);
          for (int k = 0; k < run; k++, i++) {
            long account = random.nextDouble() < 0.3 ? 0 : (long) Math.pow(5e6, random.nextDouble());
            int end = Keys.pack("acct_" + Long.toString(account * 0x9E3779B97F4A7C15L | 1L << 62, 36).replace("-", "") + "Z", entry, at[i]);
            end = Keys.pack(new UUID(random.nextLong(), random.nextLong()).toString(), entry, end);
            at[i + 1] = Varints.writeSigned(random.nextInt(100_000), entry, end);
            source[i] = from;
            type[i] = kind;
            time[i] = start + (long) ((k + random.nextDouble()) * frameNs / run);
          }
        }
        long t0 = cpu();
        for (int i = 0; i < count; i++) {
          routers[lane].route(type[i], 0, time[i], 0, source[i], next[source[i]]++, entry, at[i], at[i + 1] - at[i], -1);
        }
        long t1 = cpu();
        byte[][] batches = new byte[shards][];
        for (int r = 0; r < shards; r++) batches[r] = routers[lane].take(r, List.of(told[lane][2 * r], told[lane][2 * r + 1]));
        routers[lane].clear();
        long t2 = cpu();
        for (int i = 0; i < inboxes.length; i++) {
          if (batches[i / 2] != null) {
            copies += inboxes[i].add(lane, now, batches[i / 2].clone());
            bytes += batches[i / 2].length;
          }
        }
        route += t1 - t0;
        take += t2 - t1;
        events += count;
      }
      long t0 = cpu(), frontier = now - frameNs - 2;
      for (int i = 0; i < inboxes.length; i++) {
        int shard = i;
        TraceSink reader = new TraceSink() {
          public long cutNs(int rule) { return cuts[shard]; }
          public void apply(GapNotice notice, BitSet rules) {}
          public void advance(BitSet rules, long timeNs) { cuts[shard] = timeNs; }
          public void apply(EventBlock block, BitSet rules) {
            long sum = 0;
            for (int e = 0; e < block.size(); e++) sum += block.bytes(e)[block.offset(e)] + block.bytes(e)[block.offset(e) + 30];
            sink += sum;
          }
        };
        while (inboxes[i].advance(reader, _ -> frontier)) {}
        inboxes[i].release(_ -> cuts[shard], Long.MAX_VALUE);
      }
      order += cpu() - t0;
    }
  }
}
