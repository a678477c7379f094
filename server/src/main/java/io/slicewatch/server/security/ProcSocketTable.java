package io.slicewatch.server.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * Searches the lists in {@code /proc/net}, for sandboxes and kernels that have no sock_diag. It
 * reads a line for each socket of the machine.
 */
final class ProcSocketTable implements SocketTable {
  static final Path IPV4 = Path.of("/proc/net/tcp");
  private static final Path IPV6 = Path.of("/proc/net/tcp6");
  private static final String MAPPED_PREFIX =
      hex(new byte[] {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1});
  private static final int USER_COLUMN = 7;
  private static final int INODE_COLUMN = 9;

  @Override
  public OptionalInt ownerOf(InetSocketAddress local, InetSocketAddress remote) {
    if (!(local.getAddress() instanceof Inet4Address)) {
      return search(IPV6, text(local), text(remote));
    }
    OptionalInt mapped = search(IPV6, MAPPED_PREFIX + text(local), MAPPED_PREFIX + text(remote));
    return mapped.isPresent() ? mapped : search(IPV4, text(local), text(remote));
  }

  private static OptionalInt search(Path list, String local, String remote) {
    String ends = ": " + local + " " + remote + " ";
    try (Stream<String> lines = Files.lines(list)) {
      return lines
          .filter(line -> line.contains(ends))
          .map(line -> line.strip().split(" +", -1))
          .filter(columns -> !columns[INODE_COLUMN].equals("0"))
          .mapToInt(columns -> Integer.parseUnsignedInt(columns[USER_COLUMN]))
          .findFirst();
    } catch (IOException | UncheckedIOException unreadable) {
      return OptionalInt.empty();
    }
  }

  private static String text(InetSocketAddress end) {
    return hex(end.getAddress().getAddress()) + ":%04X".formatted(end.getPort());
  }

  /** The kernel prints an address as 32-bit words in the machine's byte order. */
  private static String hex(byte[] address) {
    ByteBuffer words = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder());
    StringBuilder text = new StringBuilder();
    while (words.hasRemaining()) {
      text.append("%08X".formatted(words.getInt()));
    }
    return text.toString();
  }
}
