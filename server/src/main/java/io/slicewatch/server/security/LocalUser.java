package io.slicewatch.server.security;

import io.netty.channel.Channel;
import io.slicewatch.emitter.host.ProcSockets;
import java.net.InetSocketAddress;
import java.util.OptionalInt;

/**
 * Who is at the other end of a loopback connection. A node without credentials trusts only its own
 * user and root, and asks the kernel once for each connection that needs that trust.
 */
public enum LocalUser {
  /** This process's user, or root. */
  TRUSTED,
  OTHER,
  /** No process holds the other end, or the kernel does not say. */
  UNKNOWN;

  private static final int ROOT = 0;

  /** Holds what takes a while to link, until it is needed. */
  private static final class Tables {
    static final SocketTable NETLINK = new NetlinkSocketTable();

    /** For sandboxes and kernels that have no sock_diag. */
    static final SocketTable PROC = ProcSockets::ownerOf;

    static volatile boolean netlinkHasAnswered;
  }

  /** Whether this system can tell who owns a socket. */
  public static boolean isSupported() {
    return ProcSockets.isSupported();
  }

  /** Asks the kernel. Our own end shows both which table works here, and who our user is. */
  public static LocalUser atOtherEndOf(Channel channel) {
    if (!(channel.localAddress() instanceof InetSocketAddress here
        && channel.remoteAddress() instanceof InetSocketAddress there)) {
      return UNKNOWN;
    }
    SocketTable table = Tables.NETLINK;
    OptionalInt own = table.ownerOf(here, there);
    if (own.isPresent()) {
      Tables.netlinkHasAnswered = true;
    } else if (!Tables.netlinkHasAnswered) {
      table = Tables.PROC;
      own = table.ownerOf(here, there);
    }
    OptionalInt other = table.ownerOf(there, here);
    if (own.isEmpty() || other.isEmpty()) {
      return UNKNOWN;
    }
    return other.equals(own) || other.getAsInt() == ROOT ? TRUSTED : OTHER;
  }
}
