package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.*;
import java.lang.reflect.Proxy;
import java.nio.file.*;
import java.util.*;
import java.util.zip.CRC32;

/**
 * Times one lane's work on an event, by stage. The lane has 250,000 events a second from 5,000
 * sources, of which 12 carry half. Each frame has -Dms of its source's events: 2500 in a backlog,
 * and 500 in calm. Between stages it reads 8 MB, as other actors would. It prints a checksum of the
 * batches. Run it in the checkout, with the node's jars and JVM options.
 */
public final class BacklogStages {
  static final int RANGES = Integer.getInteger("ranges", 6);
  static final int MS = Integer.getInteger("ms", 2500);
  static final int ENTRY_BYTES = Integer.getInteger("kib", 1792) << 10;
  static final int SOURCES = 5_000;
  static final long[] OTHER_WORK = new long[1 << 20];
  static long sink;

  record Block(LaneSource source, long sequence, int count, int offset, int length) {}

  record Entry(byte[] bytes, List<Block> blocks) {}

  static String rules() throws Exception {
    return Files.readString(Path.of("examples/tallyfin.rules"))
            .replaceAll("event (capture|release)\\(", "event $1(account: key, ")
        + """
        rule total per account {
          var total: int = 0
          state start { on hold if total + amount > 1000000000000 set total = total + amount fail "g"
                        on hold set total = total + amount
                        on capture set total = total - amount } }
        """;
  }

  static String account(long number) {
    String letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
    SplittableRandom random = new SplittableRandom(number);
    StringBuilder key = new StringBuilder("acct_");
    for (int i = 0; i < 14; i++) key.append(letters.charAt(random.nextInt(letters.length())));
    return key.toString();
  }

  static List<Entry> generate(Program program, int entries) {
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    List<List<EventSchema>> schemas =
        List.of(
            List.of(program.latestType("hold").schema()),
            List.of(program.latestType("capture").schema(), program.latestType("release").schema()));
    LaneSource[] sources = new LaneSource[SOURCES];
    long[] sequences = random.longs(SOURCES, 0, 20_000).toArray();
    for (int i = 0; i < SOURCES; i++) {
      sources[i] = new LaneSource(i, "service-" + i, random.nextLong(), schemas.get(i % 2));
      sequences[i] += i < 12 ? 3_000_000 : 0;
    }
    List<Entry> all = new ArrayList<>();
    BlockWriter writer = new BlockWriter();
    long nowNs = 1_800_000_000_000_000_000L;
    for (long busy = 0, quiet = 0; all.size() < entries; nowNs += 100_000_000) {
      byte[] bytes = new byte[4 << 20];
      List<Block> blocks = new ArrayList<>();
      int at = 0;
      while (at < ENTRY_BYTES) {
        boolean isBusy = busy < quiet;
        int source = isBusy ? random.nextInt(12) : random.nextInt(12, SOURCES);
        int count = isBusy ? 3_000 : random.nextInt(1, MS * 62 / 1000);
        busy += isBusy ? count : 0;
        quiet += isBusy ? 0 : count;
        long spanNs = isBusy ? 300_000_000 : MS * 1_000_000L;
        long fromNs = nowNs + random.nextLong(MS * 1_000_000L - spanNs + 100_000_000);
        int start = at;
        writer.reset();
        long boundNs = random.nextLong(8, 16) << (MS > 500 ? 23 : random.nextInt(15, 19));
        writer.bound(boundNs, boundNs);
        for (long timeNs : random.longs(count, fromNs, fromNs + spanNs).sorted().toArray()) {
          int schema = source % 2 == 1 && random.nextInt(100) >= 85 ? 1 : 0;
          if (source % 2 == 1) {
            long ageNs = (long) (50e6 * Math.pow(400, random.nextDouble()));
            writer.cause(0, timeNs - ageNs, random.nextLong());
          }
          at = writer.event(bytes, at, schema, timeNs);
          long account = random.nextInt(100) < 30 ? 0 : (long) Math.pow(5e6, random.nextDouble());
          at = Keys.pack(account(account), bytes, at);
          at = Keys.pack(new UUID(random.nextLong(), random.nextLong()).toString(), bytes, at);
          if (schema == 0) at = Varints.writeSigned(random.nextInt(100, 65_000), bytes, at);
        }
        blocks.add(new Block(sources[source], sequences[source], count, start, at - start));
        sequences[source] += count;
      }
      all.add(new Entry(Arrays.copyOf(bytes, at + 64), blocks));
    }
    return all;
  }

  static void otherWork() {
    for (int i = 0; i < OTHER_WORK.length; i += 8) sink += OTHER_WORK[i];
  }

  public static void main(String[] args) throws Exception {
    Program program =
        Program.of(List.of(AppliedRules.always(RuleSet.compile(rules())).placingByOwnKey(true)), 0);
    List<Entry> entries = generate(program, (40 << 20) / ENTRY_BYTES);
    SplittableRandom random = new SplittableRandom(1);
    Context context = (Context) Proxy.newProxyInstance(Context.class.getClassLoader(),
        new Class<?>[] {Context.class}, (_, method, _) -> method.getName().equals("random") ? random : 0L);
    EntryRouter router = new EntryRouter(program, new EntryRouter.Shared(new RouteSampler(context, 0)));
    List<PositionRange> ranges = new ArrayList<>();
    List<List<BitSet>> told = new ArrayList<>();
    for (int i = 0; i < RANGES; i++) {
      ranges.add(PositionRange.part(i, RANGES));
      told.add(List.of(new BitSet()));
    }
    router.setRanges(ranges);
    router.setCounting(0);
    IdentityHashMap<List<EventSchema>, FieldType[][]> layouts = new IdentityHashMap<>();
    EventCursor cursor = new EventCursor();
    String[] names = {"check", "route", "take"};
    int rounds = Integer.getInteger("rounds", 24);
    double[][] ns = new double[names.length][rounds];
    long events = 0, bytes = 0, logged = 0;
    CRC32 sum = new CRC32();
    for (int round = 0; round < rounds; round++) {
      events = bytes = logged = 0;
      for (Entry entry : entries) {
        logged += entry.bytes.length;
        otherWork();
        long start = System.nanoTime();
        for (Block block : entry.blocks) {
          cursor.reset(layouts.computeIfAbsent(block.source.schemas(), EventCursor::layouts),
              entry.bytes, block.offset, block.length);
          events += check(cursor);
        }
        ns[0][round] += System.nanoTime() - start;
        otherWork();
        start = System.nanoTime();
        router.startPiece(0, 16 << 20);
        for (Block block : entry.blocks) {
          router.events(block.source, block.sequence, block.count, entry.bytes, block.offset, block.length);
        }
        ns[1][round] += System.nanoTime() - start;
        start = System.nanoTime();
        byte[][] batches = new byte[RANGES][];
        for (int i = 0; i < RANGES; i++) batches[i] = router.take(ranges.get(i), told.get(i));
        router.clear();
        ns[2][round] += System.nanoTime() - start;
        for (byte[] batch : batches) {
          bytes += batch.length;
          if (round < 2) sum.update(batch);
        }
      }
      for (double[] stage : ns) stage[round] /= events;
    }
    for (int i = 0; i < names.length; i++) {
      double[] warm = Arrays.stream(ns[i], rounds / 2, rounds).sorted().toArray();
      System.out.printf("%s %.1f (%.1f)  ", names[i], warm[warm.length / 2], warm[0]);
    }
    System.out.printf("ns an event, median (least); %.1f bytes logged, %.1f routed; %x%n",
        (double) logged / events, (double) bytes / events, sum.getValue());
  }

  static int check(EventCursor cursor) {
    int count = 0;
    for (; cursor.nextChecked(); count++) sink += cursor.timeNs();
    return count;
  }
}
