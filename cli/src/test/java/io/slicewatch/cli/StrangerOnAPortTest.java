package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.isInstalled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.slicewatch.testing.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Without credentials, another user listens on the port of a node that is down. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StrangerOnAPortTest {
  /** Prints a port, and then how many bytes the first caller says there. */
  private static final String LISTEN =
      "$| = 1; $l = IO::Socket::INET->new(Listen => 1, LocalAddr => q(127.0.0.1));"
          + " print $l->sockport, qq(\\n); print 0 + sysread($l->accept, $b, 99), qq(\\n)";

  @Test
  @KnownBug("L33")
  void aCommandTellsThatUserNothing() throws IOException {
    assumeTrue(new UnixSystem().getUid() == 0 && isInstalled("setpriv") && isInstalled("perl"));
    Process stranger =
        new ProcessBuilder(
                "setpriv",
                "--reuid=61234",
                "--regid=61234",
                "--clear-groups",
                "perl",
                "-MIO::Socket::INET",
                "-e",
                LISTEN)
            .start();
    try {
      String endpoint = "127.0.0.1:" + Integer.parseInt(stranger.inputReader().readLine());

      assertThat(new ClusterClient(List.of(endpoint), null).isReady(endpoint)).isFalse();

      assertThat(stranger.inputReader().readLine()).isEqualTo("0");
    } finally {
      stranger.destroyForcibly();
    }
  }
}
