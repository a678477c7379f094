package io.slicewatch.server.security;

import java.net.InetSocketAddress;
import java.util.OptionalInt;

/** The kernel's table of this machine's TCP connections. */
interface SocketTable {
  /**
   * The user who owns the socket at {@code local} that is connected to {@code remote}.
   *
   * <p>It is empty unless a process holds that socket now. The kernel lists one that has been
   * closed, or not yet accepted, with no inode and as root's, which must not be believed.
   */
  OptionalInt ownerOf(InetSocketAddress local, InetSocketAddress remote);
}
