package io.slicewatch.server.net;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.slicewatch.server.security.AccessToken;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's connection, which the loop's epoll calls directly.
 *
 * <p>With thousands of connections that each speak a few times a second, every object on a frame's
 * path is a cache miss, and a channel with its pipeline is over a dozen objects. So the channel is
 * kept only to close the socket, and reads and writes go through the loop's shared buffers.
 */
final class DirectEmitter extends EmitterConnection implements EpollIoHandle {

  /** Otherwise epoll asks each socket that it has reported once more, when that is cold again. */
  private static final EpollIoOps ONCE = EpollIoOps.EPOLLET;

  private static final EpollIoOps READING =
      EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLRDHUP).with(ONCE);
  private static final EpollIoOps WRITING = EpollIoOps.EPOLLOUT.with(ONCE);
  private static final EpollIoOps BOTH = READING.with(EpollIoOps.EPOLLOUT);

  /** Bounds one connection's share of a round. */
  private static final int MAX_READS = 8;

  private final Channel channel;
  private final Socket socket;

  /** The socket's number, which spares each read a cache miss. */
  private final int descriptor;

  private final @Nullable TlsRecords tls;
  private @Nullable IoRegistration registration;
  private @Nullable ByteBuf unwritten;
  private long waitedNs;
  private boolean closeWhenWritten;
  private boolean aborted;

  private DirectEmitter(
      EpollSocketChannel channel,
      Listening listening,
      @Nullable AccessToken token,
      @Nullable TlsRecords tls) {
    super(listening, token);
    this.channel = channel;
    this.descriptor = channel.fd().intValue();
    this.socket = new Socket(descriptor);
    this.tls = tls;
  }

  /**
   * Takes a channel that is not reading away from its loop.
   *
   * @param received where its pipeline puts what it reads
   */
  static void takeOver(
      EpollSocketChannel channel,
      Listening listening,
      @Nullable AccessToken token,
      ByteBuf received) {
    Sockets.when(
        channel.deregister(),
        _ -> {
          if (channel.isOpen()) {
            TimedReads.prepare(channel);
            ByteBuf plain = Unpooled.copiedBuffer(received.readSlice(received.readableBytes()));
            SslHandler handler = channel.pipeline().get(SslHandler.class);
            TlsRecords tls = handler == null ? null : TlsRecords.takeOver(channel, handler);
            DirectEmitter emitter = new DirectEmitter(channel, listening, token, tls);
            listening.loop.execute(() -> emitter.start(plain, received));
          }
        });
  }

  private void start(ByteBuf plain, ByteBuf unread) {
    // On the loop's own thread, registering finishes at once.
    registration = loop.register(this).getNow();
    if (registration == null) {
      abort();
      return;
    }
    await(READING);
    open();
    read(plain);
    try {
      take(unread);
    } catch (SSLException broken) {
      abort();
    }
    // The channel's pipeline keeps this buffer for as long as the connection lasts.
    unread.clear().capacity(0);
  }

  private void take(ByteBuf arrived) throws SSLException {
    if (tls == null) {
      read(arrived);
      return;
    }
    for (boolean more = arrived.isReadable(); more && !aborted; ) {
      ByteBuf plain = loop.decryptedBuffer();
      more = tls.decrypt(arrived, plain);
      read(plain);
    }
  }

  @Override
  public long waitedNs() {
    return waitedNs;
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
        int count = loop.timedReads().read(descriptor, in);
        if (count < 0) {
          abort();
          return;
        }
        waitedNs = loop.timedReads().waitedNs();
        take(in);
        // An end that came with the last bytes is not reported again.
        if (count == 0 || (count < in.capacity() && !hasEnded(event))) {
          return;
        }
      }
      if (!closeWhenWritten) {
        // Asking again has epoll report what is left.
        await(unwritten == null ? READING : BOTH);
      }
    } catch (IOException broken) {
      abort();
    }
  }

  private static boolean hasEnded(IoEvent event) {
    EpollIoOps ready = ((EpollIoEvent) event).ops();
    return ready.contains(EpollIoOps.EPOLLRDHUP) || ready.contains(EpollIoOps.EPOLLERR);
  }

  @Override
  void write(byte[] payload) {
    loop.writeBufferFor(this).writeInt(payload.length).writeBytes(payload);
  }

  /** Sends what the loop's buffer holds for this connection, and keeps what does not fit. */
  void flush(ByteBuf plain) {
    ByteBuf out = plain;
    try {
      if (tls != null && !aborted) {
        out = tls.encrypt(plain, loop.encryptedBuffer());
      }
      if (unwritten == null && !aborted) {
        send(out);
      }
    } catch (IOException broken) {
      abort();
    }
    if (out.isReadable() && !aborted) {
      if (unwritten == null) {
        unwritten = channel.alloc().directBuffer(out.readableBytes());
        await(BOTH);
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
      if (tls != null) {
        tls.release();
      }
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
