package io.slicewatch.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Serves a {@link FakeLane} on a real socket. */
final class FakeNode implements AutoCloseable {
  final FakeLane lane;
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Throwable> breaches = new CopyOnWriteArrayList<>();

  FakeNode() throws IOException {
    lane = new FakeLane(() -> VirtualHost.EPOCH_NS + System.nanoTime(), List.of(address()));
    inBackground(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  private void accept() throws IOException {
    while (true) {
      Socket socket = server.accept();
      inBackground(() -> serve(socket));
    }
  }

  private void serve(Socket socket) throws IOException {
    try (socket) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      DataOutputStream out =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      assertThat(in.readInt()).isEqualTo(Protocol.MAGIC);
      FakeLane.Peer connection = lane.new Peer(address(), in.readInt());
      while (!server.isClosed()) {
        byte[] payload = new byte[in.readInt()];
        in.readFully(payload);
        for (Reply reply : connection.answer(payload)) {
          out.writeInt(reply.encode().length);
          out.write(reply.encode());
        }
        out.flush();
      }
    }
  }

  private interface Io {
    void run() throws IOException;
  }

  private void inBackground(Io work) {
    Thread thread =
        new Thread(() -> {
          try {
            work.run();
          } catch (IOException connectionEnded) {
            // That is how each of these threads ends.
          }
        });
    thread.setUncaughtExceptionHandler((t, breach) -> breaches.add(breach));
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    server.close();
    assertThat(breaches).isEmpty();
  }
}
