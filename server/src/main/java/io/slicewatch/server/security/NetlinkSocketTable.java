package io.slicewatch.server.security;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;

/**
 * Looks one socket up through Linux's sock_diag(7), at a cost that does not grow with the number of
 * sockets. The kernel answers during the send, so nothing here blocks. Where it has no sock_diag,
 * nothing is ever found.
 */
final class NetlinkSocketTable implements SocketTable {
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM_CLOEXEC = 0x80002;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final byte IPPROTO_TCP = 6;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;

  // Offsets in a nlmsghdr, and in the inet_diag_req_v2 or inet_diag_msg after it.
  private static final int TYPE = 4;
  private static final int SEQUENCE = 8;
  private static final int REQUEST_BYTES = 72;
  private static final int REPLY_REMOTE_PORT = 22;
  private static final int REPLY_USER = 80;
  private static final int REPLY_INODE = 84;
  private static final int ADDRESS_BYTES = 16;

  private final MethodHandle send = transfer("send");
  private final MethodHandle receive = transfer("recv");
  private final ByteBuffer message = ByteBuffer.allocateDirect(1024).order(ByteOrder.nativeOrder());
  private final MemorySegment memory = MemorySegment.ofBuffer(message);
  private final int socket;
  private int sequence;

  NetlinkSocketTable() {
    MethodHandle open =
        function("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    socket = (int) call(open, AF_NETLINK, SOCK_DGRAM_CLOEXEC, NETLINK_SOCK_DIAG);
  }

  @Override
  public synchronized OptionalInt ownerOf(InetSocketAddress local, InetSocketAddress remote) {
    writeRequest(local, remote);
    if (call(send, socket, memory, REQUEST_BYTES, MSG_DONTWAIT) != REQUEST_BYTES) {
      return OptionalInt.empty();
    }
    long length;
    do {
      length = call(receive, socket, memory, memory.byteSize(), MSG_DONTWAIT);
    } while (length > 0 && message.getInt(SEQUENCE) != sequence);
    // With no such connection the kernel gives a listener on the local port, if there is one.
    boolean found =
        length >= REPLY_INODE + Integer.BYTES
            && message.getShort(TYPE) == SOCK_DIAG_BY_FAMILY
            && message.getShort(REPLY_REMOTE_PORT) == networkOrder(remote.getPort())
            && message.getInt(REPLY_INODE) != 0;
    return found ? OptionalInt.of(message.getInt(REPLY_USER)) : OptionalInt.empty();
  }

  /** A request for IPv4 also finds an IPv6 socket that uses mapped addresses. */
  private void writeRequest(InetSocketAddress local, InetSocketAddress remote) {
    message.clear().putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST);
    message.putInt(++sequence).putInt(0);
    message.put(local.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6).put(IPPROTO_TCP);
    message.putShort((short) 0).putInt(ALL_STATES);
    message.putShort(networkOrder(local.getPort())).putShort(networkOrder(remote.getPort()));
    putAddress(local);
    putAddress(remote);
    message.putInt(0).putLong(NO_COOKIE);
  }

  private void putAddress(InetSocketAddress end) {
    byte[] address = end.getAddress().getAddress();
    message.put(address).put(new byte[ADDRESS_BYTES - address.length]);
  }

  private static short networkOrder(int port) {
    boolean same = ByteOrder.nativeOrder() == ByteOrder.BIG_ENDIAN;
    return same ? (short) port : Short.reverseBytes((short) port);
  }

  private static MethodHandle transfer(String name) {
    return function(name, FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }

  private static long call(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
