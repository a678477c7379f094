package io.slicewatch.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Guard;
import io.slicewatch.server.security.Role;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Protocol;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Emitters, HTTP clients and bad input, all on one port. */
class PortTest {
  private static final int LANE = 3;

  private final CountDownLatch held = new CountDownLatch(1);
  private final Semaphore entered = new Semaphore(0);
  private final BlockingQueue<String> closed = new LinkedBlockingQueue<>();
  private final TestNode node;

  PortTest(@TempDir Path folder) throws IOException {
    List<HttpRoute> routes =
        List.of(
            new HttpRoute("POST", "/echo", null, 100, call -> Answer.ok("text/plain", call.body())),
            new HttpRoute("POST", "/slow", null, 40 << 20, _ -> slowly()));
    node = new TestNode(folder, 1, 0, 0, null, routes);
    node.spawnEcho(Address.log(0, LANE), context -> context.listen(LANE, echoing("lane")));
    node.spawnEcho(
        Address.agent(0),
        context -> context.listen(ClientListener.DIRECTORY, echoing("directory")));
  }

  @AfterEach
  void stop() {
    held.countDown();
    node.close();
    assertThat(node.failures).isEmpty();
  }

  @Test
  void framesSurviveAnyCuttingOfTheStream() throws IOException {
    try (Socket socket = node.connect()) {
      assertEchoesInPieces(socket, new byte[0]);
    }
  }

  @Test
  void soDoTheyInsideTls(@TempDir Path folder) throws Exception {
    ClusterKey key = ClusterKey.generate(List.of());
    byte[] token = key.sign(ClusterKey.newToken(Role.EMIT)).getBytes(UTF_8);
    JdkSslContext client =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(new ByteArrayInputStream(key.certificateFile().getBytes(UTF_8)))
                .build();

    try (TestNode secured = new TestNode(folder, 1, 0, 0, new Guard(key), List.of());
        Socket socket =
            client
                .context()
                .getSocketFactory()
                .createSocket(secured.connect(), "localhost", 0, true)) {
      secured.spawnEcho(Address.log(0, LANE), context -> context.listen(LANE, echoing("lane")));
      assertEchoesInPieces(socket, frame(token));
      socket.shutdownOutput();

      assertThat(closed.poll(60, SECONDS)).isEqualTo("lane");
      assertThat(secured.failures).isEmpty();
    }
  }

  @Test
  void anEndThatComesWithTheLastFrameIsNoticed() throws Exception {
    for (int i = 0; i < 50; i++) {
      try (Socket socket = node.connect()) {
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(Protocol.preamble(LANE));
        socket.getOutputStream().write(frame(new byte[5]));
        assertThat(readFrame(socket)).hasSize(5);
        socket.getOutputStream().write(frame(new byte[7]));
        socket.shutdownOutput();

        assertThat(closed.poll(60, SECONDS)).isEqualTo("lane");
      }
    }
  }

  @Test
  void aFrameThatWaitedForABusyLaneSaysSoAndNeverOverstatesIt() throws Exception {
    BlockingQueue<Long> waitsNs = new LinkedBlockingQueue<>();
    Semaphore free = new Semaphore(0);
    ClientListener busy =
        client ->
            new ClientListener.Connection() {
              @Override
              public void frame(byte[] bytes, int offset, int length) {
                waitsNs.add(client.waitedNs());
                free.acquireUninterruptibly();
              }

              @Override
              public void closed() {}
            };
    node.spawnEcho(Address.log(0, 9), context -> context.listen(9, busy));
    long mostNs = 0;
    try (Socket socket = node.connect()) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(Protocol.preamble(9));
      socket.getOutputStream().write(frame(new byte[1]));
      assertThat(waitsNs.poll(60, SECONDS)).isNotNull();
      for (int i = 0; i < 8; i++) {
        long sentNs = System.nanoTime();
        socket.getOutputStream().write(frame(new byte[1]));
        Thread.sleep(50);
        free.release();
        long waitedNs = waitsNs.take();
        assertThat(waitedNs).isLessThan(System.nanoTime() - sentNs);
        mostNs = Math.max(mostNs, waitedNs);
      }
    } finally {
      free.release(100);
    }
    assumeThat(Epoll.isAvailable()).isTrue();
    assertThat(mostNs).isGreaterThan(40_000_000);
  }

  private static void assertEchoesInPieces(Socket socket, byte[] token) throws IOException {
    Random random = new Random(1);
    List<byte[]> payloads = new ArrayList<>();
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(Protocol.preamble(LANE));
    stream.write(token);
    for (int i = 0; i < 200; i++) {
      payloads.add(
          new byte
              [i == 50 ? Protocol.MAX_FRAME_BYTES : 1 + random.nextInt(1 << random.nextInt(12))]);
      random.nextBytes(payloads.getLast());
      stream.write(frame(payloads.getLast()));
    }

    byte[] bytes = stream.toByteArray();
    for (int at = 0, piece; at < bytes.length; at += piece) {
      piece =
          Math.min(bytes.length - at, 1 + random.nextInt(at < 100 ? 3 : 1 << random.nextInt(14)));
      socket.getOutputStream().write(bytes, at, piece);
    }
    for (byte[] payload : payloads) {
      assertThat(readFrame(socket)).isEqualTo(payload);
    }
  }

  @Test
  void aLaneThatNobodyServesGoesToTheDirectoryAndAStoppedLaneClosesItsConnections()
      throws Exception {
    try (Socket lane = openLane(LANE)) {
      openLane(LANE + 1).close();
      assertThat(closed.poll(60, SECONDS)).isEqualTo("directory");

      node.runtime.stop(Address.log(0, LANE));

      assertThat(lane.getInputStream().read()).isEqualTo(-1);
      assertThat(closed).isEmpty();
    }
  }

  @Test
  void garbageAndHugeFramesCloseOnlyTheirOwnConnections() throws IOException {
    try (Socket good = openLane(LANE);
        Socket garbage = node.connect();
        Socket huge = openLane(LANE)) {
      garbage.getOutputStream().write(new byte[] {0, 1, 2, 3, 4, 5});
      new DataOutputStream(huge.getOutputStream()).writeInt(Integer.MAX_VALUE);

      assertThat(garbage.getInputStream().read()).isEqualTo(-1);
      assertThat(huge.getInputStream().read()).isEqualTo(-1);
      assertEchoes(good);
    }
  }

  @Test
  void clientsThatStopHalfwayAreClosedOldestFirst() throws Exception {
    byte[] unfinished =
        Arrays.copyOf(frame(new byte[Protocol.MAX_FRAME_BYTES]), Protocol.MAX_FRAME_BYTES);
    List<Socket> slow = new ArrayList<>();
    try (Socket good = openLane(LANE)) {
      for (int i = 0; i < 140; i++) {
        slow.add(openLane(LANE));
        slow.getLast().getOutputStream().write(unfinished);
      }

      assertThat(closed.poll(60, SECONDS)).isEqualTo("lane");
      assertThat(slow.getFirst().getInputStream().read()).isEqualTo(-1);
      assertEchoes(good);
    } finally {
      for (Socket socket : slow) {
        socket.close();
      }
    }
  }

  @Test
  void repliesWaitForASlowReaderButNotForOneThatNeverReads() throws Exception {
    byte[] payload = new byte[64 << 10];
    new Random(1).nextBytes(payload);
    try (Socket slow = new Socket();
        Socket deaf = openLane(LANE)) {
      slow.setReceiveBufferSize(4096);
      slow.connect(deaf.getRemoteSocketAddress());
      slow.getOutputStream().write(Protocol.preamble(LANE));
      for (int i = 0; i < 60; i++) {
        slow.getOutputStream().write(frame(payload));
      }
      for (int i = 0; i < 60; i++) {
        assertThat(Arrays.equals(readFrame(slow), payload)).isTrue();
      }

      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 10_000; i++) {
                  deaf.getOutputStream().write(frame(payload));
                }
              })
          .isInstanceOf(IOException.class);
      assertThat(closed.poll(60, SECONDS)).isEqualTo("lane");
      assertEchoes(slow);
    }
  }

  @Test
  void connectionsThatSayNothingKeepNobodyOut() throws IOException {
    List<Socket> silent = new ArrayList<>();
    try (Socket early = openLane(LANE)) {
      for (int i = 0; i < 2 * TestNode.OPEN_FILES; i++) {
        silent.add(node.connect());
      }

      openLane(LANE).close();
      assertThat(http("/echo", "", "let in")).endsWith("let in");
      assertEchoes(early);
      assertThat(node.port.connections()).isLessThan(TestNode.OPEN_FILES);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  @Test
  void aNodeThatSourcesHaveFilledStillAnswersHttpAndTheDirectory() throws IOException {
    List<Socket> sources = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < TestNode.OPEN_FILES; i++) {
                  sources.add(openLane(LANE));
                }
              })
          .isInstanceOf(IOException.class);

      assertThat(sources).hasSizeGreaterThan(TestNode.OPEN_FILES / 2);
      CompletableFuture<byte[]> shown = new CompletableFuture<>();
      node.spawnEcho(Address.log(0, LANE + 1), context -> context.listen(LANE + 1, noting(shown)));
      assertThatThrownBy(() -> openLane(LANE + 1)).isInstanceOf(IOException.class);
      assertThat(shown.orTimeout(60, SECONDS).join()).containsExactly(7);
      assertThat(http("/echo", "", "let in")).endsWith("let in");
      openLane(Protocol.DIRECTORY).close();
    } finally {
      for (Socket socket : sources) {
        socket.close();
      }
    }
  }

  @Test
  void aFullNodeShowsItsLaneEvenALargeHello() throws IOException {
    CompletableFuture<byte[]> shown = new CompletableFuture<>();
    node.spawnEcho(Address.log(0, LANE + 1), context -> context.listen(LANE + 1, noting(shown)));
    List<Socket> sockets = new ArrayList<>();
    try {
      while (catchThrowable(() -> sockets.add(openLane(LANE))) == null) {
        assertThat(sockets).hasSizeLessThan(TestNode.OPEN_FILES);
      }
      sockets.add(node.connect());
      assertThatThrownBy(
              () -> {
                sockets.getLast().getOutputStream().write(Protocol.preamble(LANE + 1));
                sockets.getLast().getOutputStream().write(frame(new byte[100_000]));
                readFrame(sockets.getLast());
              })
          .isInstanceOf(IOException.class);
      // A small hello follows, so that the wait ends either way.
      assertThatThrownBy(() -> openLane(LANE + 1)).isInstanceOf(IOException.class);

      assertThat(shown.orTimeout(60, SECONDS).join()).hasSize(100_000);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  @KnownBug("N1204")
  void aSourceThatAFullNodeKeepsOutGetsATurn() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (catchThrowable(() -> sockets.add(openLane(LANE))) == null) {
        assertThat(sockets).hasSizeLessThan(TestNode.OPEN_FILES);
      }
      assertThat(catchThrowable(() -> sockets.add(openLane(LANE)))).isNull();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void standbyConnectionsTakeOnlySpareRoomAndGiveItUpToSources() throws IOException {
    int standby = Protocol.standbyFor(LANE + 1);
    node.spawnEcho(Address.log(0, LANE + 1), context -> context.listen(standby, parking()));
    List<Socket> sockets = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < TestNode.OPEN_FILES; i++) {
                  sockets.add(openLane(standby));
                }
              })
          .isInstanceOf(IOException.class);
      int room = sockets.size();
      for (int i = 0; i < room; i++) {
        sockets.add(openLane(LANE));
      }

      assertThat(room).isGreaterThan(TestNode.OPEN_FILES / 2);
      assertThat(node.port.turnsSourcesAway()).isFalse();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void standbysThatTheirLanesAreTooBusyToCloseStillLeaveRoomForASource() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int lane = LANE + 1; lane <= LANE + 2; lane++) {
        int standby = Protocol.standbyFor(lane);
        node.spawnEcho(Address.log(0, lane), context -> context.listen(standby, echoing("busy")));
        assertThatThrownBy(
                () -> {
                  for (int i = 0; i < TestNode.OPEN_FILES; i++) {
                    sockets.add(openLane(standby));
                  }
                })
            .isInstanceOf(IOException.class);
      }

      sockets.add(openLane(LANE));

      assertThat(node.port.turnsSourcesAway()).isFalse();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void httpRefusesOtherSitesAndLargeBodies() throws IOException {
    String own = "Host: " + node.endpoint() + "\r\n";

    assertThat(http("/echo", own + "Origin: http://" + node.endpoint() + "\r\n", "hello"))
        .startsWith("HTTP/1.1 200")
        .endsWith("hello");
    assertThat(http("/echo", own + "Origin: http://example.com\r\n", ""))
        .startsWith("HTTP/1.1 403");
    assertThat(http("/echo", own + "Origin: null\r\n", "")).startsWith("HTTP/1.1 403");
    assertThat(http("/echo", "Host: 127.0.0.1.example.com\r\n", "")).startsWith("HTTP/1.1 403");
    assertThat(http("/echo", own, "x".repeat(101))).startsWith("HTTP/1.1 413");
    assertThat(http("/nothing", own, "")).startsWith("HTTP/1.1 404");
    assertThat(http("/echo?%zz", own, "")).startsWith("HTTP/1.1 400");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    try (Socket socket = node.connect()) {
      String first =
          "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n0\r\n\r\n";
      socket.getOutputStream().write((first + request("/echo", "", "two")).getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .matches("(?s).*\r\none.*\r\ntwo");
    }
  }

  @Test
  void aFullRouteRefusesWithATimeToRetryAndLeavesTheOthersAlone() throws Exception {
    String body = "x".repeat(33 << 20);
    try (Socket first = node.connect()) {
      first.getOutputStream().write(request("/slow", "", body).getBytes(UTF_8));
      assertThat(entered.tryAcquire(60, SECONDS)).isTrue();

      assertThat(http("/slow", "", body)).startsWith("HTTP/1.1 429").contains("Retry-After: 1");
      assertThat(http("/echo", "", "still here")).endsWith("still here");
    }
  }

  private Answer slowly() {
    entered.release();
    try {
      held.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Answer.json(Map.of());
  }

  private String http(String path, String headers, String body) throws IOException {
    try (Socket socket = node.connect()) {
      socket.getOutputStream().write(request(path, headers, body).getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String request(String path, String headers, String body) {
    return "POST "
        + path
        + " HTTP/1.1\r\n"
        + headers
        + "Connection: close\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  private Socket openLane(int lane) throws IOException {
    Socket socket = node.connect();
    socket.getOutputStream().write(Protocol.preamble(lane));
    assertEchoes(socket);
    return socket;
  }

  private static void assertEchoes(Socket socket) throws IOException {
    socket.getOutputStream().write(frame(new byte[] {7}));
    assertThat(readFrame(socket)).containsExactly(7);
  }

  private static byte[] frame(byte[] payload) {
    return ByteBuffer.allocate(Integer.BYTES + payload.length)
        .putInt(payload.length)
        .put(payload)
        .array();
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  private ClientListener noting(CompletableFuture<byte[]> turnedAway) {
    return new ClientListener() {
      @Override
      public Connection accept(Client client) {
        return echoing("lane").accept(client);
      }

      @Override
      public void turnedAway(byte[] firstFrame) {
        turnedAway.complete(firstFrame);
      }
    };
  }

  private ClientListener parking() {
    List<ClientListener.Client> parked = new ArrayList<>();
    return new ClientListener() {
      @Override
      public Connection accept(Client client) {
        parked.add(client);
        return echoing("standby").accept(client);
      }

      @Override
      public void makeRoom() {
        if (!parked.isEmpty()) {
          parked.removeLast().close();
        }
      }
    };
  }

  private ClientListener echoing(String name) {
    return client ->
        new ClientListener.Connection() {
          @Override
          public void frame(byte[] bytes, int offset, int length) {
            client.send(Arrays.copyOfRange(bytes, offset, offset + length));
          }

          @Override
          public void closed() {
            closed.add(name);
          }
        };
  }
}
