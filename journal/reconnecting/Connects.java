import java.net.*; import java.nio.channels.*; import java.util.*;
public class Connects {
  public static void main(String[] a) throws Exception {
    var at = new InetSocketAddress("127.0.0.1", Integer.parseInt(a[1]));
    List<Object> kept = new ArrayList<>();
    if (a[0].equals("listen")) { var s = ServerSocketChannel.open().bind(at, 4096); while (true) kept.add(s.accept()); }
    for (int k = 1; k <= 18; k++) {
      long t = System.nanoTime();
      for (int i = 0; i < 1000; i++) { var c = SocketChannel.open(); c.configureBlocking(false); c.connect(at); kept.add(c); }
      System.out.printf("%d000: %d us each%n", k, (System.nanoTime() - t) / 1_000_000); Thread.sleep(50);
    }
  }
}
