package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.isInstalled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.host.NodesUser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Without credentials, another user listens on the port of a node that is down. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StrangerOnAPortTest {
  /** Prints a port, and then how many bytes each caller says there. */
  private static final String LISTEN =
      "$| = 1; $l = IO::Socket::INET->new(Listen => 99, LocalAddr => q(127.0.0.1));"
          + " print $l->sockport, qq(\\n); print 0 + sysread($l->accept, $b, 99), qq(\\n) while 1";

  private record Listener(Process process, int port) {
    String endpoint() {
      return "127.0.0.1:" + port;
    }

    InetSocketAddress address() {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }
  }

  private final List<Process> started = new ArrayList<>();

  @BeforeEach
  void needOtherUsers() {
    assumeTrue(new UnixSystem().getUid() == 0 && isInstalled("setpriv") && isInstalled("perl"));
  }

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void aCommandSendsThatUserNoSecret() throws IOException {
    Listener stranger = listenAs(61234);
    ClusterClient client = new ClusterClient(List.of(stranger.endpoint()), null);

    assertThatThrownBy(() -> client.order(DestinationsCommand.ADD, Map.of("secret", "s")))
        .hasMessageContaining("user 61234 listens there");

    assertHasHeardNothing(stranger);
  }

  private static void assertHasHeardNothing(Listener stranger) throws IOException {
    try (Socket last = new Socket(InetAddress.getLoopbackAddress(), stranger.port)) {
      last.getOutputStream().write(1);
      assertThat(stranger.process.inputReader().lines().dropWhile("0"::equals).findFirst())
          .hasValue("1");
    }
  }

  @Test
  void norAnythingElseWhileANodeOfItsOwnUserListens() throws IOException {
    Listener stranger = listenAs(61234);
    try (ServerSocket node = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
      List<String> endpoints = List.of(stranger.endpoint(), "127.0.0.1:" + node.getLocalPort());

      assertThat(new ClusterClient(endpoints, null).isReady(stranger.endpoint())).isFalse();
      assertHasHeardNothing(stranger);

      Emitter emitter = Emitter.builder("shop").cluster(String.join(",", endpoints)).start();
      assertThat(stranger.process.inputReader().readLine()).isEqualTo("0");
      var _ = emitter.close(Duration.ZERO);
    }
  }

  @Test
  void anotherUsersNodesAreServedAndAThirdUserIsThenRefused() throws IOException {
    Listener node = listenAs(61235);
    Listener peer = listenAs(61235);
    Listener stranger = listenAs(61234);
    NodesUser nodes = new NodesUser(List.of(node.endpoint(), stranger.endpoint()));

    nodes.admit(node.address()).run();
    nodes.admit(peer.address()).run();

    assertThatThrownBy(() -> nodes.admit(stranger.address())).hasMessageContaining("user 61234");
  }

  private Listener listenAs(int user) throws IOException {
    Process process =
        new ProcessBuilder(
                "setpriv",
                "--reuid=" + user,
                "--regid=" + user,
                "--clear-groups",
                "perl",
                "-MIO::Socket::INET",
                "-e",
                LISTEN)
            .start();
    started.add(process);
    return new Listener(process, Integer.parseInt(process.inputReader().readLine()));
  }
}
