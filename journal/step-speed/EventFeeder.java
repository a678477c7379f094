package io.slicewatch.microbench;
import io.slicewatch.engine.*;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.*;
import java.util.*;
/** Feeds several engines as a node does: each gets the events that touch its range, in turns. */
final class EventFeeder {
  enum Spelling { UUID, ACCOUNT, LONG_NON_ASCII }
  static final int TURN = Integer.getInteger("turn", 10000), SHARDS = Integer.getInteger("shards", 4);
  /** With -Dmib, settled holds never end, and rows have that much memory. */
  static final MemoryBudget BUDGET = Long.getLong("mib") == null ? null : new MemoryBudget(Long.getLong("mib") << 20);
  final Program program; final Engine[] engines = new Engine[SHARDS]; final EventBlock[] blocks = new EventBlock[SHARDS];
  final BitSet rules = new BitSet();
  long verdicts, nowNs = 1_800_000_000_000_000_000L, sequence, spentNs, events;
  final byte[][] arrays = new byte[4][TURN * 400]; byte[] bytes; final int[] used = new int[4]; int lane, n;
  final int[] types = new int[TURN], lanes = new int[TURN], offsets = new int[TURN]; final long[] times = new long[TURN];
  final SplittableRandom random = new SplittableRandom(1);
  EventFeeder(String text) {
    program = Program.of(RuleSet.compile(BUDGET == null ? text : text.replace("after 3m -> done", "")));
    Sources sources = new Sources();
    for (int i = 0; i < 40000; i++) sources.intern("service-" + i, i);
    for (int i = 0; i < SHARDS; i++) { engines[i] = Engine.create(program, PositionRange.part(i, SHARDS), sources, _ -> verdicts++); blocks[i] = new EventBlock(Math.min(32768, Math.max(Integer.getInteger("block", 1280), 256 * program.rules().size()))); }
    if (BUDGET != null) for (Engine e : engines) e.limitMemory(BUDGET, HeapColdStore::new);
    rules.set(0, program.rules().size());
  }
  int type(String name) { return program.typesNamed(name).getFirst().index(); }
  EventFeeder event(int type) { lane = random.nextInt(4); bytes = arrays[lane]; types[n] = type; lanes[n] = lane; offsets[n] = used[lane]; times[n++] = ++nowNs; return this; }
  EventFeeder key(Spelling s, long number) {
    SplittableRandom r = new SplittableRandom(number); int at = used[lane];
    int length = s == Spelling.UUID ? 17 : s == Spelling.ACCOUNT ? 16 : 113;
    bytes[at] = (byte) (s == Spelling.UUID ? 0xF1 : s == Spelling.ACCOUNT ? 19 : 0xF0);
    long w = 0; for (int i = 1; i < length; i++) { if (i % 8 == 1) w = r.nextLong(); bytes[at + i] = (byte) w; w >>>= 8; }
    used[lane] += length; return this;
  }
  void number(long v) { used[lane] = Varints.writeSigned(v, bytes, used[lane]); }
  boolean isFull() { return n == TURN; }
  final int[] to = new int[TURN]; final int[] at = new int[16]; final long[] hashes = new long[16];
  void apply() {
    for (int i = 0; i < n; i++) { EventType t = program.type(types[i]); byte[] b = arrays[lanes[i]]; t.locateFields(b, offsets[i], false, at);
      for (int f = 0; f < t.fieldTypes().length; f++) if (t.fieldTypes()[f] == FieldType.KEY) hashes[f] = program.hashKey(b, at[f], Keys.length(b, at[f]));
      to[i] = 0;
      for (Route r : t.routes()) { long first = r.firstPosition(hashes, 0), last = r.lastPosition(first);
        for (int s = 0; s < SHARDS; s++) if (engines[s].range().overlaps(first, last)) to[i] |= 1 << s; } }
    for (int s = 0; s < SHARDS; s++) { EventBlock block = blocks[s];
      for (int i = 0; i < n; i++) if ((to[i] >> s & 1) != 0) {
        block.add(types[i], times[i], random.nextInt(random.nextBoolean() ? 100 : 40000), sequence + i, arrays[lanes[i]], offsets[i]);
        if (block.isFull()) flush(s); }
      flush(s); long t = System.nanoTime(); engines[s].advance(rules, nowNs); spentNs += System.nanoTime() - t; }
    sequence += n; events += n; n = 0; Arrays.fill(used, 0);
  }
  void flush(int s) { long t = System.nanoTime(); engines[s].apply(blocks[s], rules); spentNs += System.nanoTime() - t; blocks[s].clear(); }
  public static void main(String[] args) {
    Traffic traffic = Traffic.valueOf(args[0]); EventFeeder f = new EventFeeder(traffic.rules()); HoldGenerator g = new HoldGenerator(traffic, f);
    StringBuilder out = new StringBuilder(traffic + " ns/event:"); int end = Integer.getInteger("seconds", 260);
    for (int until : new int[] {20, 70, 200, 230, 260, 400, 600}) { if (until > end) break; f.spentNs = f.events = 0;
      while (g.seconds() < until) { g.fillBlock(); f.apply(); if (f.sequence == TURN * 20L) System.gc(); }
      out.append(" ").append(until).append("s=").append(f.spentNs / f.events); }
    long rows = 0, bytes = 0, size = 0, write = 0, read = 0, digest = 0;
    for (Engine e : f.engines) { rows += e.rows(); bytes += e.bytes(); for (int r = 0; r < f.program.rules().size(); r++) digest = digest * 31 + e.digest(r); }
    if (BUDGET != null) { System.out.printf("%s | %d rows, %.1f B resident, %.1f B cold, exhausted %b%n", out, rows, (double) bytes / rows, (double) BUDGET.coldBytes() / rows, BUDGET.isExhausted()); return; }
    for (int k = 0; k < Integer.getInteger("snaps", 2); k++) for (Engine e : f.engines) { Snapshot s = e.snapshot(e.range()); while (s.nextChunk() != null) {} }
    for (Engine e : f.engines) { List<byte[]> chunks = new ArrayList<>(); long t = System.nanoTime(); Snapshot s = e.snapshot(e.range());
      for (byte[] c; (c = s.nextChunk()) != null; ) { chunks.add(c); size += c.length; } long t1 = System.nanoTime(); write += t1 - t;
      try (Engine c = Engine.create(f.program, e.range(), e.sources(), _ -> {})) { Restore r = c.restore(); chunks.forEach(r::add); r.finish(); } read += System.nanoTime() - t1; }
    System.out.printf("%s | %d rows %.1f B, %d verdicts, digest %x | snapshot %.1f B %d ns, restore %d ns%n", out, rows, (double) bytes / rows, f.verdicts, digest, (double) size / rows, write / rows, read / rows);
  }
}
