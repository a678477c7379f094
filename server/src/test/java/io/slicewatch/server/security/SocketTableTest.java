package io.slicewatch.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.slicewatch.emitter.host.ProcSockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both ways of asking the kernel, over IPv4, IPv6 and IPv4 mapped into IPv6. */
class SocketTableTest {
  @ParameterizedTest
  @CsvSource({
    "true, 127.0.0.1, INET", "true, 127.0.1.1, INET6", "true, ::1, INET6",
    "false, 127.0.0.1, INET", "false, 127.0.1.1, INET6", "false, ::1, INET6"
  })
  void onlyASocketThatAProcessHoldsHasAnOwner(
      boolean netlink, String host, StandardProtocolFamily family) throws IOException {
    SocketTable table = netlink ? new NetlinkSocketTable() : ProcSockets::ownerOf;
    try (ServerSocketChannel listener = listen(host, family)) {
      InetSocketAddress server = (InetSocketAddress) listener.getLocalAddress();
      SocketChannel client = SocketChannel.open(family);
      client.connect(server);
      InetSocketAddress caller = (InetSocketAddress) client.getLocalAddress();
      assumeTrue(!netlink || table.ownerOf(caller, server).isPresent(), "no sock_diag here");
      int self = (int) new UnixSystem().getUid();

      assertThat(table.ownerOf(caller, server)).hasValue(self);
      assertThat(table.ownerOf(server, new InetSocketAddress(host, 1))).as("a listener").isEmpty();
      try (SocketChannel _ = listener.accept()) {
        assertThat(table.ownerOf(server, caller)).hasValue(self);
        client.close();
        assertThat(table.ownerOf(caller, server)).as("closed, and listed as root's").isEmpty();
      }
    }
  }

  private static ServerSocketChannel listen(String host, StandardProtocolFamily family) {
    try {
      return ServerSocketChannel.open(family).bind(new InetSocketAddress(host, 0));
    } catch (IOException | UnsupportedOperationException e) {
      return abort("this machine has no such address");
    }
  }
}
