package io.slicewatch.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.Role;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node without credentials, and processes of a user who is neither its own nor root. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OtherUsersTest {
  private static final String STRANGER = "61234";
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");
  private static final Path PERL = Path.of("/usr/bin/perl");

  /** Sends its input to a port, and prints the reply until the node closes. */
  private static final String CALL =
      "$s = IO::Socket::INET->new(qq(127.0.0.1:$ARGV[0])); local $/; print $s <STDIN>; print <$s>";

  /** Prints a port, and then how many bytes the first caller says there. */
  private static final String LISTEN =
      "$| = 1; $l = IO::Socket::INET->new(Listen => 1, LocalAddr => q(127.0.0.1));"
          + " print $l->sockport, qq(\\n); print 0 + sysread($l->accept, $b, 99), qq(\\n)";

  private static final Address RECEIVER = Address.shard(1, 5);

  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();

  @BeforeEach
  void needsRoot() {
    assumeTrue(
        new UnixSystem().getUid() == 0 && Files.isExecutable(SETPRIV) && Files.isExecutable(PERL));
  }

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void theyMayOnlySendEventsAndReadMetricsAndHealth() throws IOException {
    HttpRoute.Handler served = _ -> Answer.json("served");
    List<HttpRoute> routes =
        List.of(
            new HttpRoute("POST", "/v1/events", Role.EMIT, 100, served),
            HttpRoute.read("/metrics", served),
            HttpRoute.open("/healthz", served),
            HttpRoute.open("/readyz", served),
            HttpRoute.open("/", served),
            HttpRoute.read("/v1/verdicts", served),
            HttpRoute.admin("/v1/rules", served));
    try (TestNode node = new TestNode(folder, 1, 0, 0, null, routes)) {
      for (HttpRoute route : routes) {
        String line = route.method() + " " + route.path();
        byte[] request = (line + " HTTP/1.1\r\nConnection: close\r\n\r\n").getBytes(UTF_8);
        boolean allowed = routes.indexOf(route) < 4;

        assertThat(callAsStranger(node, request))
            .as(line)
            .startsWith(allowed ? "HTTP/1.1 200" : "HTTP/1.1 403");
        try (Socket own = node.connect()) {
          own.getOutputStream().write(request);
          assertThat(text(own.getInputStream())).as(line).startsWith("HTTP/1.1 200");
        }
      }
    }
  }

  @Test
  void theyCannotSpeakAsANode() throws Exception {
    BlockingQueue<Long> heard = new LinkedBlockingQueue<>();
    try (TestNode node = new TestNode(folder, 1, 1, 0, null, List.of())) {
      node.runtime.spawn(
          RECEIVER,
          _ ->
              new Actor() {
                @Override
                public void start() {}

                @Override
                public void receive(Address from, Message message) {
                  heard.add(((Publish) message).number());
                }
              });

      callAsStranger(node, wordsOfANode(7));
      try (Socket own = node.connect()) {
        own.getOutputStream().write(wordsOfANode(8));

        assertThat(heard.poll(60, SECONDS)).isEqualTo(8L);
      }
    }
  }

  @Test
  void theyHearNothingOnThePortOfANodeThatIsDown() throws IOException {
    Process squatter = perlAsStranger(LISTEN);
    String port = squatter.inputReader().readLine();
    try (TestNode node = new TestNode(folder, 1, 0, 0, null, List.of())) {
      node.runtime.peers().setEndpoints(Map.of(1, "127.0.0.1:" + port));

      node.runtime.send(Address.log(0, 0), RECEIVER, new Publish(1, new byte[10]));

      assertThat(squatter.inputReader().readLine()).isEqualTo("0");
    }
  }

  /** A link's first bytes with one message, and then an empty frame, at which the node closes. */
  private byte[] wordsOfANode(long number) throws IOException {
    try (ServerSocket recorder = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        TestNode sender = new TestNode(folder, 1, 0, 0, null, List.of())) {
      sender.runtime.peers().setEndpoints(Map.of(1, "127.0.0.1:" + recorder.getLocalPort()));
      sender.runtime.send(Address.log(0, 0), RECEIVER, new Publish(number, new byte[10]));
      try (Socket link = recorder.accept()) {
        DataInputStream in = new DataInputStream(link.getInputStream());
        ByteArrayOutputStream words = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(words);
        out.writeInt(in.readInt());
        int helloBytes = in.readUnsignedShort();
        out.writeShort(helloBytes);
        out.write(in.readNBytes(helloBytes + Integer.BYTES));
        int frameBytes = in.readInt();
        out.writeInt(frameBytes);
        out.write(in.readNBytes(frameBytes));
        out.writeInt(0);
        return words.toByteArray();
      }
    }
  }

  private String callAsStranger(TestNode node, byte[] request) throws IOException {
    Process caller = perlAsStranger(CALL, Integer.toString(node.port.number()));
    caller.getOutputStream().write(request);
    caller.getOutputStream().close();
    return text(caller.getInputStream());
  }

  private Process perlAsStranger(String script, String... arguments) throws IOException {
    List<String> words =
        new ArrayList<>(
            List.of(
                SETPRIV.toString(), "--reuid", STRANGER, "--regid", STRANGER, "--clear-groups"));
    words.addAll(List.of(PERL.toString(), "-MIO::Socket::INET", "-e", script));
    words.addAll(List.of(arguments));
    started.add(new ProcessBuilder(words).redirectErrorStream(true).start());
    return started.getLast();
  }

  private static String text(InputStream in) throws IOException {
    return new String(in.readAllBytes(), UTF_8);
  }
}
