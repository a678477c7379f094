package io.slicewatch.server.net;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.slicewatch.server.process.Predecessor;
import io.slicewatch.server.security.Guard;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's one port, for HTTP, emitters and peers. Its own loop accepts connections and serves
 * HTTP, so none of that delays an actor.
 */
public final class Port implements AutoCloseable {
  /** Who takes the connections. {@code guard} is null on a node that is not secured. */
  public record Services(
      PeerLinks peers,
      Listeners listeners,
      Consumer<ChannelPipeline> http,
      @Nullable Guard guard) {}

  private static final int BACKLOG = 16_384;

  private final IoLoop loop = new IoLoop("port");
  private final long openedNs = System.nanoTime();
  private final HandshakeStarts handshakeStarts = new HandshakeStarts();
  private final int cores;
  private final ConnectionSlots slots;
  private final Channel server;
  private volatile @Nullable Services services;
  private volatile @Nullable Handshakes handshakes;

  /** Binds the port. Connections wait until {@link #serve}. */
  public Port(InetSocketAddress address, int cores, long openFileLimit) throws IOException {
    slots = new ConnectionSlots(openFileLimit);
    this.cores = cores;
    server = IoLoop.newServerChannel();
    server.config().setAutoRead(false);
    server.config().setOption(ChannelOption.SO_REUSEADDR, true);
    server.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    server.pipeline().addLast(new Acceptor());
    var _ = loop.register(server).syncUninterruptibly();
    var _ = Predecessor.outwait(() -> isFree(address));
    ChannelFuture bound = server.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new BindException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + bound.cause().getMessage());
    }
  }

  /** Whether an address could be listened on now. To listen would reset a client that connects. */
  public static boolean isFree(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  public void serve(Services takers) {
    handshakes = takers.guard() == null ? null : new Handshakes(cores);
    services = takers;
    takers.listeners().standbyRoom = slots::standbyRoom;
    server.config().setAutoRead(true);
  }

  /** The loop that serves HTTP. */
  public IoLoop loop() {
    return loop;
  }

  public HandshakeStarts handshakeStarts() {
    return handshakeStarts;
  }

  /** No connection was made before this. */
  public long openedNs() {
    return openedNs;
  }

  public int number() {
    return ((InetSocketAddress) server.localAddress()).getPort();
  }

  /** The connections that others have open to this node. */
  public int connections() {
    return slots.taken();
  }

  /** How many connections to lanes the node can hold. */
  public int maxSources() {
    return slots.maxSources();
  }

  public boolean turnsSourcesAway() {
    return slots.turnsSourcesAway();
  }

  @Override
  public void close() {
    var _ = server.close().awaitUninterruptibly();
    Optional.ofNullable(handshakes).ifPresent(Handshakes::stop);
    loop.stop();
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      if (slots.isFull()) {
        channel.unsafe().closeForcibly();
        return;
      }

      channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
      channel
          .pipeline()
          .addLast(
              new FirstBytes(
                  channel, requireNonNull(services), loop, handshakes, slots, handshakeStarts));
      var _ = loop.register(channel);
      slots.take(channel);
      if (slots.needsStandbysClosed()) {
        requireNonNull(services).listeners().makeRoom(slots::givesWay);
      }
    }

    /** Accepting fails when descriptors run out all the same. Pause, or the loop would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      server.config().setAutoRead(false);
      var _ =
          context.executor().schedule(() -> server.config().setAutoRead(true), 200, MILLISECONDS);
    }
  }
}
