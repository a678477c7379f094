package io.slicewatch.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.slicewatch.cluster.lane.KeptOut;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Arrivals;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpBudget;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.http.HttpService;
import io.slicewatch.server.net.Port;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Guard;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a port says that posts reached it. */
@Timeout(120)
class ArrivalsTest {
  private static final long PAUSE_NS = 700_000_000;
  private static final String POST = "POST /v1/events HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";

  @TempDir Path folder;
  private final BlockingQueue<Arrivals.Arrival> arrivals = new LinkedBlockingQueue<>();
  private final Semaphore answers = new Semaphore(0);

  @Test
  void aSlowPostIsDatedFromItsFirstByteAndIsWaitedFor() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      send(client, POST.substring(0, POST.length() - 1));
      long beganNs = pauseFromTheMiddle();
      long sweptNs = node.sweptNs;
      KeptOut kept = node.kept;
      send(client, "}");

      assertThat(arrivals.take().earliestNs() - beganNs).isNegative();
      // On a busy machine the port's patience may be over, and then a gap stands for the wait.
      assertThat((kept == null ? sweptNs : kept.fromNs()) - beganNs).isNegative();
    }
  }

  @Test
  void butOneThatMetAStallMayHaveArrivedInIt() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      send(client, POST.substring(0, POST.length() - 1));
      long stalledNs = node.port.loop().submit(ArrivalsTest::pauseFromTheMiddle).get();
      LockSupport.parkNanos(PAUSE_NS);
      send(client, "}");

      assertThat(arrivals.take().earliestNs() - stalledNs).isNegative();
    }
  }

  @Test
  void soMayOneThatWaitedInThePortWhileItsNodeJoined() throws Exception {
    Port port = TestNode.open(0);
    try (Socket client = new Socket(InetAddress.getLoopbackAddress(), port.number())) {
      send(client, POST);
      long beganNs = pauseFromTheMiddle();
      HttpRoute events = new HttpRoute("POST", "/v1/events", null, 100, this::take);

      try (var _ = new TestNode(folder, 1, 0, port, null, List.of(events))) {
        assertThat(arrivals.take().earliestNs() - beganNs).isNegative();
      }
    }
  }

  @Test
  void aStartingNodeTellsSinceWhenItKeptAPostThatItTurnedAway() throws Exception {
    Port port = TestNode.open(0);
    try (Socket client = new Socket(InetAddress.getLoopbackAddress(), port.number())) {
      send(client, POST);
      long beganNs = pauseFromTheMiddle();
      HttpRoute events =
          new HttpRoute(
              "POST",
              "/v1/events",
              null,
              100,
              _ -> {
                throw HttpFailure.unavailable("this node is not ready");
              });

      try (TestNode node = new TestNode(folder, 1, 0, port, null, List.of(events))) {
        while (node.lately == null) {
          LockSupport.parkNanos(PAUSE_NS / 10);
        }

        assertThat(node.kept).isNotNull().matches(kept -> kept.fromNs() - beganNs < 0);
      }
    }
  }

  @Test
  void aPostIsDatedFromBeforeItWasAcceptedWhileTheLoopTicked() throws Exception {
    try (Port port = TestNode.open(0);
        Socket client = new Socket(InetAddress.getLoopbackAddress(), port.number());
        TestNode other = start(null)) {
      Arrivals ticking = new Arrivals(port.handshakeStarts(), _ -> {}, _ -> {});
      HttpRoute events = new HttpRoute("POST", "/v1/events", null, 100, this::take);
      HttpService http =
          new HttpService(
              List.of(events), null, (_, _) -> {}, new HttpBudget(TestNode.HTTP_BYTES), ticking);
      ticking.start(port.loop(), port.openedNs());
      send(client, POST);
      long beganNs = pauseFromTheMiddle();

      port.serve(
          new Port.Services(other.runtime.peers(), other.runtime.listeners(), http::install, null));

      assertThat(arrivals.take().earliestNs() - beganNs).isNegative();
    }
  }

  @Test
  void aPostThatNeverEndsIsSoonPassedButOnlyAsAGap() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      send(client, POST.substring(0, POST.length() - 1));
      long beganNs = pauseFromTheMiddle();
      while (node.sweptNs - beganNs < 0) {
        LockSupport.parkNanos(PAUSE_NS / 10);
      }

      assertThat(node.kept).isNotNull().matches(kept -> kept.fromNs() - beganNs < 0);
    }
  }

  /** Its client may keep other events back meanwhile, whichever part of the node is slow. */
  @Test
  void aPostIsWaitedForUntilItsAnswerIsWrittenAndASlowOneIsTold() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      send(client, POST);
      long arrivedNs = arrivals.take().earliestNs();
      long middleNs = pauseFromTheMiddle();
      long sweptNs = node.sweptNs;
      answers.release();
      while (node.sweptNs - middleNs < 0) {
        LockSupport.parkNanos(PAUSE_NS / 10);
      }

      assertThat(sweptNs - arrivedNs).isNotPositive();
      assertThat(node.lately)
          .isNotNull()
          .matches(slow -> slow.fromNs() == arrivedNs && slow.wereOnlySlow());
    }
  }

  @Test
  void aClientThatIsOnlyIdleKeepsNothingOut() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      answers.release();
      send(client, POST);
      long idleUntilNs = arrivals.take().readNs() + 5 * PAUSE_NS;
      while (node.sweptNs - idleUntilNs < 0) {
        LockSupport.parkNanos(PAUSE_NS / 10);
      }

      assertThat(node.kept).isNull();
    }
  }

  @Test
  void aPipelinedPostIsDatedFromWhenItCameAndNotFromItsTurn() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      send(client, POST);
      var _ = arrivals.take();
      send(client, POST);
      long beganNs = pauseFromTheMiddle();
      long sweptNs = node.sweptNs;
      answers.release();

      assertThat(arrivals.take().earliestNs() - beganNs).isNegative();
      assertThat(sweptNs - beganNs).isNegative();
    }
  }

  @Test
  void aPostThatFollowsAnAnswerIsLaterThoughThePortStoodStill() throws Exception {
    try (TestNode node = start(null);
        Socket client = node.connect()) {
      send(client, POST + "\r\n");
      Arrivals.Arrival first = arrivals.take();
      node.port.loop().submit(() -> LockSupport.parkNanos(PAUSE_NS)).get();
      long answeredNs = System.nanoTime();
      first.couldBeAnsweredAt(answeredNs + 1);
      answers.release();
      assertThat(client.getInputStream().read()).isPositive();
      send(client, POST);

      assertThat(arrivals.take().earliestNs() - answeredNs).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPostIsDatedFromTheHandshakeThatItWaitedFor(boolean nodeStalls) throws Exception {
    ClusterKey key = ClusterKey.generate(List.of());
    try (TestNode node = start(new Guard(key));
        SlowLink link = new SlowLink(node, nodeStalls);
        Socket client = secured(link, key)) {
      send(client, POST);

      assertThat(arrivals.take().earliestNs() - link.stalledNs).isNegative();
    }
  }

  @Test
  void andFromBeforeItsHandshakeWasAccepted() throws Exception {
    ClusterKey key = ClusterKey.generate(List.of());
    Port port = TestNode.open(0);
    try (Socket link = new Socket(InetAddress.getLoopbackAddress(), port.number());
        Socket client = secured(link, key);
        var sender = Executors.newSingleThreadExecutor()) {
      var _ =
          sender.submit(() -> {
            send(client, POST);
            return true;
          });
      long beganNs = pauseFromTheMiddle();
      HttpRoute events = new HttpRoute("POST", "/v1/events", null, 100, this::take);

      try (var _ = new TestNode(folder, 1, 0, port, new Guard(key), List.of(events))) {
        assertThat(arrivals.take().earliestNs() - beganNs).isNegative();
      }
    }
  }

  private static Socket secured(Socket link, ClusterKey key) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(new ByteArrayInputStream(key.certificateFile().getBytes(UTF_8)))
                .build();
    return tls.context().getSocketFactory().createSocket(link, "localhost", 0, true);
  }

  /** It may stall the node at its first bytes, and then holds those back for a while. */
  private static final class SlowLink extends Socket {
    private final TestNode node;
    private final boolean nodeStalls;
    long stalledNs;

    SlowLink(TestNode node, boolean nodeStalls) throws IOException {
      super(InetAddress.getLoopbackAddress(), node.port.number());
      this.node = node;
      this.nodeStalls = nodeStalls;
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          int read = super.read(into, offset, length);
          if (stalledNs == 0) {
            stalledNs =
                !nodeStalls
                    ? System.nanoTime()
                    : node.port
                        .loop()
                        .submit(ArrivalsTest::pauseFromTheMiddle)
                        .syncUninterruptibly()
                        .getNow();
            LockSupport.parkNanos(PAUSE_NS);
          }
          return read;
        }
      };
    }
  }

  private TestNode start(@Nullable Guard guard) throws IOException {
    HttpRoute events = new HttpRoute("POST", "/v1/events", null, 100, this::take);
    return new TestNode(folder, 1, 0, 0, guard, List.of(events));
  }

  private Answer take(Call call) {
    arrivals.add(call.arrival());
    answers.acquireUninterruptibly();
    return Answer.json(Map.of());
  }

  private static long pauseFromTheMiddle() {
    LockSupport.parkNanos(PAUSE_NS);
    long middleNs = System.nanoTime();
    LockSupport.parkNanos(PAUSE_NS);
    return middleNs;
  }

  private static void send(Socket client, String text) throws IOException {
    client.getOutputStream().write(text.getBytes(UTF_8));
  }
}
