import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.InputSources;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;

/**
 * Ways to put a shard's input in order, on one thread, with the standard workload's shape: 100 busy
 * sources and 40,000 small ones, each sending every 250 ms, and 30% of events on one account.
 *
 * <p>java -cp CLASSES Ordering.java (inbox|heap|sort|sources|engine) SHARDS [SECONDS [TURN_MS]]
 */
public class Ordering {
  static final long MS = 1_000_000, START = 1_800_000_000_000_000_000L;
  static final int SOURCES = 40_000, RATE = 2_000_000, LANES = 3, TICK_MS = 25, TICKS_PER_FRAME = 10;

  record Event(long timeNs, int source, long sequence, int type, byte[] fields) {}

  static final Comparator<Event> ORDER =
      Comparator.comparingLong(Event::timeNs).thenComparingInt(Event::source).thenComparingLong(Event::sequence);

  /** The losers hold an object for each event, as the textbook versions do. */
  interface Orderer {
    void add(Event event);
    void drain(long untilNs, EventBlock block);
  }

  static long sum;

  static void emit(Event e, EventBlock block) {
    block.add(e.type, e.timeNs, e.source, e.sequence, e.fields, 0);
    if (block.isFull()) {
      consume(block);
      block.clear();
    }
  }

  static void consume(EventBlock block) {
    for (int i = 0; i < block.size(); i++) sum += block.bytes(i)[block.offset(i)];
  }

  static class Heap implements Orderer {
    final PriorityQueue<Event> heap = new PriorityQueue<>(ORDER);
    public void add(Event e) { heap.add(e); }
    public void drain(long untilNs, EventBlock block) {
      while (!heap.isEmpty() && heap.peek().timeNs <= untilNs) emit(heap.poll(), block);
    }
  }

  static class Sort implements Orderer {
    List<Event> held = new ArrayList<>();
    public void add(Event e) { held.add(e); }
    public void drain(long untilNs, EventBlock block) {
      List<Event> due = new ArrayList<>(), rest = new ArrayList<>();
      for (Event e : held) (e.timeNs <= untilNs ? due : rest).add(e);
      held = rest;
      due.sort(ORDER);
      for (Event e : due) emit(e, block);
    }
  }

  /** A queue for each source, and a heap of their heads. */
  static class BySource implements Orderer {
    @SuppressWarnings("unchecked")
    final ArrayDeque<Event>[] queues = new ArrayDeque[SOURCES];
    final PriorityQueue<Event> heads = new PriorityQueue<>(ORDER);
    public void add(Event e) {
      if (queues[e.source] == null) queues[e.source] = new ArrayDeque<>(2);
      if (queues[e.source].isEmpty()) heads.add(e);
      queues[e.source].add(e);
    }
    public void drain(long untilNs, EventBlock block) {
      while (!heads.isEmpty() && heads.peek().timeNs <= untilNs) {
        ArrayDeque<Event> queue = queues[heads.poll().source];
        emit(queue.poll(), block);
        if (!queue.isEmpty()) heads.add(queue.peek());
      }
    }
  }

  static class NullSink implements TraceSink {
    long cutNs = Long.MIN_VALUE;
    public long cutNs(int rule) { return cutNs; }
    public void apply(EventBlock block, BitSet rules) { consume(block); }
    public void apply(GapNotice notice, BitSet rules) {}
    public void advance(BitSet rules, long timeNs) { cutNs = timeNs; }
  }

  record Open(byte[] account, byte[] hold) {}

  public static void main(String[] args) throws Exception {
    String way = args[0];
    int shards = Integer.parseInt(args[1]);
    int seconds = args.length > 2 ? Integer.parseInt(args[2]) : 6;
    int turnTicks = args.length > 3 ? Integer.parseInt(args[3]) / TICK_MS : 1;
    Program program = Program.of(RuleSet.compile(Files.readString(Path.of("examples/tallyfin.rules"))
        .replace("event capture(", "event capture(account: key, ").replace("event release(", "event release(account: key, ")));
    int hold = program.typesNamed("hold").getFirst().index(), capture = program.typesNamed("capture").getFirst().index();
    List<PositionRange> ranges = new ArrayList<>();
    for (int i = 0; i < shards; i++) ranges.add(PositionRange.part(i, shards));
    SourceNames names = new SourceNames();
    for (int s = 0; s < SOURCES; s++) names.put(s, "service-" + s, s);
    Router router = new Router(program, ranges, names);
    Sources sources = new Sources();
    InputSources shared = new InputSources(sources);
    Inbox[] inboxes = new Inbox[shards];
    TraceSink[] sinks = new TraceSink[shards];
    Orderer[] losers = new Orderer[shards];
    for (int i = 0; i < shards; i++) {
      inboxes[i] = new Inbox(program, shared, null);
      sinks[i] = way.equals("engine") ? TraceSink.of(Engine.create(program, ranges.get(i), sources, v -> {})) : new NullSink();
      losers[i] = switch (way) { case "heap" -> new Heap(); case "sort" -> new Sort(); case "sources" -> new BySource(); default -> null; };
    }
    SplittableRandom random = new SplittableRandom(1);
    ArrayDeque<Open> open = new ArrayDeque<>();
    long[] sequences = new long[SOURCES];
    EventBlock block = new EventBlock(256);
    long routeNs = 0, orderNs = 0, events = 0, delivered = 0, bytes = 0;
    int ticks = seconds * 1000 / TICK_MS;
    for (int tick = 0; tick < ticks; tick++) {
      if (tick == ticks / 2) routeNs = orderNs = events = delivered = bytes = 0;
      long nowNs = START + tick * TICK_MS * MS;
      for (int lane = 0; lane < LANES; lane++) {
        List<Event> entry = new ArrayList<>();
        for (int s = tick % TICKS_PER_FRAME; s < SOURCES; s += TICKS_PER_FRAME) {
          if (s % LANES != lane) continue;
          long[] times = random.longs(s < 100 ? RATE / 800 : random.nextInt(13) + (s & 1), nowNs - 250 * MS + 1, nowNs + 1).sorted().toArray();
          for (long timeNs : times) {
            boolean settles = open.size() > 1_000_000;
            int account = random.nextInt(10) < 3 ? 0 : (int) Math.exp(random.nextDouble() * Math.log(5e6));
            Open keys = settles ? open.poll() : new Open(Keys.pack("acct_" + Long.toString(account * 0x9E3779B97F4A7C15L | 1L << 62, 36).replace('-', 'x')), Keys.pack(new UUID(random.nextLong(), random.nextLong()).toString()));
            if (!settles) open.add(keys);
            ByteWriter fields = new ByteWriter(48);
            fields.writeRaw(keys.account, 0, keys.account.length);
            fields.writeRaw(keys.hold, 0, keys.hold.length);
            fields.writeSigned(1200);
            entry.add(new Event(timeNs, s, sequences[s]++, settles ? capture : hold, fields.toArray()));
          }
        }
        events += entry.size();
        long t0 = System.nanoTime();
        if (losers[0] != null) {
          // Two shards for each event, as the router would pick, without charging for routing.
          for (Event e : entry) {
            int first = (e.fields[8] & 255 | (e.fields[7] & 255) << 8) % shards, second = (e.fields[e.fields.length - 4] & 255 | (e.fields[e.fields.length - 5] & 255) << 8) % shards;
            losers[first].add(new Event(e.timeNs, e.source, e.sequence, e.type, e.fields.clone()));
            if (second != first) losers[second].add(new Event(e.timeNs, e.source, e.sequence, e.type, e.fields.clone()));
            delivered += second != first ? 2 : 1;
          }
          orderNs += System.nanoTime() - t0;
          continue;
        }
        for (Event e : entry) router.route(e.type, 0, e.timeNs, 0, e.source, e.sequence, e.fields, 0, e.fields.length, -1);
        byte[][] batches = new byte[shards][];
        for (int i = 0; i < shards; i++) batches[i] = router.take(i);
        router.clear();
        long t1 = System.nanoTime();
        for (int i = 0; i < shards; i++) {
          if (batches[i] == null) continue;
          delivered += inboxes[i].add(0, tick, batches[i]);
          bytes += batches[i].length;
        }
        routeNs += t1 - t0;
        orderNs += System.nanoTime() - t1;
      }
      if (tick % turnTicks != 0) continue;
      long frontierNs = nowNs - 300 * MS, t0 = System.nanoTime();
      for (int i = 0; i < shards; i++) {
        if (losers[i] != null) {
          losers[i].drain(frontierNs, block);
        } else {
          while (inboxes[i].advance(sinks[i], rule -> frontierNs)) {}
          inboxes[i].release(sinks[i]::cutNs, Long.MAX_VALUE);
        }
      }
      orderNs += System.nanoTime() - t0;
    }
    System.out.printf("%s, %d shards: route %d ns an event; %s %d ns a delivery, %d an event; %.2f deliveries of %d bytes an event%n",
        way, shards, routeNs / events, way.equals("engine") ? "order and step" : "order", orderNs / delivered, orderNs / events, (double) delivered / events, bytes / delivered);
  }
}
