import io.slicewatch.engine.*;
import io.slicewatch.engine.paths.*;
import io.slicewatch.engine.rings.*;
import io.slicewatch.rules.*;
import io.slicewatch.rules.program.*;
import io.slicewatch.wire.*;
import java.util.*;
import java.lang.invoke.*;
import java.nio.ByteOrder;

/** One shard's use of the store, with no sieve. -Dsplit=true finds all rows first, and then puts them. */
public class StoreAlone {
  static final VarHandle L = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final String RULES = """
   event hold(account: key, hold: key, amount: int)
   event capture(account: key, hold: key, amount: int)
   event close(account: key)
   rule a per hold { state start { on hold -> open } state open { on capture -> captured after 30s fail "x" -> done } state captured { on hold fail "y" after 3m -> done } }
   rule b per account, hold { state start { on hold -> open } state open { on capture -> done on close -> closing after 7d -> done } state closing { after 10s fail "z" -> done } }
   rule c per hold { var held: int = 0 state start { on hold set held = amount -> open } state open { on capture -> done after 30s -> done } }
   rule d per account { var total: int = 0 state start { on hold set total = total + amount on capture set total = total - amount } }
   """;
  static int RATE = Integer.getInteger("rate", 250_000), PASS = RATE / 10, ACC = RATE * 5;
  static Program program = Program.of(RuleSet.compile(RULES));
  static Sources sources = new Sources();
  static Engine engine; static RingStore rings;
  static long mix(long z) { z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L; z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL; return z ^ (z >>> 31); }
  static final int W = 48;
  static byte[] bytes; static long[] hashes, places, times; static int[] at, src; static RowImage row = new RowImage();
  static long[] t = new long[16], worst = new long[16];
  static long sink;
  static void ev(int i, long hold, int account) { int o = i * W; bytes[o] = 20; L.set(bytes, o + 1, mix(account + 7777L)); L.set(bytes, o + 8, mix(~account) & 0x00FFFFFFFFFFFFFFL); bytes[o + 16] = (byte) 0xF1; L.set(bytes, o + 17, mix(hold)); L.set(bytes, o + 25, mix(hold * 31 + 5)); bytes[o + 33] = 20; }
  static long lap(int k, long s) { long n = System.nanoTime(); t[k] += n - s; worst[k] = Math.max(worst[k], n - s); return n; }
  static long[] images;
  static void plan(int n, RuleFamily f, int len) {
    for (int from = 0; from < n; from += 256) { int to = Math.min(n, from + 256); rings.fetch(hashes, from, to); planSome(from, to, f, len); }
  }
  static void planSome(int from, int to, RuleFamily f, int len) {
    for (int i = from; i < to; i++) { long p = rings.find(hashes[i], f, bytes, at[i], len); places[i] = p; if (p != 0) { rings.read(p, row); images[4 * i] = row.words[0]; images[4 * i + 1] = row.words[1]; images[4 * i + 2] = row.words[4]; } }
  }
  static final boolean FUSED = !Boolean.getBoolean("split"); static final int CH = Integer.getInteger("chunk", 256);
  static void fused(int n, RuleFamily f, int kind, int len) { for (int from = 0; from < n; from += CH) { int to = Math.min(n, from + CH); rings.fetch(hashes, from, to); fusedSome(from, to, f, kind, len); } }
  static void fusedSome(int from, int to, RuleFamily f, int kind, int len) {
    long[] w = row.words;
    for (int i = from; i < to; i++) {
      long p = rings.find(hashes[i], f, bytes, at[i], len); boolean had = p != 0; int o = RowImage.origin(src[i], 8, 0);
      if (had) rings.read(p, row); else { w[0] = times[i]; w[1] = o; }
      RowShape s = kind == 0 ? (had ? captured : open) : kind == 1 ? (had ? child.family.empty : child) : sum;
      if (row.shape != s) row.shape = s;
      w[2] = s == open ? 5000 + (src[i] & 1023) : times[i]; w[3] = o; w[4] += 5;
      rings.put(hashes[i], p, bytes, at[i], len, row);
    }
  }
  static RowShape open, captured, child, sum;
  static void commit(int n, int kind, int len) {
    for (int from = 0; from < n; from += 256) { int to = Math.min(n, from + 256); rings.fetch(hashes, from, to); commitSome(from, to, kind, len); }
  }
  static void commitSome(int from, int to, int kind, int len) {
    long[] w = row.words;
    for (int i = from; i < to; i++) {
      boolean had = places[i] != 0; int o = RowImage.origin(src[i], 8, 0);
      RowShape s = kind == 0 ? (had ? captured : open) : kind == 1 ? (had ? child.family.empty : child) : sum;
      if (row.shape != s) row.shape = s;
      w[0] = had ? images[4 * i] : times[i]; w[1] = had ? images[4 * i + 1] : o; w[2] = s == open ? 5000 + (src[i] & 1023) : times[i]; w[3] = o; w[4] = images[4 * i + 2] + 5;
      rings.put(hashes[i], places[i], bytes, at[i], len, row);
    }
  }
  static RowShape step(int rule, int type, boolean fresh, long time) {
    RuleFamily f = rings.families().of(rule); if (fresh) row.shape = f.empty;
    for (Entrance e : rings.families().entrances(type)) if (e.family == f) if (rings.moves().step(row, e, e.members(), bytes, 0, time, RowImage.origin(1, 8, e.slot), true) != 0) throw new Error();
    return row.shape;
  }
  public static void main(String[] x) {
    for (int i = 0; i < 40000; i++) sources.intern("service-" + i, i);
    engine = Engine.create(program, PositionRange.ALL, sources, v -> {}); rings = engine.useRings();
    int cap = 4 * PASS; bytes = new byte[cap * W + 64]; hashes = new long[cap]; places = new long[cap]; times = new long[cap]; at = new int[cap]; src = new int[cap]; images = new long[4 * cap];
    ev(0, 1, 1); int H = program.latestType("hold").index(), C = program.latestType("capture").index();
    open = step(0, H, true, 5); captured = step(0, C, false, 6); child = step(1, H, true, 5); step(3, H, true, 5); sum = step(3, C, false, 6);
    SplittableRandom r = new SplittableRandom(1);
    long[][] due = new long[256][PASS * 3]; int[] dueN = new int[256];
    long now = 1_800_000_000_000_000_000L, hold = 0, events = 0; int seconds = Integer.getInteger("seconds", 240);
    BitSet all = new BitSet(); all.set(0, 4); int[] seen = new int[ACC + 1];
    String[] names = {"hold plan", "hold put", "child plan", "child put", "sum plan", "sum put", "due", "close", "tidy", "digest", "rows"};
    for (int pass = 1; pass <= seconds * 10; pass++) {
      int n = 0, acc[] = new int[cap];
      for (int i = 0; i < PASS; i++) { int a = r.nextInt(100) < 30 ? 0 : (int) Math.pow(ACC, r.nextDouble()); acc[n] = a; ev(n++, ++hold, a); if (r.nextInt(10000) != 0) { int d = (pass + 1 + r.nextInt(200)) & 255; due[d][dueN[d]++] = hold << 24 | a; } }
      long[] d = due[pass & 255]; int dn = dueN[pass & 255];
      for (int i = 0; i < dn; i++) { int j = i + r.nextInt(dn - i); long e = d[j]; d[j] = d[i]; acc[n] = (int) (e & 0xFFFFFF); ev(n++, e >>> 24, (int) (e & 0xFFFFFF)); }
      dueN[pass & 255] = 0; events += n;
      for (int i = 0; i < n; i++) { times[i] = now + 1 + r.nextInt(100_000_000); src[i] = r.nextInt(r.nextBoolean() ? 100 : 40000); }
      long s = System.nanoTime();
      rings.handOverDue(0, now, now + 100_000_000, st -> st == 1, 1 << 30); for (int k = 0; k < 4; k++) sink += rings.reader().hasDue(k, now, now + 100_000_000) ? 1 : 0;
      s = lap(6, s);
      if (pass % 2 == 0) { byte[] k = new byte[32]; int a = ACC / 2 + r.nextInt(ACC / 2); k[0] = 20; L.set(k, 1, mix(a + 7777L)); L.set(k, 8, mix(~a) & 0x00FFFFFFFFFFFFFFL); if (seen[a] == 0) rings.handOverChildren(child.family, 1, 1, k, 0, 16, 1 << 30); }
      lap(7, s);
      for (int kind = 0; kind < 3; kind++) {
        RuleFamily f = kind == 0 ? open.family : kind == 1 ? child.family : sum.family; int m = 0, len = kind == 0 ? 17 : kind == 1 ? 33 : 16;
        for (int i = 0; i < n; i++) {
          if (kind == 2) { if (seen[acc[i]] == pass) continue; seen[acc[i]] = pass; }
          long a = program.hashKey(bytes, i * W, 16), h = program.hashKey(bytes, i * W + 16, 17);
          hashes[m] = (kind == 0 ? h : kind == 1 ? Binding.combine(a, h) : a) ^ f.salt; at[m++] = i * W + (kind == 0 ? 16 : 0);
        }
        s = System.nanoTime(); if (FUSED) fused(m, f, kind, len); else { plan(m, f, len); s = lap(2 * kind, s); commit(m, kind, len); } lap(2 * kind + 1, s);
      }
      now += 100_000_000; engine.advance(all, now); for (int k = 0; k < 4; k++) rings.advanced(k, now, 0);
      s = System.nanoTime(); rings.tidy(); s = lap(8, s);
      if (pass % 50 == 0) { for (int k = 0; k < 4; k++) sink += engine.digest(k); s = lap(9, s); }
      if (pass % 20 == 0) { sink += engine.rows() + engine.sampleRows(64).length; s = lap(10, s); }
      if (pass % Integer.getInteger("every", 400) == 0) {
        StringBuilder b = new StringBuilder(); long tot = 0;
        for (int k = 0; k < names.length; k++) { b.append(String.format("%s %.1f (%.1f) ", names[k], (double) t[k] / events, worst[k] / 1e6)); tot += t[k]; }
        System.out.printf("%ds %.1fM x %.1f B: ALL %.1f | %s%n", pass / 10, engine.rows() / 1e6, (double) engine.bytes() / engine.rows(), (double) tot / events, b);
        Arrays.fill(t, 0); Arrays.fill(worst, 0); events = 0;
      }
    }
    for (int round = 0; round < Integer.getInteger("snaps", 4); round++) {
      double rows = engine.rows(); long s = System.nanoTime(); Snapshot snap = engine.snapshot(PositionRange.ALL); long start = System.nanoTime() - s, w = 0, rd = 0, size = 0, ww = 0, wr = 0;
      Engine copy = Engine.create(program, PositionRange.ALL, new Sources(), v -> {}); if (round < 2) copy.useRings(); Restore restore = copy.restore();
      for (;;) { s = System.nanoTime(); byte[] c = snap.nextChunk(); long m = System.nanoTime(); w += m - s; ww = Math.max(ww, m - s); if (c == null) break; size += c.length; restore.add(c); long e = System.nanoTime() - m; rd += e; wr = Math.max(wr, e); }
      restore.finish(); boolean same = copy.rows() == engine.rows(); for (int k = 0; k < 4; k++) same &= copy.digest(k) == engine.digest(k);
      System.out.printf("snapshot: start %.1f ms, %.1f B, write %.1f ns (%.1f), restore %.1f ns (%.1f), %.1f B after, same %s%n", start / 1e6, size / rows, w / rows, ww / 1e6, rd / rows, wr / 1e6, copy.bytes() / rows, same);
      // The third round restores into the engine's rows, and the fourth writes those.
      if (round == 2) { engine.close(); engine = copy; } else copy.close();
    }
  }
}
