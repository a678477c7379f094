package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.lane.LaneSource;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.order.ShardStages;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.*;
import java.lang.reflect.Proxy;
import java.util.*;

/**
 * Times one lane's work on an event, by stage, and then a shard's decoding and moves. The lane has
 * 500,000 events a second from 10,000 sources, of which 25 carry half. Between stages it reads 8 MB,
 * as other actors would. Options: -Dranges=16 -Drounds=40 -Dkeys=uuid|long -Dfields=0 -Dwithin=0 -Dcopies=1 -DownKey=false.
 */
public final class LaneStages {
  static final int RANGES = Integer.getInteger("ranges", 16);
  static final int FIELDS = Integer.getInteger("fields", 0);
  static final int WITHIN = Integer.getInteger("within", 0);
  static final boolean LONG = System.getProperty("keys", "uuid").equals("long");
  static final int COPIES = Integer.getInteger("copies", 1);
  static final int SOURCES = 10_000;
  static final long[] OTHER_WORK = new long[1 << 20];
  static long sink;

  record Block(LaneSource source, long sequence, int count, int offset, int length) {}

  record Delivery(byte[] bytes, List<Block> blocks) {}

  static String rules() {
    String more = "";
    for (int i = 0; i < FIELDS; i++) more += ", f" + i + (i % 3 == 0 ? ": text" : ": int");
    String text = """
        event hold(account: key, hold: key, amount: int MORE)
        event capture(account: key, hold: key, amount: int MORE)
        event release(account: key, hold: key MORE)
        event close(account: key)
        event reopen(account: key)
        rule settled per hold {
          state start    { on hold -> open }
          state open     { on capture -> captured  on release -> released  after 30s fail "a" -> done }
          state captured { on release fail "b" -> done  after 3m -> done }
          state released { on capture fail "c" -> done  after 3m -> done } }
        rule closed per account {
          state start  { on close -> closed }
          state closed { on hold fail "d"  on reopen -> done } }
        rule ends per account, hold {
          state start   { on hold -> open }
          state open    { on capture or release -> done  on close -> closing  after 7d -> done }
          state closing { on release -> done  on capture fail "e" -> done  after 10s fail "f" -> done } }
        rule total per account {
          var total: int = 0
          state start { on hold set total = total + amount
                        on capture if amount > total fail "g"
                        on capture set total = total - amount } }
        """.replace(" MORE", more);
    for (int i = 0; i <= WITHIN; i++) text += """
        rule within_%1$d per hold {
          var held: int = 0
          state start { on hold set held = amount -> open }
          state open  { on capture if amount > held%2$s fail "h" -> done
                        on capture or release -> done  after %3$ds -> done } }
        """.formatted(i, i == 0 ? "" : " + " + i, 30 + i);
    StringBuilder all = new StringBuilder();
    for (int copy = 0; copy < COPIES; copy++) {
      all.append(text.replaceAll("(?<=(event|on|or) (hold|capture|release|close|reopen))\\b", "" + copy)
          .replaceAll("(rule \\w+)", "$1_" + copy));
    }
    return all.toString();
  }

  static String key(String prefix, String alphabet, int letters, long number) {
    SplittableRandom random = new SplittableRandom(number);
    StringBuilder key = new StringBuilder(prefix);
    for (int i = 0; i < letters; i++) key.append(alphabet.charAt(random.nextInt(alphabet.length())));
    return key.toString();
  }

  static List<Delivery> generate(Program program, int deliveries) {
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    List<List<EventSchema>> schemas = new ArrayList<>();
    for (int copy = 0; copy < COPIES; copy++) {
      schemas.add(List.of(program.latestType("hold" + copy).schema()));
      schemas.add(List.of(program.latestType("capture" + copy).schema(), program.latestType("release" + copy).schema()));
    }
    LaneSource[] sources = new LaneSource[SOURCES];
    long[] sequences = random.longs(SOURCES, 0, 20_000).toArray();
    for (int i = 0; i < SOURCES; i++) {
      sources[i] = new LaneSource(i, "service-" + i, random.nextLong(), schemas.get(i % schemas.size()));
      sequences[i] += i < 25 ? 3_000_000 : 0;
    }
    List<Delivery> all = new ArrayList<>();
    BlockWriter writer = new BlockWriter();
    long nowNs = 1_800_000_000_000_000_000L;
    for (long busy = 0, quiet = 0; all.size() < deliveries; ) {
      byte[] bytes = new byte[4 << 20];
      List<Block> blocks = new ArrayList<>();
      int at = 0;
      while (at < 512 << 10) {
        boolean isBusy = busy < quiet;
        int source = isBusy ? random.nextInt(25) : random.nextInt(25, SOURCES);
        int count = isBusy ? 2_500 : random.nextInt(1, 20);
        busy += isBusy ? count : 0;
        quiet += isBusy ? 0 : count;
        nowNs += 2_000L * count;
        long spanNs = isBusy ? 250_000_000 : 400_000_000;
        int start = at;
        writer.reset();
        long boundNs = random.nextLong(8, 16) << random.nextInt(15, 19);
        writer.bound(boundNs, boundNs);
        for (long timeNs : random.longs(count, nowNs - spanNs, nowNs).sorted().toArray()) {
          int schema = source % 2 == 1 && random.nextInt(100) >= 85 ? 1 : 0;
          if (source % 2 == 1) {
            writer.cause(0, timeNs - random.nextLong(50_000_000, 20_000_000_000L), random.nextLong());
          }
          at = writer.event(bytes, at, schema, timeNs);
          long account = random.nextInt(100) < 30 ? 0 : (long) Math.pow(5e6, random.nextDouble());
          String letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
          at = Keys.pack(key("acct_", letters, 14, account), bytes, at);
          at = Keys.pack(LONG ? key("заказ/", "абвгдежзиклмн日本語", 50, random.nextLong())
              : new UUID(random.nextLong(), random.nextLong()).toString(), bytes, at);
          if (schema == 0) at = Varints.writeSigned(random.nextInt(100, 50_000), bytes, at);
          for (int i = 0; i < FIELDS; i++) {
            at = i % 3 == 0 ? Values.writeText(key("", letters, random.nextInt(20), at), bytes, at, bytes.length)
                : Varints.writeSigned(random.nextLong(1L << random.nextInt(1, 40)), bytes, at);
          }
        }
        blocks.add(new Block(sources[source], sequences[source], count, start, at - start));
        sequences[source] += count;
      }
      all.add(new Delivery(Arrays.copyOf(bytes, at + 64), blocks));
    }
    return all;
  }

  static void otherWork() {
    for (int i = 0; i < OTHER_WORK.length; i += 8) sink += OTHER_WORK[i];
  }

  public static void main(String[] args) {
    Program program = Program.of(List.of(AppliedRules.always(RuleSet.compile(rules()))
        .placingByOwnKey(Boolean.getBoolean("ownKey"))), 0);
    List<Delivery> deliveries = generate(program, 40);
    SplittableRandom random = new SplittableRandom(1);
    Context context = (Context) Proxy.newProxyInstance(Context.class.getClassLoader(),
        new Class<?>[] {Context.class}, (_, method, _) -> method.getName().equals("random") ? random : 0L);
    EntryRouter router = new EntryRouter(program, new EntryRouter.Shared(new RouteSampler(context, 0)));
    List<PositionRange> ranges = new ArrayList<>();
    List<List<BitSet>> told = new ArrayList<>();
    for (int i = 0; i < RANGES; i++) {
      ranges.add(PositionRange.part(i, RANGES));
      told.add(List.of(new BitSet(), new BitSet()));
    }
    router.setRanges(ranges);
    router.setCounting(true);
    long heap = heap(), began = System.nanoTime();
    ShardStages shards = new ShardStages(program, ranges);
    double familiesMs = (System.nanoTime() - began) / 1e6, familiesMb = (heap() - heap) / 1e6;
    IdentityHashMap<List<EventSchema>, FieldType[][]> layouts = new IdentityHashMap<>();
    EventCursor cursor = new EventCursor();
    String[] names = {"check", "route", "take", "match", "moves"};
    int rounds = Integer.getInteger("rounds", 40);
    double[][] ns = new double[names.length][rounds];
    long events = 0, bytes = 0;
    for (int round = 0; round < rounds; round++) {
      events = bytes = 0;
      for (Delivery delivery : deliveries) {
        otherWork();
        long start = System.nanoTime();
        for (Block block : delivery.blocks) {
          cursor.reset(layouts.computeIfAbsent(block.source.schemas(), EventCursor::layouts),
              delivery.bytes, block.offset, block.length);
          events += check(cursor);
        }
        ns[0][round] += System.nanoTime() - start;
        otherWork();
        start = System.nanoTime();
        for (Block block : delivery.blocks) {
          router.events(block.source, block.sequence, block.count, delivery.bytes, block.offset, block.length);
        }
        ns[1][round] += System.nanoTime() - start;
        start = System.nanoTime();
        byte[][] batches = new byte[RANGES][];
        for (int i = 0; i < RANGES; i++) {
          batches[i] = router.take(ranges.get(i), told.get(i));
          bytes += batches[i].length;
        }
        router.clear();
        ns[2][round] += System.nanoTime() - start;
        otherWork();
        for (int i = 0; i < RANGES; i++) {
          start = System.nanoTime();
          shards.match(i, batches[i]);
          ns[3][round] += System.nanoTime() - start;
          shards.part();
          start = System.nanoTime();
          shards.step();
          ns[4][round] += System.nanoTime() - start;
        }
      }
      for (double[] stage : ns) stage[round] /= events;
    }
    for (int i = 0; i < names.length; i++) {
      double[] warm = Arrays.stream(ns[i], rounds / 2, rounds).sorted().toArray();
      System.out.printf("%s %.1f (%.1f)  ", names[i], warm[warm.length / 2], warm[0]);
    }
    System.out.printf("ns an event, median (least); %.1f bytes%n", (double) bytes / events);
    if (COPIES > 1) {
      heap = heap();
      shards.forgetMoves(program);
      System.out.printf("families: %.0f ms, %.1f MB; moves %.1f MB%n", familiesMs, familiesMb, (heap - heap()) / 1e6);
      java.lang.ref.Reference.reachabilityFence(List.of(shards, router, deliveries, told));
    }
  }

  static long heap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  static int check(EventCursor cursor) {
    int count = 0;
    for (; cursor.nextChecked(); count++) sink += cursor.timeNs();
    return count;
  }
}
