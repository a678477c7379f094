import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * The least that any emit could do, timed at 50 calls a second: read the clock, claim space, and
 * copy two keys with no check and no packing. Run it with "java ColdFloor.java".
 */
public class ColdFloor {
  static final ByteBuffer RING = ByteBuffer.allocateDirect(64 << 10);
  static final AtomicInteger TAIL = new AtomicInteger();

  static long timeOne(String account, String hold) {
    int warm = account.charAt(18) + hold.charAt(35);
    long startNs = System.nanoTime();
    int at = TAIL.getAndAdd(64) & 0xFFFF;
    RING.putLong(at, System.nanoTime() + warm);
    for (int i = 0; i < account.length(); i++) {
      RING.put(at + 8 + i, (byte) account.charAt(i));
    }
    for (int i = 0; i < hold.length(); i++) {
      RING.put(at + 27 + i, (byte) hold.charAt(i));
    }
    return System.nanoTime() - startNs;
  }

  public static void main(String[] args) {
    String hold = UUID.randomUUID().toString();
    long[] ns = new long[3000];
    for (int i = 0; i < 5_000_000; i++) {
      ns[i % ns.length] = timeOne("acct_1A2b3C4d5E6f7G", hold);
    }
    for (int i = 0; i < ns.length; i++) {
      LockSupport.parkNanos(20_000_000);
      ns[i] = timeOne("acct_1A2b3C4d5E6f7G", hold);
    }
    Arrays.sort(ns);
    System.out.printf("median %d p99 %d p99.9 %d max %d%n", ns[1500], ns[2970], ns[2997], ns[2999]);
  }
}
