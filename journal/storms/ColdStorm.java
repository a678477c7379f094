package io.slicewatch.cluster.verdicts;

import io.slicewatch.engine.*;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.*;

/**
 * Times a shard's side of three storms of 500,000 verdicts in a new JVM, and then their JSON.
 * Compile it against the built jars, and run it with "deadline" or "event".
 */
public class ColdStorm {
  public static void main(String[] arguments) {
    Program program = Program.of(RuleSet.compile("""
        event hold(account: key, hold: key)
        event close(account: key)
        rule ends per account, hold {
          state start { on hold -> open }
          state open { on close %s after 7d -> done }
          state closing { after 10s fail "still open" -> done }
        }""".formatted(arguments[0].equals("event") ? "fail \"open\" -> done" : "-> closing")));
    Sources sources = new Sources();
    for (int i = 0; i < 1000; i++) sources.intern("service-" + i, i);
    BatchBuilder builder = new BatchBuilder();
    List<byte[]> batches = new ArrayList<>();
    Engine engine = Engine.create(program, PositionRange.ALL, sources, verdict -> {
      builder.add(verdict);
      if (builder.sizeBytes() > 256 << 10) batches.add(builder.take());
    });
    BitSet rules = BitSet.valueOf(new long[] {1});
    int hold = program.typesNamed("hold").getFirst().index();
    int close = program.typesNamed("close").getFirst().index();
    SplittableRandom random = new SplittableRandom(1);
    EventBlock block = new EventBlock(256);
    long now = 1_800_000_000_000_000_000L;
    for (int holds : new int[] {2_000, 500_000, 500_000, 500_000}) {
      for (int i = 0; i <= holds; i++) {
        if (block.isFull() || i == holds) { engine.apply(block, rules); block.clear(); }
        byte[] fields = new byte[96];
        int end = Keys.pack("acct_Xy7Qw1Zr5Tb9Lm", fields, 0);
        Keys.pack(new UUID(random.nextLong(), random.nextLong()).toString(), fields, end);
        block.add(i < holds ? hold : close, now += 16_001, random.nextInt(1000), now, fields, 0);
      }
      long start = System.nanoTime();
      engine.apply(block, rules);
      block.clear();
      engine.advance(rules, now += 11_000_000_000L);
      long made = System.nanoTime();
      ByteWriter lines = new ByteWriter(0);
      for (byte[] batch : batches) { lines.clear(); VerdictBatch.writeJson(batch, lines); }
      System.out.printf("%d made in %d ms, JSON in %d; ", holds, (made - start) / 1_000_000, (System.nanoTime() - made) / 1_000_000);
      batches.clear();
    }
    System.out.println();
  }
}
