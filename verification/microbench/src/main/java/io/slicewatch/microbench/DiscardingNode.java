package io.slicewatch.microbench;

import io.slicewatch.wire.ClockReading;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node that acknowledges everything and keeps nothing, so that only the emitter is measured. */
final class DiscardingNode implements AutoCloseable {
  private static final long EPOCH_NS = 1_800_000_000_000_000_000L;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  DiscardingNode() throws IOException {
    Thread.ofPlatform().daemon().start(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.ofPlatform().daemon().start(() -> serve(socket));
      }
    } catch (IOException closed) {
      // The benchmark is over, or wants the cluster down.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      byte[] bytes = new byte[Protocol.MAX_FRAME_BYTES];
      in.readFully(bytes, 0, Protocol.PREAMBLE_BYTES);
      for (int length = in.readInt(); !server.isClosed(); length = in.readInt()) {
        in.readFully(bytes, 0, length);
        Reply reply = answer(bytes, length);
        if (reply != null) {
          byte[] payload = reply.encode();
          out.writeInt(payload.length);
          out.write(payload);
          out.flush();
        }
      }
    } catch (IOException closed) {
      // The emitter has gone.
    }
  }

  private @Nullable Reply answer(byte[] bytes, int length) {
    long nowNs = EPOCH_NS + System.nanoTime();
    var clock = new ClockReading(Request.stampOf(bytes, 0, length), nowNs, nowNs, 0);
    if (DataFrame.isData(bytes, 0, length)) {
      DataFrame frame = new DataFrame().read(bytes, 0, length);
      long next = frame.firstSequence() + frame.count();
      return frame.wantsAck() ? new Reply.Ack(frame.handle(), next, 0, clock) : null;
    }
    return switch (Request.decode(bytes, 0, length)) {
      case Request.Hello hello ->
          new Reply.Welcome(hello.handle(), hello.firstSequence(), 0, 0, clock);
      case Request.Close close -> new Reply.Closed(close.handle());
      case Request.StandsBy _ -> null;
      case Request.AskTime _ -> new Reply.Time(clock);
      case Request.AskDirectory _, Request.Time _ ->
          new Reply.Directory(
              "discarding",
              0,
              List.of(new Reply.LaneAddress(0, address(), true)),
              List.of(),
              clock);
    };
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
