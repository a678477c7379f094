package io.slicewatch.feeds.clients;

import io.slicewatch.emitter.host.UntrustedFolder;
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

  private final UntrustedFolder folder;
  private final Path socket;
  private @Nullable SocketChannel connection;

  LivenessSocket(Path folder) {
    this.folder = new UntrustedFolder(folder);
    this.socket = folder.resolve(NAME);
  }

  /** Returns true only on proof that the emitter will write no more. */
  boolean hasEnded() throws IOException {
    if (connection != null && isOpen(connection)) {
      return false;
    }
    close();
    try {
      if (!folder.isOwners(NAME)) {
        throw new IOException(socket + " is not a socket of its folder's owner");
      }
    } catch (NoSuchFileException removed) {
      return true;
    }
    SocketChannel attempt = SocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      attempt.configureBlocking(false);
      attempt.connect(UnixDomainSocketAddress.of(socket));
      connection = attempt;
      return false;
    } catch (IOException failure) {
      attempt.close();
      return failure instanceof ConnectException || Files.notExists(socket);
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
