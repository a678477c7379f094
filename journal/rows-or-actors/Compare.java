import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One rule, "a hold is settled within 30 s and remembered for 3 minutes", kept in four ways.
 *
 * <p>java --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -Xmx12g -cp ENGINE_CLASS_PATH
 * Compare.java rows|list|heap|actors [how long a hold may stay open, in seconds]
 *
 * <p>All but "rows" are written by hand for this one rule, which flatters them. 10,000 holds a second
 * are played for 330 s, and the last 120 s are measured. One in 1,000 is never settled.
 */
public class Compare {
  static final long SECOND = 1_000_000_000L;
  static final int RATE = 10_000;
  static final AtomicLong ALERTS = new AtomicLong();
  static long openNs = 30 * SECOND;

  interface Checker {
    void event(boolean isHold, String key, long timeNs) throws Exception;

    void advance(long timeNs) throws Exception;

    long instances();

    default long offHeapBytes() {
      return 0;
    }
  }

  public static void main(String[] args) throws Exception {
    openNs = args.length > 1 ? Long.parseLong(args[1]) * SECOND : openNs;
    long[] wheel = new long[21 * RATE];
    String[] keys = new String[RATE];
    boolean[] isHold = new boolean[RATE];
    long heapBefore = heapBytes();
    Checker checker =
        switch (args[0]) {
          case "rows" -> new Rows();
          case "list" -> new Objects(true, false);
          case "heap" -> new Objects(false, false);
          default -> new Objects(true, true);
        };
    SplittableRandom random = new SplittableRandom(1);
    long cpuNs = 0;
    long events = 0;
    for (long tick = 1; tick <= 330 * RATE; ) {
      int count = 0;
      for (; count < RATE / 5; tick++) {
        isHold[count] = true;
        keys[count++] = key(tick);
        int due = (int) ((tick + random.nextInt(RATE / 20, 20 * RATE)) % wheel.length);
        for (; wheel[due] != 0; due = (due + 1) % wheel.length) {}
        wheel[due] = random.nextInt(1000) == 0 ? 0 : tick;
        int now = (int) (tick % wheel.length);
        if (wheel[now] != 0) {
          isHold[count] = false;
          keys[count++] = key(wheel[now]);
          wheel[now] = 0;
        }
      }
      long timeNs = tick * (SECOND / RATE);
      long startNs = processCpuNs();
      for (int i = 0; i < count; i++) {
        checker.event(isHold[i], keys[i], timeNs);
      }
      checker.advance(timeNs);
      if (tick > 210 * RATE) {
        cpuNs += processCpuNs() - startNs;
        events += count;
      }
    }
    long bytes = heapBytes() - heapBefore + checker.offHeapBytes();
    System.out.printf(
        "%s: %d CPU ns an event, %d instances of %d bytes, %d alerts%n",
        args[0], cpuNs / events, checker.instances(), bytes / checker.instances(), ALERTS.get());
  }

  static String key(long number) {
    SplittableRandom bits = new SplittableRandom(number);
    return new UUID(bits.nextLong(), bits.nextLong()).toString();
  }

  static long processCpuNs() {
    return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** The engine. Packing the keys is counted too. */
  static class Rows implements Checker {
    final Sources sources = new Sources();
    final int source = sources.intern("app", 0);
    final EventBlock block = new EventBlock(RATE);
    final byte[] bytes = new byte[40 * RATE];
    final BitSet all = BitSet.valueOf(new long[] {1});
    final Program program =
        Program.of(
            RuleSet.compile(
                """
                event hold(hold: key)
                event capture(hold: key)
                rule settled per hold {
                  state start { on hold -> open }
                  state open { on capture -> captured  after %ds fail "open" -> done }
                  state captured { on capture fail "twice"  after 3m -> done }
                }
                """
                    .formatted(openNs / SECOND)));
    final int hold = program.typesNamed("hold").getFirst().index();
    final Engine engine =
        Engine.create(program, PositionRange.ALL, sources, _ -> ALERTS.incrementAndGet());
    int used;
    long sequence;

    public void event(boolean isHold, String key, long timeNs) {
      block.add(isHold ? hold : 1 - hold, timeNs, source, sequence++, bytes, used);
      used = Keys.pack(key, bytes, used);
    }

    public void advance(long timeNs) {
      engine.apply(block, all);
      engine.advance(all, timeNs);
      block.clear();
      used = 0;
    }

    public long instances() {
      return engine.rows();
    }

    public long offHeapBytes() {
      return engine.bytes();
    }
  }

  /** An instance as an object, with the same evidence as a row. */
  static class Slice {
    String key;
    boolean captured;
    long deadlineNs;
    long openedNs;
    int openedSource;
    int enteredSource;
    Slice previous = this;
    Slice next = this;
    LinkedBlockingQueue<Runnable> mailbox;
  }

  record Timeout(long deadlineNs, Slice slice) {}

  /**
   * Objects in a hash map. Timers are a linked list for each duration, or a heap whose cancelled
   * entries stay until they are due. With actors, each slice also has a mailbox and a virtual thread
   * that takes its steps.
   */
  static class Objects implements Checker {
    final boolean lists;
    final boolean actors;
    final Map<String, Slice> slices;
    final Slice[] queues = {new Slice(), new Slice()};
    final PriorityQueue<Timeout> heap =
        new PriorityQueue<>((a, b) -> Long.compare(a.deadlineNs, b.deadlineNs));
    final java.util.concurrent.Semaphore handled = new java.util.concurrent.Semaphore(0);
    int sent;

    Objects(boolean lists, boolean actors) {
      this.lists = lists;
      this.actors = actors;
      this.slices = actors ? new ConcurrentHashMap<>() : new HashMap<>();
    }

    public void event(boolean isHold, String key, long timeNs) {
      Slice slice = slices.get(key);
      if (slice == null && isHold) {
        Slice made = new Slice();
        made.key = key;
        slices.put(key, made);
        if (actors) {
          made.mailbox = new LinkedBlockingQueue<>();
          Thread.startVirtualThread(() -> serve(made));
        }
        tell(made, () -> made.openedNs = timeNs);
        schedule(made, 0, timeNs + openNs);
      } else if (slice != null && !isHold) {
        tell(slice, () -> slice.captured = true);
        schedule(slice, 1, timeNs + 180 * SECOND);
      }
    }

    public void advance(long timeNs) throws InterruptedException {
      for (Slice queue : queues) {
        while (queue.next != queue && queue.next.deadlineNs <= timeNs) {
          expire(queue.next);
        }
      }
      while (!heap.isEmpty() && heap.peek().deadlineNs <= timeNs) {
        Timeout due = heap.poll();
        if (due.slice.deadlineNs == due.deadlineNs) {
          expire(due.slice);
        }
      }
      handled.acquire(sent);
      sent = 0;
    }

    public long instances() {
      return slices.size();
    }

    void schedule(Slice slice, int queue, long deadlineNs) {
      slice.deadlineNs = deadlineNs;
      if (!lists) {
        heap.add(new Timeout(deadlineNs, slice));
        return;
      }
      unlink(slice);
      slice.previous = queues[queue].previous;
      slice.next = queues[queue];
      slice.previous.next = slice;
      slice.next.previous = slice;
    }

    void expire(Slice slice) {
      unlink(slice);
      slices.remove(slice.key);
      tell(
          slice,
          () -> {
            ALERTS.addAndGet(slice.captured ? 0 : 1);
            slice.key = null;
          });
    }

    void tell(Slice slice, Runnable step) {
      if (actors) {
        sent++;
        slice.mailbox.add(step);
      } else {
        step.run();
      }
    }

    void serve(Slice slice) {
      try {
        while (slice.key != null) {
          slice.mailbox.take().run();
          handled.release();
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    static void unlink(Slice slice) {
      slice.previous.next = slice.next;
      slice.next.previous = slice.previous;
    }
  }
}
