package io.slicewatch.emitter.host;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches the lists in {@code /proc/net} for the users who own TCP sockets. */
public final class ProcSockets {
  private static final Path IPV4 = Path.of("/proc/net/tcp");
  private static final Path IPV6 = Path.of("/proc/net/tcp6");
  private static final String MAPPED_PREFIX =
      hex(new byte[] {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1});
  private static final String LISTENS = ":0000 0A ";
  private static final int USER_COLUMN = 7;
  private static final int INODE_COLUMN = 9;

  /** The kernel lists listeners first, and walks all its connections if it is asked for more. */
  private static final int READ_BYTES = 64;

  private ProcSockets() {}

  public static boolean isSupported() {
    return Files.isReadable(IPV4);
  }

  /** Who holds the socket at {@code local} that is connected to {@code remote}. */
  public static OptionalInt ownerOf(InetSocketAddress local, InetSocketAddress remote) {
    String prefix = local.getAddress() instanceof Inet4Address ? MAPPED_PREFIX : "";
    String ends = ": " + text(local) + " " + text(remote) + " ";
    String longEnds = ": " + prefix + text(local) + " " + prefix + text(remote) + " ";
    return search(line -> line.contains(ends) || line.contains(longEnds), line -> true, 8192);
  }

  /** Who listens at an address. */
  static OptionalInt listenerAt(InetSocketAddress address) {
    return search(isAt(address), line -> line.contains(LISTENS), READ_BYTES);
  }

  /**
   * Who listens there, or else holds a connection that was accepted there. If nobody does, this
   * reads about every socket of the machine, which can take seconds.
   */
  static OptionalInt ownerOfPort(InetSocketAddress address) {
    OptionalInt listener = listenerAt(address);
    return listener.isPresent() ? listener : search(isAt(address), line -> true, READ_BYTES);
  }

  private static Predicate<String> isAt(InetSocketAddress address) {
    String exact = text(address) + " ";
    String port = exact.substring(exact.indexOf(':'));
    return line ->
        Stream.of(exact, MAPPED_PREFIX + exact, "0".repeat(8) + port, "0".repeat(32) + port)
            .anyMatch(local -> line.startsWith(local, line.indexOf(": ") + 2));
  }

  /** The user as whom this process opens sockets. */
  static OptionalInt ownUser() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("Uid:"))
          .mapToInt(line -> Integer.parseUnsignedInt(line.split("\\s+", -1)[2]))
          .findFirst();
    } catch (IOException | UncheckedIOException unreadable) {
      return OptionalInt.empty();
    }
  }

  private static OptionalInt search(
      Predicate<String> wanted, Predicate<String> goesOn, int readBytes) {
    OptionalInt owner = search(IPV6, wanted, goesOn, readBytes);
    return owner.isPresent() ? owner : search(IPV4, wanted, goesOn, readBytes);
  }

  private static OptionalInt search(
      Path list, Predicate<String> wanted, Predicate<String> goesOn, int readBytes) {
    try (BufferedReader lines =
        new BufferedReader(
            Channels.newReader(Files.newByteChannel(list), US_ASCII.newDecoder(), readBytes),
            readBytes)) {
      return lines
          .lines()
          .skip(1)
          .takeWhile(goesOn)
          .filter(wanted)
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
