package io.slicewatch.server.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.lane.KeptOut;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.disk.FileDisk;
import io.slicewatch.server.http.Arrivals;
import io.slicewatch.server.http.HttpBudget;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.http.HttpService;
import io.slicewatch.server.net.Port;
import io.slicewatch.server.security.Guard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A runtime on a real port, whose actors the test supplies. */
final class TestNode implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  static final int OPEN_FILES = 400;
  static final long HTTP_BYTES = 256 << 20;

  final NodeRuntime runtime;
  final Port port;
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  /** Every post that had reached the port by then has been passed on. */
  volatile long sweptNs = System.nanoTime();

  volatile @Nullable KeptOut lately;
  volatile @Nullable KeptOut kept;

  private final FileDisk disk;

  TestNode(
      Path folder,
      long clusterId,
      int id,
      int portNumber,
      @Nullable Guard guard,
      List<HttpRoute> routes)
      throws IOException {
    this(folder, clusterId, id, open(portNumber), guard, routes);
  }

  static Port open(int number) throws IOException {
    return new Port(new InetSocketAddress(InetAddress.getLoopbackAddress(), number), 1, OPEN_FILES);
  }

  TestNode(
      Path folder, long clusterId, int id, Port port, @Nullable Guard guard, List<HttpRoute> routes)
      throws IOException {
    this.port = port;
    disk = new FileDisk(folder.resolve("node-" + id), (_, cause) -> failures.add(cause));
    runtime =
        new NodeRuntime(
            clusterId,
            Member.of(id, endpoint(), "test", 1, 1),
            disk,
            guard,
            (_, cause) -> failures.add(cause));
    Arrivals arrivals =
        new Arrivals(
            port.handshakeStarts(),
            swept -> {
              kept = swept.ever();
              if (swept.lately() != null) {
                lately = swept.lately();
              }
              sweptNs = swept.untilNs();
            },
            _ -> {});
    HttpService http =
        new HttpService(routes, guard, (_, _) -> {}, new HttpBudget(HTTP_BYTES), arrivals);
    arrivals.start(port.loop(), port.openedNs());
    port.serve(new Port.Services(runtime.peers(), runtime.listeners(), http::install, guard));
  }

  String endpoint() {
    return "127.0.0.1:" + port.number();
  }

  Socket connect() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.number());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    socket.setTcpNoDelay(true);
    return socket;
  }

  /** Starts an actor that sends every message back, and returns once {@code start} has run. */
  void spawnEcho(Address address, Consumer<Context> start) {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    runtime.spawn(
        address,
        context ->
            new Actor() {
              @Override
              public void start() {
                start.accept(context);
                started.complete(true);
              }

              @Override
              public void receive(Address from, Message message) {
                context.send(from, message);
              }
            });
    started.orTimeout(PATIENCE.toSeconds(), SECONDS).join();
  }

  @Override
  public void close() {
    port.close();
    runtime.close();
    disk.close();
  }
}
