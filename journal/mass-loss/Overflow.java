import io.slicewatch.engine.*;
import io.slicewatch.engine.gaps.*;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;

/**
 * One engine on the example rules and a running total. From 40 s to 130 s the sources of half of
 * the events overflow in cycles of 30 s: 1.5 s of drops with keys, 21.5 s without, and 7 s of
 * events. Prints the engine's time for each event that was offered, and what doubt holds.
 *
 * <p>java -cp CLASSES journal/mass-loss/Overflow.java HOLDS_PER_SECOND SECONDS both|settlers|holders|none [MORE_RULES]
 */
public class Overflow {
  static final long S = 1_000_000_000L, T0 = 1_800_000_000L * S;
  static long reports, violations;

  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[0]), seconds = Integer.parseInt(args[1]);
    String text = Files.readString(Path.of("examples/tallyfin.rules")).replace("capture(hold:", "capture(account: key, hold:")
        .replace("release(hold:", "release(account: key, hold:") + (args.length > 3 ? args[3] : "") + """
        rule total per account {
          var sum: int = 0
          state start { on hold if sum + amount < 0 set sum = 0 fail "negative"  on hold set sum = sum + amount
                        on capture set sum = sum + amount }
        }""";
    Program program = Program.of(RuleSet.compile(text));
    boolean[] overflows = {args[2].matches("both|holders"), args[2].matches("both|settlers")};
    int hold = program.typesNamed("hold").getFirst().index(), capture = program.typesNamed("capture").getFirst().index();
    Sources sources = new Sources();
    Engine engine = Engine.create(program, PositionRange.ALL, sources, v -> { if (v.isViolation()) violations++; else reports++; });
    BitSet all = new BitSet();
    all.set(0, program.rules().size());
    int[] source = {sources.intern("auth", 0), sources.intern("pay", 0)};
    List<List<String>> types = List.of(List.of("hold"), List.of("capture", "release"));
    byte[][] accounts = new byte[200_000][];
    Arrays.setAll(accounts, i -> Keys.pack("acct_" + i));
    byte[] uuid = Keys.pack(UUID.randomUUID().toString());
    SplittableRandom random = new SplittableRandom(1);
    long[] delays = random.longs(64, rate / 20 / 64, 20L * rate / 64).map(d -> d * 64).toArray();
    EventBlock block = new EventBlock(4096);
    var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
    long spentNs = 0, totalNs = 0, step = S / rate;
    for (long i = 0; i < (long) rate * seconds; i++) {
      for (int role = 0; role < 2; role++) {
        long ns = i * step + role, n = role == 0 ? i : i - delays[(int) (i % 64)];
        long phase = overflows[role] && ns >= 40 * S && ns < 130 * S ? Math.floorMod(ns - 40 * S - role * 2 * S, 30 * S) : 29 * S;
        boolean blindStarts = phase >= 3 * S / 2 && phase < 3 * S / 2 + step;
        if (block.isFull() || blindStarts || (i % (rate / 2) == 0 && role == 0)) {
          long startNs = cpu.getCurrentThreadCpuTime();
          engine.apply(block, all);
          block.clear();
          if (blindStarts) {
            Gap gap = new Gap(ns | 1L << 60, "busy" + role, types.get(role), T0 + ns, Gap.Reason.OVERFLOW);
            engine.apply(new GapNotice.Stretch(T0 + ns, gap, T0 + ns + 43 * S / 2), all);
          }
          engine.advance(all, T0 + ns - 1);
          spentNs += cpu.getCurrentThreadCpuTime() - startNs;
        }
        boolean busy = random.nextBoolean(), lost = busy && phase < 3 * S / 2;
        if (n < 0 || (busy && !lost && phase < 23 * S)) continue;
        SplittableRandom of = new SplittableRandom(n);
        ByteBuffer fields = ByteBuffer.allocate(48);
        fields.put(accounts[of.nextInt(10) < 3 ? 0 : of.nextInt(accounts.length)]);
        fields.put(uuid, 0, uuid.length - 16).putLong(of.nextLong()).putLong(of.nextLong()).put((byte) 100);
        int index = block.add(role == 0 ? hold : capture, T0 + ns, source[role], i, fields.array(), 0);
        if (lost) block.markLost(index);
      }
      if ((i + 1) % (10L * rate) == 0) {
        System.out.printf("%d:%d/%dMB ", (i + 1) / rate, spentNs / (20L * rate), engine.gaps().bytes() >> 20);
        totalNs += i > 40L * rate ? spentNs : 0;
        spentNs = 0;
      }
    }
    System.out.printf("%n%s: %d ns an event from 40 s, %d inconclusive, %d violations%n", args[2], totalNs / (2L * rate * (seconds - 40)), reports, violations);
  }
}
