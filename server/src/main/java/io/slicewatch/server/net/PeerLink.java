package io.slicewatch.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.ReferenceCountUtil;
import io.slicewatch.server.security.Guard;
import io.slicewatch.server.security.LocalUser;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The connection that carries one kind of traffic to one peer.
 *
 * <p>Any thread adds to the queue, and the link's loop writes all that has gathered in one system
 * call. The connection opens on the first message. When it breaks or cannot be made, the queue is
 * dropped, since actors repeat what matters, and the next message tries again shortly.
 */
final class PeerLink {
  private static final int CONNECT_TIMEOUT_MS = 900;
  private static final int UNANSWERED_TIMEOUT_MS = 3000;
  private static final long RETRY_MS = 100;
  private static final int WRITE_BYTES = 256 << 10;

  private static final long REFUSAL_NS = 2_000_000_000L;
  private static final int LEAST_REFUSALS = 3;

  private final PeerHello hello;
  private final PeerLinks peers;
  private final IoLoop loop;
  private final Queue<Envelope.Encoded> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();

  /** The rest of the frames that have left the queue. */
  private final Queue<ByteBuffer> unwritten = new ArrayDeque<>();

  private long unwrittenBytes;
  private @Nullable Channel channel;
  private boolean connecting;
  private volatile long greetedNs;
  private volatile int refusals;
  private volatile boolean foundNoListener;
  private boolean draining;

  PeerLink(PeerHello hello, PeerLinks peers, IoLoop loop) {
    this.hello = hello;
    this.peers = peers;
    this.loop = loop;
  }

  /** Queues a frame, or returns false if the queue is full. */
  boolean offer(Envelope.Encoded frame) {
    if (queuedBytes.get() > hello.traffic().maxQueuedBytes) {
      return false;
    }
    count(frame.size());
    queue.add(frame);
    if (drainDue.compareAndSet(false, true)) {
      // Several lanes of one loop send to a node at each tick, and a packet costs more than that.
      if (hello.traffic() == TrafficKind.LOG) {
        drainSoon();
      } else {
        IoLoop.afterThisRound(this::drainSoon);
      }
    }
    return true;
  }

  private void drainSoon() {
    if (!loop.isShuttingDown()) {
      loop.execute(() -> {
        drainDue.set(false);
        drain();
      });
    }
  }

  /** Drops the connection, because the peer has moved or left. */
  void reset() {
    loop.execute(() -> Optional.ofNullable(channel).ifPresent(Sockets::abort));
  }

  private void drain() {
    Channel open = channel;
    if (open == null) {
      connect();
    } else if (!draining) {
      draining = true;
      while (open.isWritable() && !(queue.isEmpty() && unwritten.isEmpty())) {
        ByteBuf out = gather();
        int bytes = out.readableBytes();
        Sockets.when(
            open.writeAndFlush(out),
            written -> {
              count(-bytes);
              if (!written) {
                Sockets.abort(open);
              }
            });
      }
      draining = false;
    }
  }

  /** A large frame goes in pieces, which stay in the processor's cache and in Netty's pool. */
  private ByteBuf gather() {
    while (unwrittenBytes < WRITE_BYTES && !queue.isEmpty()) {
      Envelope.Encoded frame = queue.remove();
      unwritten.add(ByteBuffer.wrap(frame.head()));
      frame.body().forEach(part -> unwritten.add(ByteBuffer.wrap(part)));
      unwrittenBytes += frame.size();
    }
    int bytes = (int) Math.min(unwrittenBytes, WRITE_BYTES);
    ByteBuf out = ByteBufAllocator.DEFAULT.directBuffer(bytes);
    while (out.writerIndex() < bytes) {
      ByteBuffer part = unwritten.element();
      int length = Math.min(part.remaining(), bytes - out.writerIndex());
      out.writeBytes(part.slice(part.position(), length));
      if (!part.position(part.position() + length).hasRemaining()) {
        unwritten.remove();
      }
    }
    unwrittenBytes -= bytes;
    peers.sentBytes.add(bytes);
    return out;
  }

  private void connect() {
    if (connecting || queue.isEmpty()) {
      return;
    }
    connecting = true;
    String endpoint = peers.endpointOf(hello.to());
    if (endpoint == null) {
      lost();
      return;
    }
    // Looking a name up can block, so it is done off the loop.
    CompletableFuture.supplyAsync(() -> Sockets.resolve(endpoint), Thread::startVirtualThread)
        .thenAcceptAsync(this::connect, loop)
        .exceptionally(_ -> null);
  }

  private void connect(InetSocketAddress address) {
    if (address.isUnresolved()) {
      lost();
      return;
    }
    ChannelFactory<Channel> sockets = () -> IoLoop.newImpatientChannel(UNANSWERED_TIMEOUT_MS);
    ChannelFuture connection =
        new Bootstrap()
            .group(loop)
            .channelFactory(sockets)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(WRITE_BYTES, 2 * WRITE_BYTES))
            .handler(new Watcher())
            .connect(address);
    Sockets.when(
        connection,
        connected -> {
          foundNoListener =
              connection.cause() instanceof ConnectException refusal
                  && !(refusal instanceof ConnectTimeoutException);
          if (connected) {
            opened(connection.channel(), address);
          } else {
            loop.execute(this::lost);
          }
        });
  }

  private void opened(Channel open, InetSocketAddress address) {
    Guard guard = peers.guard();
    if (guard != null) {
      Sockets.write(open, Unpooled.copyInt(PeerHello.BEFORE_TLS));
      open.pipeline().addFirst(guard.newPeerHandler(open.alloc()));
    }
    Sockets.when(open.closeFuture(), _ -> lost());
    if (address.equals(open.localAddress())) {
      // TCP can connect to itself when a local peer is down, and would then hold that peer's port.
      Sockets.abort(open);
      return;
    }
    greetIfTrusted(open, System.nanoTime() + MILLISECONDS.toNanos(UNANSWERED_TIMEOUT_MS), 1);
  }

  /**
   * Any user can listen on the port of a node that is down. So without TLS nothing is sent until
   * the kernel says whose the other end is, which it can once the connection has been accepted.
   */
  private void greetIfTrusted(Channel open, long giveUpNs, long pauseMs) {
    if (!open.isActive()) {
      return;
    }
    LocalUser user = peers.guard() != null ? LocalUser.TRUSTED : LocalUser.atOtherEndOf(open);
    if (user == LocalUser.TRUSTED) {
      channel = open;
      greetedNs = System.nanoTime();
      Sockets.write(open, hello.with(peers.branch(), hello.to()).encode());
      drain();
    } else if (user == LocalUser.OTHER) {
      peers.warn("another user listens at " + open.remoteAddress());
      Sockets.abort(open);
    } else if (System.nanoTime() - giveUpNs > 0) {
      Sockets.abort(open);
    } else {
      Runnable again = () -> greetIfTrusted(open, giveUpNs, Math.min(2 * pauseMs, RETRY_MS));
      var _ = loop.schedule(again, pauseMs, MILLISECONDS);
    }
  }

  /** Whether the other end keeps taking connections, and closing them when it has the hello. */
  boolean isRefused() {
    return refusals >= LEAST_REFUSALS && System.nanoTime() - greetedNs < 2 * REFUSAL_NS;
  }

  boolean foundNoListener() {
    return foundNoListener;
  }

  private void lost() {
    boolean wasRefused = channel != null && System.nanoTime() - greetedNs < REFUSAL_NS;
    refusals = wasRefused ? Math.min(refusals + 1, LEAST_REFUSALS) : 0;
    channel = null;
    unwritten.clear();
    count(-unwrittenBytes);
    unwrittenBytes = 0;
    for (Envelope.Encoded frame = queue.poll(); frame != null; frame = queue.poll()) {
      count(-frame.size());
    }
    if (!loop.isShuttingDown()) {
      var _ =
          loop.schedule(
              () -> {
                connecting = false;
                drain();
              },
              RETRY_MS,
              MILLISECONDS);
    }
  }

  private void count(long bytes) {
    queuedBytes.addAndGet(bytes);
    peers.queuedBytes.addAndGet(bytes);
  }

  private final class Watcher extends ChannelInboundHandlerAdapter {
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        drain();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      // Only a connection that has been greeted is known to end at a node.
      if (context.channel().equals(channel)
          && message instanceof ByteBuf bytes
          && bytes.isReadable()
          && bytes.readByte() == PeerHello.ID_IS_TAKEN) {
        peers.displaced(hello.to(), PeerHello.saysReplaced(bytes));
      }
      ReferenceCountUtil.release(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Sockets.abort(context.channel());
    }
  }
}
