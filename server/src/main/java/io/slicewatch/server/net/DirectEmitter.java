package io.slicewatch.server.net;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's plain connection, which the loop's epoll calls directly.
 *
 * <p>With thousands of connections that each speak a few times a second, every object on a frame's
 * path is a cache miss, and a channel with its pipeline is over a dozen objects. So the channel is
 * kept only to close the socket, and reads and writes go through the loop's shared buffers.
 */
final class DirectEmitter extends EmitterConnection implements EpollIoHandle {

  private static final EpollIoOps READING = EpollIoOps.EPOLLIN;
  private static final EpollIoOps WRITING = EpollIoOps.EPOLLOUT;

  /** Bounds one connection's share of a round. Epoll reports what is left. */
  private static final int MAX_READS = 8;

  private final Channel channel;
  private final Socket socket;
  private @Nullable IoRegistration registration;
  private @Nullable ByteBuf unwritten;
  private boolean closeWhenWritten;
  private boolean aborted;

  private DirectEmitter(EpollSocketChannel channel, Listening listening) {
    super(listening, null);
    this.channel = channel;
    this.socket = new Socket(channel.fd().intValue());
  }

  /** Takes a channel that is not reading away from its loop, with the bytes read from it so far. */
  static void takeOver(EpollSocketChannel channel, Listening listening, ByteBuf received) {
    Sockets.when(
        channel.deregister(),
        _ -> {
          if (channel.isOpen()) {
            DirectEmitter emitter = new DirectEmitter(channel, listening);
            listening.loop.execute(() -> emitter.start(received));
          }
        });
  }

  private void start(ByteBuf received) {
    // On the loop's own thread, registering finishes at once.
    registration = loop.register(this).getNow();
    if (registration == null) {
      abort();
      return;
    }
    await(READING);
    open();
    read(received);
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration own, IoEvent event) {
    try {
      if (unwritten != null) {
        writeRest(unwritten);
      }
      for (int reads = 0; reads < MAX_READS && !aborted && !closeWhenWritten; reads++) {
        ByteBuf in = loop.readBuffer();
        int count = socket.recvAddress(in.memoryAddress(), 0, in.capacity());
        if (count < 0) {
          abort();
          return;
        }
        read(in.setIndex(0, count));
        if (count < in.capacity()) {
          return;
        }
      }
    } catch (IOException broken) {
      abort();
    }
  }

  @Override
  void write(byte[] payload) {
    loop.writeBufferFor(this).writeInt(payload.length).writeBytes(payload);
  }

  /** Sends what the loop's buffer holds for this connection, and keeps what does not fit. */
  void flush(ByteBuf out) {
    try {
      if (unwritten == null && !aborted) {
        send(out);
      }
    } catch (IOException broken) {
      abort();
    }
    if (out.isReadable() && !aborted) {
      if (unwritten == null) {
        unwritten = channel.alloc().directBuffer(out.readableBytes());
        await(READING.with(WRITING));
      }
      setUnreadBytes(unwritten.discardSomeReadBytes().writeBytes(out).capacity());
    }
  }

  @Override
  void closeOnceWritten() {
    loop.flushWriteBuffer();
    if (unwritten == null) {
      abort();
    } else {
      closeWhenWritten = true;
      await(WRITING);
      var _ = loop.schedule(this::abort, Sockets.LAST_WRITE_SECONDS, SECONDS);
    }
  }

  /** The listener hears of the end in a later task, since it may be the caller. */
  @Override
  public void abort() {
    if (aborted) {
      return;
    }
    aborted = true;
    stopReading();
    if (registration != null) {
      registration.cancel();
    }
    Sockets.abort(channel);
    loop.execute(() -> {
      dropUnwritten();
      ended();
    });
  }

  private void writeRest(ByteBuf rest) throws IOException {
    send(rest);
    if (!rest.isReadable()) {
      dropUnwritten();
      setUnreadBytes(0);
      if (closeWhenWritten) {
        abort();
      } else {
        await(READING);
      }
    }
  }

  private void send(ByteBuf bytes) throws IOException {
    bytes.skipBytes(
        socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
  }

  private void dropUnwritten() {
    if (unwritten != null) {
      unwritten.release();
      unwritten = null;
    }
  }

  private void await(EpollIoOps ready) {
    if (!aborted) {
      requireNonNull(registration).submit(ready);
    }
  }
}
