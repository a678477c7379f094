import io.slicewatch.engine.*;
import io.slicewatch.engine.rows.*;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * One engine's processor time for an event, with no sieve, at a million events a second of trace time. Half the events are `a`, and
 * each `b` names the login of an earlier `a`. Run it with the engine's classes on the class path: StepCosts.java KEYS KIND...
 *
 * -Duneven=true draws keys by Zipf's law. -Dbounds=true gives times an error, so that each block is first searched for races, as in a cluster.
 */
public class StepCosts {
  static final String A = "event a(user: key, login: key, n: int) ";
  static final String OWN = A + "event b(login: key, n: int, user: key) ";
  static final String TOTAL = " rule r per user { var t: int = 0 state s { on a or b if t < 0 fail \"x\" on a or b set t = t + n } }";
  static final String WINDOW = OWN + "rule r per user { window w = %s(a or b.n) in any 1s state s { on a or b if w < 0 fail \"x\" } }";
  static final Map<String, String> RULES = Map.of(
      "plain", OWN + TOTAL,
      "look-up", A + "event b(login: key, n: int) with user from last a by login within 1h" + TOTAL,
      "sum", WINDOW.formatted("sum"),
      "max", WINDOW.formatted("max"));

  public static void main(String[] args) {
    for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
      for (String kind : List.of(args).subList(1, args.length)) {
        System.out.printf("%s %d ns   ", kind, run(RULES.get(kind), Integer.parseInt(args[0])));
      }
      System.out.println();
    }
  }

  static long run(String text, int keyCount) {
    SplittableRandom random = new SplittableRandom(1);
    byte[][] keys = new byte[keyCount + 1][];
    Arrays.setAll(keys, _ -> Keys.pack(new UUID(random.nextLong(), random.nextLong()).toString()));
    Program program = Program.of(RuleSet.compile(text));
    Sources sources = new Sources();
    int source = sources.intern("s", 1);
    BitSet rules = BitSet.valueOf(new long[] {1});
    EventBlock block = new EventBlock(1024);
    boolean isUneven = Boolean.getBoolean("uneven"), hasBounds = Boolean.getBoolean("bounds");
    long timeNs = 1_800_000_000_000_000_000L, sequence = 0, spentNs = 0;
    int blocks = Integer.getInteger("blocks", 3000), warm = blocks / 3;
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, verdict -> { throw new AssertionError(verdict.toJson()); })) {
      Lookahead lookahead = new EngineSink(engine).lookahead();
      for (int i = 0; i < blocks; i++) {
        byte[] bytes = new byte[64 * 1024];
        for (int at = 0; !block.isFull(); ) {
          boolean isA = sequence < keyCount || random.nextBoolean();
          int key = sequence < keyCount ? (int) sequence : isUneven ? (int) Math.pow(keyCount, random.nextDouble()) - 1 : random.nextInt(keyCount);
          int event = block.add(isA ? 0 : 1, timeNs += 1000, source, sequence++, bytes, at);
          if (hasBounds) block.setTiming(event, 300 + random.nextInt(100), 300 + random.nextInt(100), Tags.NONE);
          byte[] n = {(byte) (2 * random.nextInt(1, 64))};
          for (byte[] field : isA ? List.of(keys[key + 1], keys[key], n) : List.of(keys[key], n, keys[key + 1])) {
            System.arraycopy(field, 0, bytes, at, field.length);
            at += field.length;
          }
        }
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        if (hasBounds && lookahead.prepare(block, rules, engine.cutNs(0), timeNs, timeNs + 500) != timeNs) throw new AssertionError("stopped short");
        engine.apply(block, rules);
        engine.advance(rules, timeNs);
        if (hasBounds) lookahead.applied();
        spentNs += i < warm ? 0 : ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        block.clear();
      }
      if (Boolean.getBoolean("bytes")) System.out.print("(" + engine.bytes() / keyCount + " bytes a key) ");
    }
    return spentNs / ((blocks - warm) * 1024L);
  }
}
