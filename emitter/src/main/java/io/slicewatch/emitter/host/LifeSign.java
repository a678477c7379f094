package io.slicewatch.emitter.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A Unix socket in a process's folder, on which it listens for as long as it lives. A process loses
 * its lock by merely opening and closing that file, but nothing that it does to the folder ends
 * this. It accepts no connection, so a pause changes nothing.
 *
 * <p>A socket's path has about 100 bytes at most, so both sides reach it through the folder's
 * parent. Where even that fails, the lock must do alone.
 */
final class LifeSign {
  private static final String NAME = "listening";
  private static final int MOST_PATH_BYTES = 100;

  /** Being collected might close them. */
  private static final List<ServerSocketChannel> OWN = new ArrayList<>();

  private interface Use {
    boolean at(Path shortPath) throws IOException;
  }

  private LifeSign() {}

  static synchronized void showIn(Path folder) {
    boolean unused =
        withShortPath(
            folder,
            path -> {
              ServerSocketChannel socket = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
              OWN.add(socket);
              socket.bind(UnixDomainSocketAddress.of(path), 1);
              Files.move(path, folder.resolve(NAME));
              return true;
            });
  }

  /** Returns true only if the folder's process surely lives. */
  static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(NAME), NOFOLLOW_LINKS)
        && withShortPath(
            folder,
            path -> {
              // The folder may be another user's, who cannot replace this link once it is checked.
              Files.createLink(path, folder.resolve(NAME));
              return !Files.isSymbolicLink(path)
                  && Files.getOwner(path).equals(Files.getOwner(folder, NOFOLLOW_LINKS))
                  && isListenedOn(path);
            });
  }

  private static boolean isListenedOn(Path path) throws IOException {
    try (SocketChannel attempt = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      attempt.configureBlocking(false);
      try {
        attempt.connect(UnixDomainSocketAddress.of(path));
        return true;
      } catch (IOException failure) {
        // Unless it is refused or forbidden, earlier attempts have filled a live one's queue.
        return !(failure instanceof ConnectException || failure instanceof BindException);
      }
    }
  }

  private static boolean withShortPath(Path folder, Use use) {
    try {
      String name = "." + Integer.toHexString(ThreadLocalRandom.current().nextInt());
      Path own =
          Files.createDirectory(folder.resolveSibling(name), SpoolFiles.privately("rwx------"));
      try {
        Path path = own.resolve("s");
        return path.toString().getBytes(UTF_8).length <= MOST_PATH_BYTES && use.at(path);
      } finally {
        new UntrustedFolder(own).deleteAll();
      }
    } catch (IOException | UnsupportedOperationException unavailable) {
      return false;
    }
  }
}
