import io.slicewatch.engine.memory.*;
import java.util.*;
/** What an overlapped cache miss costs, by how the lines of one look-up lie. */
public class Lines {
  static long sink;
  static long one(long[] a, int n) { long s = 0; for (int i = 0; i < n; i++) s += Memory.getByte(a[i]); return s; }
  static long two(long[] a, int n, long x) { long s = 0; for (int i = 0; i < n; i++) s += Memory.getByte(a[i]) + Memory.getByte(a[i] ^ x); return s; }
  public static void main(String[] args) {
    for (int mb : new int[] {8, 64, 1024}) {
      Slabs slabs = new Slabs(); long[] slab = new long[mb / 2];
      for (int i = 0; i < 168; i++) slabs.allocate();
      for (int i = 0; i < mb * 256; i++) { long p = slabs.address(slabs.allocate()); Memory.zero(p, 4096); if (i % 512 == 0) slab[i / 512] = p; }
      SplittableRandom r = new SplittableRandom(1); long[] a = new long[512];
      for (int rep = 0; rep < 2; rep++) for (int n : new int[] {32, 128, 512}) { StringBuilder out = new StringBuilder(mb + " MB, batch " + n);
        for (long x : new long[] {0, 64, 1344, 1 << 20}) { long t = 0; int rounds = 1_500_000 / n;
          for (int k = 0; k < rounds; k++) { for (int i = 0; i < n; i++) a[i] = slab[r.nextInt(slab.length)] + r.nextInt(32768) * 64L;
            long t0 = System.nanoTime(); sink += x == 0 ? one(a, n) : two(a, n, x); t += System.nanoTime() - t0; }
          out.append(String.format("  xor %d: %.1f", x, (double) t / rounds / n)); }
        if (rep == 1) System.out.println(out); }
      slabs.close();
    }
  }
}
