import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** A node's heap in calm and then in a catch-up. Prints the longest stops and the collector's CPU. */
public final class HeapModel {
  static Object sink;
  static long worstNs, stoppedNs;
  record Node(Node left, Node right, long[] data) {}
  static Node tree(int depth) { return depth == 0 ? null : new Node(tree(depth - 1), tree(depth - 1), new long[2]); }
  static final ArrayDeque<byte[]> held = new ArrayDeque<>();
  static long heldBytes;
  static final byte[] warm = new byte[2 << 20];
  static final SplittableRandom random = new SplittableRandom(1);

  static void play(String name, int seconds, long bytesASecond, long liveBytes) {
    worstNs = stoppedNs = 0;
    var os = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long cpu = os.getProcessCpuTime(), own = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long start = System.nanoTime(), done = 0;
    for (long now = start; now - start < seconds * 1_000_000_000L; ) {
      if (done < (now - start) / 1000 * bytesASecond / 1_000_000) {
        int size = random.nextInt(200_000, 900_000);
        byte[] batch = Arrays.copyOf(warm, size);
        held.add(batch);
        heldBytes += size;
        while (heldBytes > liveBytes) heldBytes -= held.remove().length;
        sink = Arrays.copyOf(warm, size);
        sink = Arrays.copyOf(warm, 2 * size);
        done += 4L * size;
      } else LockSupport.parkNanos(1_000_000);
      long next = System.nanoTime();
      worstNs = Math.max(worstNs, next - now);
      stoppedNs += next - now > 5_000_000 ? next - now : 0;
      now = next;
    }
    own = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - own;
    System.out.printf("%s: worst %d ms, stopped %d ms, gc cpu %d ms, own %d; ", name, worstNs / 1000000, stoppedNs / 1000000,
        (os.getProcessCpuTime() - cpu - own) / 1000000, own / 1000000);
  }

  public static void main(String[] args) {
    io.slicewatch.server.process.HeapWarmUp.startInBackground();
    Node[] state = {tree(20), tree(19)};
    while (Thread.getAllStackTraces().keySet().stream().anyMatch(t -> t.getName().startsWith("heap-warm"))) LockSupport.parkNanos(100_000_000);
    System.gc();
    play("warm", 3, 1500_000_000, 30 << 20);
    play("calm", 2, 400_000_000, 30 << 20);
    play("backlog", 12, 1200_000_000, 1700 << 20);
    System.out.println();
    java.lang.ref.Reference.reachabilityFence(state);
  }
}
