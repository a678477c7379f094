package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.slicewatch.feeds.PinnedFile;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an emitter lives, by a Unix socket that it listens on. Unlike a process ID that
 * works across containers, and unlike a file lock Node has it.
 */
final class LivenessSocket implements Closeable {
  private static final String NAME = "alive";

  private static final int TYPE_BITS = 0170000;
  private static final int SOCKET_TYPE = 0140000;

  /** An emitter whose socket a cleaner has deleted writes on for up to half of this. */
  private static final long NOTICE_MS = 200;

  private final Path folder;
  private @Nullable SocketChannel connection;
  private boolean isGone;

  LivenessSocket(Path folder) {
    this.folder = folder;
  }

  /** Returns true only on proof that the emitter will write no more. */
  boolean hasEnded() throws IOException, InterruptedException {
    if (connection != null && isOpen(connection)) {
      return false;
    }
    boolean wasConnected = connection != null;
    close();
    try (PinnedFile socket = new PinnedFile(folder.resolve(NAME))) {
      return refuses(socket.path());
    } catch (NoSuchFileException removed) {
      Thread.sleep(wasConnected || isGone ? 0 : NOTICE_MS);
      isGone = true;
      return true;
    }
  }

  private boolean refuses(Path socket) throws IOException {
    if (((int) Files.getAttribute(socket, "unix:mode") & TYPE_BITS) != SOCKET_TYPE
        || !Files.getOwner(socket).equals(Files.getOwner(folder, NOFOLLOW_LINKS))) {
      throw new IOException(folder.resolve(NAME) + " is not a socket of its folder's owner");
    }
    SocketChannel attempt = SocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      attempt.configureBlocking(false);
      attempt.connect(UnixDomainSocketAddress.of(socket));
      connection = attempt;
      return false;
    } catch (IOException failure) {
      attempt.close();
      return failure instanceof ConnectException;
    }
  }

  private static boolean isOpen(SocketChannel connection) {
    try {
      return !connection.finishConnect() || connection.read(ByteBuffer.allocate(1)) >= 0;
    } catch (IOException reset) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
